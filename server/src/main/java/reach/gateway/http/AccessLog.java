package reach.gateway.http;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/// A line for each request, in files of bounded size. A disk that cannot keep up loses lines, and
/// never delays a request. Queries and bodies are left out, since they hold users' IDs.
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
  private static final int WAITING_LINES = 10_000;

  private final FileHandler files;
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
    String pattern = Files.createDirectories(folder).toString().replace("%", "%%") + "/%g.log";
    files = new FileHandler(pattern, FILE_BYTES, FILES, /* append= */ true);
    files.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord line) {
            return line.getMessage() + "\n";
          }
        });
  }

  public RequestLog forJetty() {
    var log =
        new CustomRequestLog(
            line -> writer.execute(() -> files.publish(new LogRecord(Level.INFO, masked(line)))),
            FORMAT);
    log.setIgnorePaths(new String[] {"/healthz", "/readyz"});
    return log;
  }

  private static String masked(String line) {
    return UNCONFIRMED_TOKEN_NAME.matcher(line).replaceFirst("/tokens/-");
  }

  @Override
  public void close() {
    writer.close();
    files.close();
  }
}
