package reach.client;

import static reach.base.Checks.require;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import reach.base.Reason;
import reach.base.Refusal;

/// Helps a [ReachClient] connect to a cluster that has its own certificate authority.
public final class Connection {
  private Connection() {}

  /// A TLS context that trusts only the certificates in a PEM file.
  public static SSLContext trusting(Path pem) {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trustManagers(pem, List.of()), null);
      return tls;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has TLS", e);
    }
  }

  /// For another server than a gateway: trusts a PEM file's certificates beside Java's own.
  public static TrustManager[] alsoTrusting(Path pem) {
    try {
      var usual = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      usual.init((KeyStore) null);
      return trustManagers(
          pem, List.of(((X509TrustManager) usual.getTrustManagers()[0]).getAcceptedIssuers()));
    } catch (GeneralSecurityException e) {
      throw new Refusal(Reason.MALFORMED, "cannot read Java's trust store: " + e.getMessage());
    }
  }

  private static TrustManager[] trustManagers(Path pem, List<X509Certificate> others) {
    try {
      KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      var parser = CertificateFactory.getInstance("X.509");
      for (Certificate root :
          parser.generateCertificates(new ByteArrayInputStream(FileErrors.read(pem)))) {
        roots.setCertificateEntry("root-" + roots.size(), root);
      }
      require(roots.size() > 0, pem + " holds no certificate");
      for (Certificate root : others) {
        roots.setCertificateEntry("root-" + roots.size(), root);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(roots);
      return trust.getTrustManagers();
    } catch (GeneralSecurityException | IOException e) {
      throw new Refusal(Reason.MALFORMED, pem + " is not a PEM certificate: " + e.getMessage());
    }
  }
}
