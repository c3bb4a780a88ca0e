package reach.gateway.http;

import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Header;
import io.javalin.http.staticfiles.Location;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.RequestLog;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import reach.api.Headers;
import reach.cluster.NodeConfig;
import reach.manifest.SignOn;

/// The settings of Javalin and Jetty: the listener, threads, the page and its security headers.
public final class JettySettings {
  private static final int MAX_CONNECTIONS = 10_000;

  /// They only move bytes and make handshakes, and never wait for a request.
  private static final int NETWORK_THREADS = 32;

  private static final int ACCEPT_QUEUE = 4096;
  private static final int INPUT_BUFFER_BYTES = 64 << 10;

  /// Enough for a JWT with 200 groups that are named by UUIDs.
  private static final int HEADER_BYTES = 16 << 10;

  /// How long a connection is kept that brings nothing of use.
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  public static final Duration CROWDED_IDLE_TIMEOUT = Duration.ofSeconds(2);
  private static final String POLICY =
      "default-src 'self'; img-src 'self' data:; object-src 'none'; base-uri 'none';"
          + " form-action 'none'; frame-ancestors 'none'";
  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          Header.CONTENT_SECURITY_POLICY,
          POLICY,
          "X-Content-Type-Options",
          "nosniff",
          "Referrer-Policy",
          "no-referrer",
          "Cross-Origin-Opener-Policy",
          "same-origin");

  private JettySettings() {}

  public static void configure(
      JavalinConfig javalin,
      NodeConfig config,
      @Nullable SSLContext tls,
      RequestLog log,
      GracefulHandler requests,
      Supplier<@Nullable SignOn> signOn) {
    javalin.startup.showJavalinBanner = false;
    javalin.startup.showOldJavalinVersionWarning = false;
    javalin.startup.startupWatcherEnabled = false;
    javalin.http.prefer405over404 = true;
    javalin.http.compressionStrategy = CompressionStrategy.NONE;

    var threads = new QueuedThreadPool(NETWORK_THREADS, NETWORK_THREADS);
    threads.setName("http");
    threads.setStopTimeout(1000);
    javalin.jetty.threadPool = threads;
    javalin.jetty.addConnector((server, http) -> connector(server, http, config, tls));
    javalin.jetty.modifyServer(
        server -> {
          server.setErrorHandler(JettySettings::sendProblem);
          server.setHandler(new Uploads(requests));
          server.setRequestLog(log);
          var limit = new NetworkConnectionLimit(MAX_CONNECTIONS, server);
          limit.setEndPointIdleTimeout(CROWDED_IDLE_TIMEOUT.toMillis());
          server.addBean(limit);
        });
    javalin.jetty.modifyServletContextHandler(
        handler -> handler.setErrorHandler(JettySettings::sendProblem));

    javalin.routes.before(
        context -> {
          SECURITY_HEADERS.forEach(context::header);
          if (!context.path().startsWith("/v1/")) {
            context.header(Header.CONTENT_SECURITY_POLICY, policyOfPage(signOn.get()));
          }
        });
    javalin.staticFiles.add("/web", Location.CLASSPATH);
    javalin.staticFiles.enableWebjars();
  }

  /// The page trades its code for a JWT at the issuer, and may call no other host.
  private static String policyOfPage(@Nullable SignOn signOn) {
    String endpoint = signOn == null ? null : signOn.published().tokenEndpoint();
    if (endpoint == null) {
      return POLICY;
    }
    URI url = URI.create(endpoint);
    return "%s; connect-src 'self' %s://%s"
        .formatted(POLICY, url.getScheme(), url.getRawAuthority());
  }

  private static ServerConnector connector(
      Server server, HttpConfiguration http, NodeConfig config, @Nullable SSLContext tls) {
    http.setInputBufferSize(INPUT_BUFFER_BYTES);
    http.setRequestHeaderSize(HEADER_BYTES);
    // A cache takes about 110 KB for each connection that is used twice, however idle it is.
    http.setHeaderCacheSize(0);
    // No cache may take a header for one that differs from it only in case.
    http.setHeaderCacheCaseSensitive(true);
    // Clients check the certificate's names; a proxy in front may use another.
    http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    var connector =
        new ServerConnector(
            server, tls == null ? null : encryption(tls), new HttpConnectionFactory(http));
    connector.setHost(config.bind());
    connector.setPort(config.self().http().port());
    connector.setAcceptQueueSize(ACCEPT_QUEUE);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setShutdownIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setAccepting(false);
    return connector;
  }

  /// Lets clients in. Javalin sets itself up during its first request, with no lock, so that
  /// request is made here, alone.
  public static void open(Server server) throws IOException {
    var inMemory = new LocalConnector(server);
    try {
      inMemory.start();
      inMemory.getResponse("GET /healthz HTTP/1.0\r\n\r\n");
      inMemory.stop();
    } catch (Exception e) {
      throw new IOException("the HTTP server did not start", e);
    }
    server.getBeans(ServerConnector.class).forEach(connector -> connector.setAccepting(true));
  }

  /// Whether some connection is in the middle of a request. No handler knows of one until all its
  /// headers have come.
  ///
  /// @param unusedToo whether a connection that has yet to send anything counts
  public static boolean awaitsRequest(Server server, boolean unusedToo) {
    return Arrays.stream(server.getConnectors())
        .flatMap(connector -> connector.getConnectedEndPoints().stream())
        .map(EndPoint::getConnection)
        .map(
            link -> link instanceof SslConnection tls ? tls.getSslEndPoint().getConnection() : link)
        .anyMatch(
            link ->
                link instanceof HttpConnection http
                    && !http.getParser().isTerminated()
                    && ((unusedToo && http.getMessagesIn() == 0) || !http.getParser().isStart()));
  }

  private static SslContextFactory.Server encryption(SSLContext tls) {
    var factory = new SslContextFactory.Server();
    factory.setSslContext(tls);
    return factory;
  }

  /// Makes every request an [Upload], and gives it a virtual thread to wait on. Javalin puts its
  /// own handler inside this one.
  private static final class Uploads extends Handler.Wrapper {
    Uploads(Handler inner) {
      super(inner);
    }

    @Override
    public boolean handle(Request request, Response response, Callback done) {
      var upload = new Upload(request);
      response.getHeaders().put(Headers.REQUEST_ID, newRequestId());
      Callback answered = Callback.from(() -> upload.discardRest(done), done::failed);
      Thread.startVirtualThread(
          () -> {
            try {
              if (!super.handle(upload, response, answered)) {
                Response.writeError(upload, response, answered, HttpStatus.NOT_FOUND_404);
              }
            } catch (Exception failure) {
              answered.failed(failure);
            }
          });
      return true;
    }
  }

  private static String newRequestId() {
    return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  /// Answers what Jetty refuses before it reaches a route, such as a garbled request line.
  private static boolean sendProblem(Request request, Response response, Callback done) {
    int status = response.getStatus();
    Object message = request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    String detail = Objects.toString(status < 500 ? message : null, HttpStatus.getMessage(status));
    if (detail.equals("Early EOF")) {
      // The network may be at fault, and a final refusal would speak for the other copies too.
      status = HttpStatus.SERVICE_UNAVAILABLE_503;
      detail = "the request was cut off before its end; send it again";
      response.setStatus(status);
    }
    Reply reply = Problem.of(status, detail).toReply();
    reply.headers().forEach(response.getHeaders()::put);
    SECURITY_HEADERS.forEach(response.getHeaders()::put);
    response.getHeaders().put(Headers.REQUEST_ID, newRequestId());
    response.write(true, ByteBuffer.wrap(reply.body()), done);
    return true;
  }
}
