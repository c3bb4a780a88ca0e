package reach.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;

/// An RFC 9457 problem document.
///
/// @param type a [Reason] as a URN, or `about:blank` where the status says it all
record Problem(
    String type,
    String title,
    int status,
    String detail,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unknownSegments) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  static Problem of(Throwable failure) {
    return switch (failure) {
      case Refusal refusal -> of(refusal.reason(), refusal.detail(), refusal.segments());
      case HttpResponseException http -> of(http.getStatus(), String.valueOf(http.getMessage()));
      default -> {
        LOG.error("a request failed", failure);
        yield of(500, "the gateway failed; its log has the cause");
      }
    };
  }

  /// A refusal from the HTTP server, which knows only statuses.
  static Problem of(int status, String detail) {
    return switch (status) {
      case 400 -> of(Reason.MALFORMED, detail, List.of());
      case 404 -> of(Reason.NOT_FOUND, detail, List.of());
      case 503 -> of(Reason.UNAVAILABLE, detail, List.of());
      default ->
          new Problem(
              "about:blank", HttpStatus.forStatus(status).getMessage(), status, detail, List.of());
    };
  }

  private static Problem of(Reason reason, String detail, List<String> segments) {
    String name = reason.name().toLowerCase(Locale.ROOT);
    String title = reason.name().charAt(0) + name.substring(1).replace('_', ' ');
    return new Problem(
        "urn:reach:problem:" + name.replace('_', '-'), title, reason.status(), detail, segments);
  }

  static HttpResponseException unsupported(String detail) {
    return new HttpResponseException(415, detail, Map.of());
  }

  Reply toReply() {
    Map<String, String> headers = new HashMap<>();
    headers.put("Content-Type", "application/problem+json");
    if (status == 429 || status == 503) {
      headers.put("Retry-After", "1");
    }
    if (status == 401) {
      headers.put("WWW-Authenticate", "Bearer");
    }
    return new Reply(status, headers, Json.write(this));
  }
}
