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

  Reply ask(String url, Question question) throws InterruptedException {
    return post(url + question.path(), question);
  }

  Reply post(String url, Object body) throws InterruptedException {
    return call(posting(url, "application/json", JSON.writeValueAsString(body)), PATIENCE);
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
    var pending = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    try {
      return parse(pending.get(patience.toMillis(), TimeUnit.MILLISECONDS));
    } catch (ExecutionException e) {
      return Reply.problem(Reply.SILENCE, String.valueOf(e.getCause()));
    } catch (TimeoutException e) {
      return Reply.problem(Reply.SILENCE, "timed out");
    } finally {
      pending.cancel(true);
    }
  }

  private static Reply parse(HttpResponse<String> response) {
    try {
      return new Reply(
          response.statusCode(),
          response.headers().firstValue("Retry-After").isPresent(),
          JSON.readValue(response.body(), Reply.Body.class));
    } catch (JacksonException e) {
      // Negated, so that no check takes it for a proper answer or refusal.
      return Reply.problem(-response.statusCode(), "not JSON: " + response.body());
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
