package reach.bench.drive;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;

/// A cluster's gateways one by one, for what [ReachClient]'s choice among them would hide.
final class Gateways implements AutoCloseable {
  /// A gateway that takes longer is left out, since a run may have killed or paused it.
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ConnectionOptions connection;
  private final HttpClient http;

  Gateways(ConnectionOptions connection) {
    this.connection = connection;
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    SSLContext tls = connection.tls();
    http = (tls == null ? builder : builder.sslContext(tls)).build();
  }

  /// A client of its own for each gateway that is ready, or for every one if none is.
  List<ReachClient> connectToEach() {
    List<URI> ready = get("/readyz").join().keySet().stream().sorted().toList();
    return (ready.isEmpty() ? connection.urls() : ready)
        .stream()
            .map(url -> new ReachClient(List.of(url), connection.token(), connection.tls()))
            .toList();
  }

  /// The text at this path, from each gateway that gives it.
  CompletableFuture<Map<URI, String>> get(String path) {
    Map<URI, String> texts = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        connection.urls().stream()
            .map(
                url ->
                    http.sendAsync(request(url.resolve(path)), HttpResponse.BodyHandlers.ofString())
                        .thenAccept(
                            reply -> {
                              if (reply.statusCode() == 200) {
                                texts.put(url, reply.body());
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((_, _) -> texts);
  }

  private HttpRequest request(URI url) {
    return HttpRequest.newBuilder(url)
        .header("Authorization", "Bearer " + connection.token())
        .timeout(TIMEOUT)
        .build();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
