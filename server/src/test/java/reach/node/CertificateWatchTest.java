package reach.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOError;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class CertificateWatchTest {
  private final AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);

  @Test
  void aNodeStopsOnceAtTheExpiryAndNotAtEveryStartAfterIt() {
    Instant expiry = Instant.EPOCH.plusSeconds(10);
    var watch = new CertificateWatch(expiry, now::get);
    assertThat(watch.run()).isPositive();

    now.set(expiry.plusSeconds(1));
    assertThatThrownBy(watch::run).isInstanceOf(IOError.class).hasMessageContaining("has expired");
    assertThat(new CertificateWatch(expiry, now::get).run()).isPositive();
  }
}
