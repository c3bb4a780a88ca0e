package reach.gateway.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.api.Fence;
import reach.api.Headers;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.gateway.http.BulkInput;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.Limits;
import reach.gateway.http.Reply;
import reach.gateway.http.Signer;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.manifest.IdempotencyKey;
import reach.manifest.Outcome;
import reach.manifest.Verdict;
import reach.manifest.client.Administration;
import reach.manifest.machine.KeyTable;

/// One change's `Idempotency-Key` and fence, if it has them, and a digest of what it says. Every
/// change is made through here, so that all its copies end alike. Not thread-safe.
public final class Idempotency {
  private static final Pattern KEY = Pattern.compile("[ -~]{1,255}");
  private static final Pattern JSON_FIELD = Pattern.compile("\\s*\\{\\s*\"");

  private static final Set<Reason> RECHECKED =
      Set.of(Reason.CONFLICT, Reason.TOO_LARGE, Reason.SNAPSHOT_EXPIRED, Reason.FUTURE_SNAPSHOT);

  private final Exchange exchange;
  private final Backend backend;
  private final TurnTaking turnTaking;
  private final @Nullable String text;
  private final @Nullable Fence fence;
  private final HashStream64 digest = Hashing.xxh3_64().hashStream();
  private @Nullable Signer signer;
  private @Nullable IdempotencyKey repeated;
  private @Nullable ChangeSummary summary;
  private final long unique = ThreadLocalRandom.current().nextLong();

  /// @param parameters those that the query may have. Any other is refused, since a change that
  ///   ignored it could do what its sender did not mean.
  public Idempotency(Exchange exchange, Backend backend, String... parameters) {
    this.exchange = exchange;
    this.backend = backend;
    turnTaking = new TurnTaking(backend.manifest(), exchange);
    Context context = exchange.context();
    List<String> given = Collections.list(context.req().getHeaders(Headers.IDEMPOTENCY_KEY));
    require(
        given.size() <= 1 && given.stream().allMatch(KEY.asMatchPredicate()),
        Headers.IDEMPOTENCY_KEY + " must be given once, with 1 to 255 printable ASCII characters");
    text = given.isEmpty() ? null : given.getFirst();
    List<String> fences = Collections.list(context.req().getHeaders(Headers.FENCE));
    fence = fences.isEmpty() ? null : Fence.parse(String.join(", ", fences));
    require(fence == null || hasKey(), Headers.FENCE + " needs an " + Headers.IDEMPOTENCY_KEY);
    String query = Objects.requireNonNullElse(context.queryString(), "");
    for (String part : query.split("&", -1)) {
      String parameter = part.split("=", -1)[0];
      require(
          part.isEmpty() || List.of(parameters).contains(parameter),
          "this request takes no query parameter named " + Limits.quoted(parameter));
    }
    digest.putString(context.method().name()).putString(context.path());
    digest.putString(query);
  }

  public boolean hasKey() {
    return text != null;
  }

  boolean wasOvertaken() {
    return fence != null && fence.overtaken() > 0;
  }

  /// The key as it was sent, or else one that no other request has.
  public String keyOrUnique() {
    return text != null ? text : UUID.randomUUID().toString();
  }

  /// The same inflated body, which joins the digest as it is read.
  public InputStream digesting(InputStream body) {
    if (text == null) {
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
  public JsonBody parseLists(JsonBody.Fields shape) {
    return exchange.parseLists(
        json ->
            JsonBody.read(digesting(json), shape, exchange.caller().scope(), exchange::holdLists));
  }

  /// Parses a short JSON object, and digests it on the way.
  public JsonBody readJson(JsonBody.Fields shape) throws IOException {
    return exchange.read(
        Limits.CONTROL_BYTES,
        json -> JsonBody.read(digesting(json), shape, exchange.caller().scope(), _ -> {}));
  }

  /// For a request that has no fields. One that is sent is refused, as its sender may rely on it.
  public void skipBody() throws IOException {
    byte[] body = exchange.read(Limits.CONTROL_BYTES, in -> digesting(in).readAllBytes());
    require(
        !JSON_FIELD.matcher(new String(body, UTF_8)).lookingAt(),
        "this request takes no field in its body");
  }

  /// Call it, and all that follows, once the whole body has been read.
  public ChangeRequest request(ChangeRequest.@Nullable Effect effect, ChangeRequest.Kind... kinds) {
    return exchange.caller().sending(new ChangeRequest(key(), effect, List.of(kinds), fence, null));
  }

  /// The catalog's form of [#keyOrUnique].
  IdempotencyKey anyKey() {
    return requireNonNullElse(key(), new IdempotencyKey(unique, 0, 0));
  }

  /// Makes this request stand for an earlier one under its key, and returns that with this fence.
  public ChangeRequest repeating(ChangeRequest first) {
    IdempotencyKey own = key();
    IdempotencyKey its = first.key();
    require(
        fence != null && own != null && its != null && own.name().equals(its.name()),
        "a kept batch is repeated with its own Idempotency-Key and a new fence");
    repeated = its;
    return exchange.caller().sending(first.behind(fence));
  }

  /// Has the catalog judge the request. It remembers only the reason of an earlier refusal, so the
  /// gateway's checks then run again, to give the same details for as long as they hold.
  public Outcome judge(ChangeRequest request, Runnable checks, Deadline deadline) {
    try {
      return backend.manifest().judge(request, deadline);
    } catch (Refusal earlier) {
      if (RECHECKED.contains(earlier.reason())) {
        try {
          checks.run();
        } catch (Refusal again) {
          throw again.reason() == earlier.reason() ? again : earlier;
        }
      }
      throw earlier;
    }
  }

  /// Says what the history is to tell of the change that is [appended][#append] next.
  public void sumUp(ChangeSummary change) {
    summary = change;
  }

  private ChangeRequest summedUp(ChangeRequest request) {
    return summary == null ? request : request.summedUpAs(summary);
  }

  /// Saves the change, unless its sender goes before it can be committed.
  public Saved append(BlockParts parts, ChangeRequest request, Deadline deadline) {
    return turnTaking.commit(
        request,
        next ->
            backend
                .blocks()
                .append(parts, summedUp(next), exchange::senderIsKnownToHaveGone, deadline),
        deadline);
  }

  /// What changes a setting for this request, on the same terms.
  public Administration administration() {
    return administration(turnTaking);
  }

  public Administration administration(TurnTaking turns) {
    return new Administration(
        backend.manifest(),
        new Administration.Sender(
            request(null, ChangeRequest.Kind.SETS), exchange::senderHasGone, turns::commit));
  }

  public TurnTaking turns() {
    return turnTaking;
  }

  /// Makes the change. If that is refused, the catalog has the last word.
  public Saved settled(Supplier<Saved> change) {
    try {
      return change.get();
    } catch (Refusal refusal) {
      return settle(refusal);
    }
  }

  /// Throws a refusal once it holds for every copy of the request, unless another has succeeded.
  public Saved settle(Refusal refusal) {
    IdempotencyKey key = key();
    if (key == null) {
      throw refusal;
    }
    if (fence != null && KeyTable.REMEMBERED.contains(refusal.reason())) {
      refuseIfForgotten();
    }
    return new Saved(backend.manifest().settle(key, refusal, exchange::deadline), true);
  }

  /// A refusal says that no copy took effect, which nobody knows once the key may be forgotten.
  private void refuseIfForgotten() {
    var judge = new Command.Judge(request(null));
    Verdict verdict = backend.manifest().submit(judge, exchange.deadline()).verdicts().getFirst();
    if (verdict.refused() == Reason.KEY_EXPIRED || verdict.refused() == Reason.OVERTAKEN) {
      var _ = verdict.orRefuse();
    }
  }

  /// A figure for the answer to a saved change, which its copies could find differently. The first
  /// that any of them offers is the one that all give.
  public long agreed(long figure) {
    IdempotencyKey key = key();
    return key == null ? figure : backend.manifest().note(key, figure, exchange.deadline());
  }

  /// An ID of what this request has made, as its sender's own. All copies get the same.
  public String signed(String id) {
    return signer().sign(id);
  }

  private @Nullable IdempotencyKey key() {
    return text == null || repeated != null ? repeated : keyOf(signer().sign(text));
  }

  /// That under which an earlier copy is remembered, or else the sender's present one. No key is
  /// added under a former one after the upgrade, so all copies find the same.
  private Signer signer() {
    if (signer == null) {
      List<Signer> signers =
          exchange.caller().owner().signersOfKeysAt(backend.manifest().progress().timeMillis());
      int known = 0;
      if (text != null && signers.size() > 1) {
        var find = new Command.FindKey(signers.stream().map(by -> keyOf(by.sign(text))).toList());
        known = (int) backend.manifest().submit(find, exchange.deadline()).number();
      }
      signer = signers.get(Math.max(0, known - 1));
    }
    return signer;
  }

  private IdempotencyKey keyOf(String name) {
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(name.getBytes(UTF_8));
    return new IdempotencyKey(
        hash.getMostSignificantBits(), hash.getLeastSignificantBits(), digest.getAsLong());
  }

  /// The answer to a change that has only its snapshot to tell.
  public static Reply reply(Saved saved) {
    return reply(saved, Map.of("snapshot", saved.snapshot()));
  }

  /// The answer to a change. Only its snapshot and an [#agreed] figure are remembered, so the body
  /// must follow from those and the request, for a replay to equal the first answer.
  public static Reply reply(Saved saved, Object body) {
    return reply(saved, 200, body);
  }

  public static Reply reply(Saved saved, int status, Object body) {
    return saved.replayed()
        ? new Reply(
            status, Map.of("Content-Type", Reply.JSON, Headers.REPLAYED, "true"), Json.write(body))
        : Reply.json(status, body);
  }
}
