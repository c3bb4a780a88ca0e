package reach.faults;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// The public HTTP interface, one attempt a call.
final class Http implements AutoCloseable {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  /// A little over the 30 s after which the service must refuse.
  static final Duration PATIENCE = Duration.ofSeconds(35);

  static final Duration HASTE = Duration.ofSeconds(1);

  /// @param status [Reply#SILENCE] if nothing came back, and then the body says why
  record Raw(int status, boolean retryAfter, boolean replayed, String body) {}

  /// A request that changes data. A body that starts with a brace is JSON, and any other is CSV.
  record Keyed(String method, String path, String body, @Nullable String key) {}

  private final HttpClient client;
  private final String token;

  Http(Path tokenFile, @Nullable Path caFile) throws IOException, GeneralSecurityException {
    token = Files.readString(tokenFile).strip();
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(caFile == null ? SSLContext.getDefault() : trusting(caFile))
            .build();
  }

  Reply send(String url, String csv, Duration patience) throws InterruptedException {
    return call(posting(url + "/v1/batches", "text/csv", csv), patience);
  }

  Raw change(String url, Keyed change, Duration patience) throws InterruptedException {
    HttpRequest.Builder request =
        request(url + change.path)
            .header("Content-Type", change.body.startsWith("{") ? "application/json" : "text/csv")
            .method(change.method, HttpRequest.BodyPublishers.ofString(change.body));
    if (change.key != null) {
      request.header("Idempotency-Key", change.key);
    }
    return exchange(request.build(), patience);
  }

  Reply ask(String url, Question question) throws InterruptedException {
    return post(url + question.path(), question);
  }

  Reply askInHaste(String url, Question question) throws InterruptedException {
    ObjectNode body = JSON.valueToTree(question);
    return post(url + question.path(), body.put("timeout_ms", HASTE.toMillis()));
  }

  Reply search(String url, Question question) throws InterruptedException {
    String prefix = question.candidates().prefixes().getFirst();
    String query = "/v1/segments?prefix=" + prefix + "&limit=" + question.k();
    return call(request(url + query).build(), PATIENCE);
  }

  Raw read(String url) throws InterruptedException {
    return exchange(request(url).build(), PATIENCE);
  }

  Raw issue(String url, String name) throws InterruptedException {
    String body = JSON.writeValueAsString(Map.of("name", name, "role", "planner"));
    return exchange(posting(url + "/v1/tokens", "application/json", body), PATIENCE);
  }

  Raw revoke(String url, String name) throws InterruptedException {
    return exchange(request(url + "/v1/tokens/" + name).DELETE().build(), PATIENCE);
  }

  /// Needs nothing from the catalog but the token, so a gateway that is cut off could answer it.
  Raw metrics(String url, String secret) throws InterruptedException {
    var request = request(url + "/metrics").setHeader("Authorization", "Bearer " + secret);
    return exchange(request.build(), PATIENCE);
  }

  Reply post(String url, Object body) throws InterruptedException {
    return call(posting(url, "application/json", JSON.writeValueAsString(body)), PATIENCE);
  }

  Reply delete(String url) throws InterruptedException {
    return call(request(url).DELETE().build(), PATIENCE);
  }

  Reply snapshot(String url) throws InterruptedException {
    return call(request(url + "/v1/snapshot").build(), PATIENCE);
  }

  boolean listens(String url) throws InterruptedException {
    return call(request(url + "/healthz").build(), PATIENCE).status() != Reply.SILENCE;
  }

  JsonNode get(String url) throws IOException, InterruptedException {
    return JSON.readTree(text(url));
  }

  String text(String url) throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(request(url).timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(url + ": " + response.statusCode() + " " + response.body());
    }
    return response.body();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest.Builder request(String url) {
    return HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer " + token);
  }

  private HttpRequest posting(String url, String type, String body) {
    return request(url)
        .header("Content-Type", type)
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private Reply call(HttpRequest request, Duration patience) throws InterruptedException {
    return parse(exchange(request, patience));
  }

  static Reply parse(Raw raw) {
    try {
      return raw.status == Reply.SILENCE
          ? Reply.problem(Reply.SILENCE, raw.body)
          : new Reply(raw.status, raw.retryAfter, JSON.readValue(raw.body, Reply.Body.class));
    } catch (JacksonException e) {
      // Negated, so that no check takes it for a proper answer or refusal.
      return Reply.problem(-raw.status, "not JSON: " + raw.body);
    }
  }

  private Raw exchange(HttpRequest request, Duration patience) throws InterruptedException {
    var pending = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> response = pending.get(patience.toMillis(), TimeUnit.MILLISECONDS);
      boolean retryAfter = response.headers().firstValue("Retry-After").isPresent();
      boolean replayed = response.headers().allValues("Idempotent-Replayed").contains("true");
      return new Raw(response.statusCode(), retryAfter, replayed, response.body());
    } catch (ExecutionException e) {
      return new Raw(Reply.SILENCE, false, false, String.valueOf(e.getCause()));
    } catch (TimeoutException e) {
      return new Raw(Reply.SILENCE, false, false, "timed out");
    } finally {
      pending.cancel(true);
    }
  }

  private static SSLContext trusting(Path caFile) throws IOException, GeneralSecurityException {
    KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
    roots.load(null, null);
    try (var pem = Files.newInputStream(caFile)) {
      roots.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(roots);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
