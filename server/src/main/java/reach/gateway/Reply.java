package reach.gateway;

import io.javalin.http.Context;
import java.util.HashMap;
import java.util.Map;
import reach.base.Json;

/// A whole answer, ready to send.
@SuppressWarnings("ArrayRecordComponent") // Replies are sent once and never compared.
record Reply(int status, Map<String, String> headers, byte[] body) {
  static final String JSON = "application/json";

  static Reply ok(Object value) {
    return json(200, value);
  }

  static Reply json(int status, Object value) {
    return of(status, JSON, Json.write(value));
  }

  static Reply of(int status, String contentType, byte[] body) {
    return new Reply(status, Map.of("Content-Type", contentType), body);
  }

  Reply with(String header, String value) {
    var all = new HashMap<>(headers);
    all.put(header, value);
    return new Reply(status, all, body);
  }

  void writeHead(Context context) {
    context.status(status).header("Cache-Control", "no-store");
    headers.forEach(context::header);
    context.res().setContentLength(body.length);
  }

  /// Sends a reply that is too short to keep a thread waiting on its client.
  void sendShort(Context context) {
    writeHead(context);
    context.result(body);
  }
}
