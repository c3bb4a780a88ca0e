package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.api.Headers;
import reach.base.Json;
import reach.log.Saved;
import reach.manifest.IdempotencyKey;

/// One request's `Idempotency-Key`, if it has one, and a digest of what the request says. Not
/// thread-safe.
final class Idempotency {
  private static final Pattern KEY = Pattern.compile("[ -~]{1,255}");

  private final @Nullable String name;
  private final HashStream64 digest = Hashing.xxh3_64().hashStream();

  Idempotency(Context context) {
    List<String> given = Collections.list(context.req().getHeaders(Headers.IDEMPOTENCY_KEY));
    require(
        given.size() <= 1 && given.stream().allMatch(KEY.asMatchPredicate()),
        Headers.IDEMPOTENCY_KEY + " must be given once, with 1 to 255 printable ASCII characters");
    name = given.isEmpty() ? null : given.getFirst();
    digest.putString(context.method().name()).putString(context.path());
    digest.putString(Objects.requireNonNullElse(context.queryString(), ""));
  }

  boolean hasKey() {
    return name != null;
  }

  /// The same inflated body, which joins the digest as it is read.
  InputStream digesting(InputStream body) {
    if (name == null) {
      return body;
    }
    return new BulkInput() {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = body.read(into, offset, length);
        if (count > 0) {
          digest.putBytes(into, offset, count);
        }
        return count;
      }
    };
  }

  /// Parses a change whose JSON may hold long lists of IDs, and digests it on the way.
  JsonBody parseLists(Exchange exchange, JsonBody.Fields shape) {
    return exchange.parseLists(
        json -> JsonBody.read(digesting(json), shape, exchange.reservation()::growTo));
  }

  /// Call it once the whole body has been read.
  @Nullable IdempotencyKey key() {
    if (name == null) {
      return null;
    }
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(name.getBytes(UTF_8));
    return new IdempotencyKey(
        hash.getMostSignificantBits(), hash.getLeastSignificantBits(), digest.getAsLong());
  }

  /// The answer to a change that has only its snapshot to tell.
  static Reply reply(Saved saved) {
    return reply(saved, Map.of("snapshot", saved.snapshot()));
  }

  /// The answer to a change. Nothing but its snapshot is remembered, so the body must follow from
  /// that and the request, for a replay to equal the first answer.
  static Reply reply(Saved saved, Object body) {
    return saved.replayed()
        ? new Reply(
            200, Map.of("Content-Type", Reply.JSON, Headers.REPLAYED, "true"), Json.write(body))
        : Reply.ok(body);
  }
}
