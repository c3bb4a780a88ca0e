package reach.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/// A gateway that records its requests and answers as a test tells it to. It answers reads of the
/// fence's mark by itself, with a higher one each time, unless it is paused.
public final class FakeGateway implements AutoCloseable {
  public record Request(
      String method,
      String uri,
      String authorization,
      String key,
      String fence,
      String body,
      long nanos) {}

  public record Reply(int status, String body) {
    /// Never answers, like a paused process.
    public static final Reply SILENCE = new Reply(0, "");

    /// Closes the connection, like a process that was killed in mid-request.
    public static final Reply HANG_UP = new Reply(-1, "");
  }

  private final HttpServer server;
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  private final AtomicLong marks = new AtomicLong();
  private final AtomicLong pulses = new AtomicLong();
  private volatile boolean paused;

  public FakeGateway(Function<Request, Reply> behaviour) {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", exchange -> serve(exchange, behaviour));
    server.start();
  }

  public static FakeGateway answering(int status, String body) {
    return new FakeGateway(_ -> new Reply(status, body));
  }

  /// One that answers nothing at all.
  public static FakeGateway paused() {
    var gateway = new FakeGateway(_ -> Reply.SILENCE);
    gateway.paused = true;
    return gateway;
  }

  public void pause() {
    paused = true;
  }

  /// How often it was asked for `/healthz`.
  public long pulses() {
    return pulses.get();
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  public List<Request> requests() {
    return List.copyOf(requests);
  }

  private void serve(HttpExchange exchange, Function<Request, Reply> behaviour) throws IOException {
    try (exchange) {
      var request =
          new Request(
              exchange.getRequestMethod(),
              exchange.getRequestURI().toString(),
              exchange.getRequestHeaders().getFirst("Authorization"),
              exchange.getRequestHeaders().getFirst("Idempotency-Key"),
              exchange.getRequestHeaders().getFirst("Reach-Fence"),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8),
              System.nanoTime());
      Reply reply;
      if (request.uri().equals("/v1/fence") && !paused) {
        reply = new Reply(200, "{\"mark\": %d}".formatted(marks.incrementAndGet()));
      } else if (request.uri().equals("/healthz")) {
        pulses.incrementAndGet();
        reply = paused ? Reply.SILENCE : new Reply(200, "{}");
      } else {
        requests.add(request);
        reply = behaviour.apply(request);
      }
      if (reply.equals(Reply.SILENCE)) {
        closed.join();
      } else if (!reply.equals(Reply.HANG_UP)) {
        byte[] body = reply.body().getBytes(UTF_8);
        exchange.getResponseHeaders().add("Retry-After", "1");
        exchange.sendResponseHeaders(reply.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    closed.complete(null);
    server.stop(0);
  }
}
