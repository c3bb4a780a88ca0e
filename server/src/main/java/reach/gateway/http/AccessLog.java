package reach.gateway.http;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.regex.Pattern;
import org.eclipse.jetty.server.CustomRequestLog;
import org.eclipse.jetty.server.RequestLog;
import reach.base.Json;

/// A line for each request, in files of bounded size. A disk that cannot keep up loses lines, and
/// never delays a request. One set of files is text, and the other has [RequestRecord]s. Of queries
/// and bodies only questions are logged, which name no household.
public final class AccessLog implements AutoCloseable {
  /// The attribute of a request that names its token.
  static final String TOKEN = "reach.token";

  private static final String FORMAT =
      "%{yyyy-MM-dd'T'HH:mm:ss.SSSXXX|UTC}t %{client}a %{"
          + TOKEN
          + "}attr \"%m %U\" %s %I %O %{ms}T";

  /// Unless the request succeeded, what it gave as a token's name may be a secret.
  private static final Pattern UNCONFIRMED_TOKEN_NAME =
      Pattern.compile("(?i)/tokens?/[^\"]*(?=\" (?!200 ))");

  private static final int FILE_BYTES = 16 << 20;
  private static final int FILES = 8;
  private static final int WAITING_LINES = 4_000;

  private static final Pattern TOKEN_PATH = Pattern.compile("(?i)/tokens?/.*");
  private static final List<String> PROBES = List.of("/healthz", "/readyz");

  private final FileHandler files;
  private final FileHandler records;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING_LINES),
          Thread.ofPlatform().daemon().name("access-log").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public AccessLog(Path folder) throws IOException {
    String pattern = Files.createDirectories(folder).toString().replace("%", "%%");
    files = open(pattern + "/%g.log");
    records = open(pattern + "/%g.jsonl");
  }

  private static FileHandler open(String pattern) throws IOException {
    var handler = new FileHandler(pattern, FILE_BYTES, FILES, /* append= */ true);
    handler.setEncoding("UTF-8");
    handler.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord line) {
            return line.getMessage() + "\n";
          }
        });
    return handler;
  }

  public RequestLog forJetty() {
    var text =
        new CustomRequestLog(
            line -> writer.execute(() -> files.publish(new LogRecord(Level.INFO, masked(line)))),
            FORMAT);
    return (request, response) -> {
      var record = RequestRecord.of(request, response);
      if (!PROBES.contains(record.path())) {
        text.log(request, response);
        writer.execute(
            () ->
                records.publish(new LogRecord(Level.INFO, Json.MAPPER.writeValueAsString(record))));
      }
    };
  }

  static String masked(String path, int status) {
    return status == 200 ? path : TOKEN_PATH.matcher(path).replaceFirst("/tokens/-");
  }

  private static String masked(String line) {
    return UNCONFIRMED_TOKEN_NAME.matcher(line).replaceFirst("/tokens/-");
  }

  @Override
  public void close() {
    writer.close();
    files.close();
    records.close();
  }
}
