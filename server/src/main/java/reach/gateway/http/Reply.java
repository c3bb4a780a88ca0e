package reach.gateway.http;

import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.output.NullOutputStream;
import org.apache.commons.io.output.ThresholdingOutputStream;
import reach.base.Json;
import tools.jackson.core.exc.JacksonIOException;

/// A whole answer, ready to send.
///
/// @param writer writes the body, which has `length` bytes
public record Reply(
    int status, Map<String, String> headers, long length, IOConsumer<OutputStream> writer) {
  public static final String JSON = "application/json";

  /// Longer JSON is only measured, and is made again as it is sent. An answer can repeat its
  /// request's lists twice, and no memory is reserved for those copies.
  private static final int MOST_KEPT_BYTES = 256 << 10;

  public Reply(int status, Map<String, String> headers, byte[] body) {
    this(status, headers, body.length, out -> out.write(body));
  }

  public static Reply ok(Object value) {
    return json(200, value);
  }

  public static Reply json(int status, Object value) {
    return json(status, Map.of("Content-Type", JSON), value);
  }

  /// @param value must not change
  static Reply json(int status, Map<String, String> headers, Object value) {
    var kept = new ByteArrayOutputStream();
    var measured =
        new ThresholdingOutputStream(
            MOST_KEPT_BYTES,
            _ -> {},
            out -> out.isThresholdExceeded() ? NullOutputStream.INSTANCE : kept);
    Json.MAPPER.writeValue(measured, value);
    return measured.isThresholdExceeded()
        ? new Reply(status, headers, measured.getByteCount(), out -> writeJson(out, value))
        : new Reply(status, headers, kept.toByteArray());
  }

  /// A client that has gone gives an [IOException], as with any other body.
  private static void writeJson(OutputStream out, Object value) throws IOException {
    try {
      Json.MAPPER.writeValue(out, value);
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  public static Reply of(int status, String contentType, byte[] body) {
    return new Reply(status, Map.of("Content-Type", contentType), body);
  }

  public Reply with(String header, String value) {
    var all = new HashMap<>(headers);
    all.put(header, value);
    return new Reply(status, all, length, writer);
  }

  /// For a reply that is known to be short.
  byte[] body() {
    var bytes = new ByteArrayOutputStream();
    Uncheck.accept(writer, bytes);
    return bytes.toByteArray();
  }

  void writeHead(Context context) {
    context.status(status).header("Cache-Control", "no-store");
    headers.forEach(context::header);
    context.res().setContentLengthLong(length);
  }

  /// Sends a reply that is too short to keep a thread waiting on its client.
  void sendShort(Context context) {
    writeHead(context);
    context.result(body());
  }
}
