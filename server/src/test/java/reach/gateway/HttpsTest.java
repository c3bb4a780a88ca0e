package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.client.Connection;
import reach.client.ReachClient;
import reach.cluster.Authority;
import reach.io.s3.S3Clients;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpFullRequest;
import software.amazon.awssdk.http.SdkHttpMethod;

class HttpsTest extends WithGateway {
  @Override
  TestGateway open() throws IOException {
    return TestGateway.overHttps(dir);
  }

  @Test
  void theClientTrustsOnlyItsAuthority() throws IOException {
    String port = ":" + server.gateway.port();
    Path stranger = dir.resolve("stranger");
    Authority.create("other").issue("n0", "127.0.0.1", stranger);

    assertThat(snapshot("https://127.0.0.1" + port, dir)).isZero();
    assertThatThrownBy(() -> snapshot("https://127.0.0.1" + port, stranger))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("TLS failed");
  }

  @Test
  void theClientOfS3TrustsTheAuthorityThatItsVariableNames() throws IOException {
    String url = "https://127.0.0.1:" + server.gateway.port() + "/healthz";
    var get = SdkHttpFullRequest.builder().method(SdkHttpMethod.GET).uri(URI.create(url)).build();
    var request = HttpExecuteRequest.builder().request(get).build();
    var bundle = Map.of("AWS_CA_BUNDLE", dir.resolve("ca.pem").toString());
    try (var usual = S3Clients.http(url, Map.of()).build();
        var trusting = S3Clients.http(url, bundle).build()) {
      assertThatThrownBy(usual.prepareRequest(request)::call).hasMessageContaining("PKIX");
      assertThat(trusting.prepareRequest(request).call().httpResponse().statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  void anOperatorsOwnCertificateIsServedInsteadOfTheNodes() throws IOException {
    Path own = dir.resolve("own");
    Authority.create("public").issue("reach", "127.0.0.1", own);
    Path secrets = Files.createDirectory(dir.resolve("second"));
    Files.copy(own.resolve("node.pem"), secrets.resolve("https.pem"));
    Files.copy(own.resolve("node.key"), secrets.resolve("https.key"));

    try (TestGateway second = TestGateway.overHttps(secrets)) {
      assertThat(snapshot("https://127.0.0.1:" + second.gateway.port(), own)).isZero();
    }
  }

  private long snapshot(String url, Path authority) throws IOException {
    SSLContext tls = Connection.trusting(authority.resolve("ca.pem"));
    String token = Files.readString(dir.resolve("token")).strip();
    try (ReachClient client = new ReachClient(List.of(URI.create(url)), token, tls)) {
      return client.snapshot();
    }
  }

  @Test
  void servesOnlyHttpsOnTheNodesCertificate() throws Exception {
    try (var client =
        HttpClient.newBuilder().sslContext(Connection.trusting(dir.resolve("ca.pem"))).build()) {
      URI uri = URI.create("https://127.0.0.1:" + server.gateway.port() + "/v1/snapshot");
      assertThat(
              client
                  .send(server.request("/").uri(uri).build(), HttpResponse.BodyHandlers.ofString())
                  .body())
          .isEqualTo("{\"snapshot\":0}");
    }
    assertThatThrownBy(() -> server.get("/v1/snapshot")).isInstanceOf(UncheckedIOException.class);
  }

  static SSLContext trusting(Path dir) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null, null);
    try (InputStream pem = Files.newInputStream(dir.resolve("ca.pem"))) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }
}
