package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URLDecoder;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reach.io.s3.S3Access;

/// Serves the bucket `b`, with one key on each page of a listing, and spoils replies on request.
final class FakeS3 implements AutoCloseable {
  private static final Pattern RANGE = Pattern.compile("(?s)/b/(\\S+).*bytes=(\\d+)-(\\d+)");

  final NavigableMap<String, String> objects = new ConcurrentSkipListMap<>();

  /// Given a request and its right reply, it returns what to send before the connection closes.
  volatile BinaryOperator<String> fault = (_, reply) -> reply;

  private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());

  FakeS3() throws IOException {
    Thread.startVirtualThread(this::serve);
  }

  S3Access access() {
    return new S3Access("http://127.0.0.1:" + server.getLocalPort(), "us-east-1", "id", "key", "");
  }

  private void serve() {
    while (!server.isClosed()) {
      try (Socket client = server.accept()) {
        String request =
            new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .map(line -> URLDecoder.decode(line, UTF_8))
                .collect(Collectors.joining("\n"));
        String reply = request.contains("list-type") ? page(request) : range(request);
        client.getOutputStream().write(fault.apply(request, reply).getBytes(UTF_8));
      } catch (IOException _) {
        // The test has ended, or its client has gone.
      }
    }
  }

  private String page(String request) {
    List<String> keys =
        objects.tailMap(parameter("continuation-token", request), true).keySet().stream()
            .filter(key -> key.startsWith(parameter("prefix", request)))
            .toList();
    var xml = new StringBuilder("<IsTruncated>%s</IsTruncated>".formatted(keys.size() > 1));
    if (keys.size() > 1) {
      xml.append("<NextContinuationToken>%s</NextContinuationToken>".formatted(keys.get(1)));
    }
    if (!keys.isEmpty()) {
      xml.append(
          "<Contents><Key>%s</Key><Size>%d</Size><ETag>v1</ETag></Contents>"
              .formatted(keys.getFirst(), objects.getOrDefault(keys.getFirst(), "").length()));
    }
    return reply(200, "", "<ListBucketResult>" + xml + "</ListBucketResult>");
  }

  private static String parameter(String name, String request) {
    Matcher value = Pattern.compile(name + "=([^& ]*)").matcher(request);
    return value.find() ? value.group(1) : "";
  }

  private String range(String request) {
    Matcher range = RANGE.matcher(request);
    String object = range.find() ? objects.get(range.group(1)) : null;
    if (object == null) {
      return error(404);
    }
    int from = Integer.parseInt(range.group(2));
    int last = Integer.parseInt(range.group(3));
    return reply(
        206,
        "ETag: v1\r\nContent-Range: bytes %d-%d/%d\r\n".formatted(from, last, object.length()),
        object.substring(from, last + 1));
  }

  static String error(int status) {
    return error(status, "Other");
  }

  static String error(int status, String code) {
    return reply(status, "", "<Error><Code>" + code + "</Code><Message>No</Message></Error>");
  }

  private static String reply(int status, String headers, String body) {
    return "HTTP/1.1 %d X\r\nConnection: close\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(status, headers, body.length(), body);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
