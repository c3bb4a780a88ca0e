package reach.ops;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/// Passes requests on to a gateway, but holds the first change until it is released. It then sends
/// that whether or not its client is still there, as a proxy that buffers requests does.
final class HoldingProxy implements AutoCloseable {
  private static final List<String> HEADERS =
      List.of("Authorization", "Content-Type", "Idempotency-Key", "Reach-Fence");

  private final URI gateway;
  private final Queue<Callable<?>> overtakers;
  private final HttpServer server;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicBoolean holds = new AtomicBoolean();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final CompletableFuture<Integer> heldStatus = new CompletableFuture<>();

  HoldingProxy(URI gateway) throws IOException {
    this(gateway, List.of());
  }

  /// @param overtakers one runs before each of the first changes, which are passed on and not held
  HoldingProxy(URI gateway, List<Callable<?>> overtakers) throws IOException {
    this.overtakers = new ConcurrentLinkedQueue<>(overtakers);
    this.gateway = gateway;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::pass);
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  boolean holds() {
    return holds.get();
  }

  /// Returns the gateway's status for the change that was held.
  int release() throws Exception {
    released.complete(null);
    return heldStatus.get(1, TimeUnit.MINUTES);
  }

  private void pass(HttpExchange exchange) throws IOException {
    try (exchange) {
      var body = HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes());
      var request =
          HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), body);
      for (String name : HEADERS) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(value -> request.header(name, value));
      }
      boolean changes = !exchange.getRequestMethod().equals("GET");
      Callable<?> overtaker = changes ? overtakers.poll() : null;
      if (overtaker != null) {
        assertThatCode(overtaker::call).doesNotThrowAnyException();
      }
      boolean held = changes && overtaker == null && !holds.getAndSet(true);
      if (held) {
        released.join();
      }
      HttpResponse<byte[]> answer =
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      if (held) {
        heldStatus.complete(answer.statusCode());
      }
      exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
      exchange.getResponseBody().write(answer.body());
    }
  }

  @Override
  public void close() {
    released.cancel(false);
    server.stop(0);
    http.shutdownNow();
  }
}
