package reach.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Reason;
import reach.base.Refusal;

/// An RFC 9457 problem document.
///
/// @param type a [Reason] as a URN, or `about:blank` where the status says it all
public record Problem(
    String type,
    String title,
    int status,
    String detail,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unknownSegments,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unpricedSegments,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> forbiddenSegments,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Refusal.BadRow> badRows) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  public static Problem of(Throwable failure) {
    return switch (failure) {
      case Refusal refusal -> ofRefusal(refusal);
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
      case 400 -> of(new Refusal(Reason.MALFORMED, detail));
      case 404 -> of(new Refusal(Reason.NOT_FOUND, detail));
      case 503 -> of(new Refusal(Reason.UNAVAILABLE, detail));
      default ->
          new Problem(
              "about:blank",
              HttpStatus.forStatus(status).getMessage(),
              status,
              detail,
              List.of(),
              List.of(),
              List.of(),
              List.of());
    };
  }

  private static Problem ofRefusal(Refusal refusal) {
    Reason reason = refusal.reason().published();
    String name = reason.name().toLowerCase(Locale.ROOT);
    String title = reason.name().charAt(0) + name.substring(1).replace('_', ' ');
    boolean forbidden = reason == Reason.FORBIDDEN;
    boolean unpriced = reason == Reason.UNPRICED_SEGMENTS;
    return new Problem(
        "urn:reach:problem:" + name.replace('_', '-'),
        title,
        reason.status(),
        refusal.detail(),
        unpriced || forbidden ? List.of() : refusal.segments(),
        unpriced ? refusal.segments() : List.of(),
        forbidden ? refusal.segments() : List.of(),
        refusal.badRows());
  }

  public static HttpResponseException unsupported(String detail) {
    return new HttpResponseException(415, detail, Map.of());
  }

  public Reply toReply() {
    return toReply(/* retrySeconds= */ 1);
  }

  Reply toReply(long retrySeconds) {
    Map<String, String> headers = new HashMap<>();
    headers.put("Content-Type", "application/problem+json");
    if (status == 429 || status == 503) {
      headers.put("Retry-After", String.valueOf(retrySeconds));
    }
    if (status == 401) {
      headers.put("WWW-Authenticate", "Bearer");
    }
    return Reply.json(status, headers, this);
  }
}
