package reach.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import reach.api.Headers;
import reach.base.Json;

/// A line of the [AccessLog]'s JSON files.
///
/// @param token the name of a valid token
/// @param question of a plan, count or search that could be read, or `"too long"`
@JsonInclude(JsonInclude.Include.NON_NULL)
record RequestRecord(
    Instant time,
    @Nullable String requestId,
    String client,
    @Nullable String token,
    String method,
    String path,
    int status,
    long ms,
    @JsonRawValue @Nullable String question) {
  /// The attribute of a request that holds its question.
  static final String QUESTION = "reach.question";

  private static final int QUESTION_BYTES = 16 << 10;

  static RequestRecord of(Request request, Response response) {
    String path = request.getHttpURI().getPath();
    return new RequestRecord(
        Instant.ofEpochMilli(Request.getTimeStamp(request)),
        response.getHeaders().get(Headers.REQUEST_ID),
        Request.getRemoteAddr(request),
        (String) request.getAttribute(AccessLog.TOKEN),
        request.getMethod(),
        AccessLog.masked(path == null ? "" : path, response.getStatus()),
        response.getStatus(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.getBeginNanoTime()),
        (String) request.getAttribute(QUESTION));
  }

  /// Lines wait in memory for the disk, so a question's long lists are not kept.
  static String textOf(Object question) {
    var out = new ByteArrayOutputStream();
    Json.MAPPER.writeValue(new Truncating(out), question);
    return out.size() > QUESTION_BYTES ? "\"too long\"" : out.toString(StandardCharsets.UTF_8);
  }

  private static final class Truncating extends OutputStream {
    private final ByteArrayOutputStream kept;

    Truncating(ByteArrayOutputStream kept) {
      this.kept = kept;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (kept.size() <= QUESTION_BYTES) {
        kept.write(bytes, offset, length);
      }
    }
  }
}
