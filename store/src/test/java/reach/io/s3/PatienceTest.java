package reach.io.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkClientException;

class PatienceTest {
  private static int attemptsAfter(Exception cause) throws IOException {
    var attempts = new AtomicInteger();
    return new Patience(Duration.ofMinutes(1))
        .ask(
            () -> {
              if (attempts.incrementAndGet() == 1) {
                throw SdkClientException.create("no", new SSLHandshakeException("no", cause));
              }
              return attempts.get();
            });
  }

  @Test
  void aHandshakeIsRepeatedUnlessItsCertificateIsNotTrusted() throws IOException {
    assertThat(attemptsAfter(new IOException("reset"))).isEqualTo(2);
    assertThatThrownBy(() -> attemptsAfter(new CertificateException("unknown authority")))
        .hasMessageContainingAll("not trusted", "unknown authority", "AWS_CA_BUNDLE");
  }
}
