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
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import reach.ops.Authority;

class HttpsTest extends WithGateway {
  @Override
  TestGateway open() throws IOException {
    Authority.create("test").issue("n0", "127.0.0.1", dir);
    return new TestGateway(dir, Lanes.forHeap(TestGateway.HEAP_BYTES), true);
  }

  @Test
  void servesOnlyHttpsOnTheNodesCertificate() throws Exception {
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

    try (var client = HttpClient.newBuilder().sslContext(tls).build()) {
      URI uri = URI.create("https://127.0.0.1:" + server.gateway.port() + "/v1/snapshot");
      assertThat(
              client
                  .send(server.request("/").uri(uri).build(), HttpResponse.BodyHandlers.ofString())
                  .body())
          .isEqualTo("{\"snapshot\":0}");
    }
    assertThatThrownBy(() -> server.get("/v1/snapshot")).isInstanceOf(UncheckedIOException.class);
  }
}
