package reach.client;

import static reach.base.Checks.require;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.time.Duration;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.api.Fence;
import reach.api.Headers;

/// One request, before a gateway is chosen for it.
///
/// @param path with its query, already escaped
/// @param timeout for all attempts together
/// @param key the idempotency key of all attempts, if the call changes something
record Call(
    String method,
    String path,
    String contentType,
    Upload body,
    Duration timeout,
    @Nullable String key,
    @Nullable Fence fence) {
  static final String JSON = "application/json";
  static final String CSV = "text/csv";

  private static final int LARGE_BYTES = 256 << 10;
  private static final Pattern CHANGE_ID = Pattern.compile("^(/v1/(loads|erasures))/[^/]+");

  Call(String method, String path, String contentType, byte[] body, Duration timeout) {
    this(method, path, contentType, new Upload(body), timeout, null, null);
  }

  static Call bodiless(String method, String path, Duration timeout) {
    return new Call(method, path, JSON, new byte[0], timeout);
  }

  Call withKey(String idempotencyKey) {
    // The HTTP client would refuse a bad header value with an exception of its own.
    require(
        idempotencyKey.matches("[ -~]{1,255}") && !idempotencyKey.isBlank(),
        "an idempotency key has 1 to 255 printable ASCII characters");
    return new Call(method, path, contentType, body, timeout, idempotencyKey, fence);
  }

  Call withFence(Fence next) {
    return new Call(method, path, contentType, body, timeout, key, next);
  }

  /// Stands for this batch at the gateway that has kept it.
  Call kept(String id) {
    String query = "/v1/batches?kept=" + ReachClient.encode(id);
    return new Call(method, query, contentType, new Upload(new byte[0]), timeout, key, fence);
  }

  Call withRandomKey() {
    return withKey(UUID.randomUUID().toString());
  }

  /// The path without its query or a change's ID, and a large body's size to within a factor of
  /// four: calls to one endpoint take about equally long.
  String endpoint() {
    int query = path.indexOf('?');
    String bare = CHANGE_ID.matcher(query < 0 ? path : path.substring(0, query)).replaceFirst("$1");
    return isLarge() ? bare + " " + Integer.numberOfLeadingZeros(body.length()) / 2 : bare;
  }

  /// Whether a slow link may take longer over its body than a gateway over its answer.
  boolean isLarge() {
    return body.length() >= LARGE_BYTES;
  }

  static HttpRequest.Builder at(URI gateway, String path) {
    return HttpRequest.newBuilder(URI.create(gateway.toString().replaceFirst("/+$", "") + path));
  }

  HttpRequest to(URI gateway, String token) {
    var request = at(gateway, path).header("Authorization", "Bearer " + token);
    if (key != null) {
      request.header(Headers.IDEMPOTENCY_KEY, key);
    }
    if (fence != null) {
      request.header(Headers.FENCE, fence.header());
    }
    BodyPublisher content = body.publisher();
    if (content.contentLength() > 0) {
      request.header("Content-Type", contentType);
    }
    return request.method(method, content).build();
  }
}
