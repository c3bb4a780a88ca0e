package reach.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reach.api.Bearer;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Credentials;
import reach.cluster.FoundingToken;
import reach.cluster.IssuedSecrets;
import reach.cluster.NodeConfig;
import reach.manifest.client.Authenticator;
import reach.manifest.client.ManifestClient;
import reach.runtime.Timing;

/// `/healthz`, `/readyz` and `/metrics` on a node that is not a gateway. The JDK's server starts in
/// a fraction of the time and memory of the gateway's.
final class ProbeServer implements AutoCloseable {

  static {
    // The JDK's server has no bounds unless they are set this way.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
  }

  private record Answer(int status, String text) {}

  private final HttpServer server;
  private final Predicate<String> validToken;
  private final Supplier<Optional<String>> unready;
  private final Supplier<Optional<String>> obstacle;
  private final PrometheusMeterRegistry meters;

  ProbeServer(
      NodeConfig config,
      Predicate<String> validToken,
      Supplier<Optional<String>> unready,
      Supplier<Optional<String>> obstacle,
      PrometheusMeterRegistry meters)
      throws IOException {
    this.validToken = validToken;
    this.unready = unready;
    this.obstacle = obstacle;
    this.meters = meters;
    server = config.https() ? encrypted(config.secrets()) : HttpServer.create();
    try {
      server.bind(new InetSocketAddress(config.bind(), config.self().port()), 0);
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(config.bind(), config.self().port(), e.getMessage()),
          e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handle);
    server.start();
  }

  /// The same tokens may read the metrics as at a gateway. Only issued ones need the catalog.
  static ProbeServer start(
      NodeConfig config,
      ManifestClient manifest,
      Supplier<Optional<String>> unready,
      Supplier<Optional<String>> obstacle,
      PrometheusMeterRegistry meters)
      throws IOException {
    FoundingToken founding = FoundingToken.read(config.secrets());
    IssuedSecrets tags = IssuedSecrets.read(config.secrets());
    Predicate<String> validToken =
        token ->
            founding.is(token)
                || founding.isMetricsToken(token)
                || new Authenticator(manifest)
                    .authenticate(token, Deadline.after(Timing.ATTEMPT_TIMEOUT))
                    .filter(found -> !found.role().isNarrow() && !tags.hasEnded(token))
                    .isPresent();
    return new ProbeServer(config, validToken, unready, obstacle, meters);
  }

  private static HttpServer encrypted(Path secrets) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(
        new HttpsConfigurator(Credentials.forHttps(secrets).serverContext()));
    return server;
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean head = exchange.getRequestMethod().equals("HEAD");
      Answer answer =
          switch ((head ? "GET" : exchange.getRequestMethod())
              + " "
              + exchange.getRequestURI().getPath()) {
            case "GET /healthz" -> new Answer(200, "alive\n");
            case "GET /readyz" -> readiness();
            case "GET /metrics" -> metrics(exchange);
            default -> new Answer(404, "this node serves only /healthz, /readyz and /metrics\n");
          };
      byte[] body = answer.text().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      if (answer.status() == 401) {
        exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      }
      exchange.sendResponseHeaders(answer.status(), head ? -1 : body.length);
      if (!head) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Answer readiness() {
    return obstacle
        .get()
        .map(cause -> new Answer(409, cause + "\n"))
        .or(() -> unready.get().map(cause -> new Answer(503, cause + "\n")))
        .orElse(new Answer(200, "ready\n"));
  }

  private Answer metrics(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    try {
      return validToken.test(Bearer.tokenIn(header))
          ? new Answer(200, meters.scrape())
          : new Answer(401, "the token is wrong or revoked, or may not read metrics\n");
    } catch (Refusal refusal) {
      return new Answer(refusal.reason().status(), refusal.detail() + "\n");
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
