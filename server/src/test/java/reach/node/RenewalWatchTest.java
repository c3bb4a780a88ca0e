package reach.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOError;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RenewalWatchTest {
  private static final Instant EXPIRY = Instant.EPOCH.plusSeconds(10);

  private Instant now = Instant.EPOCH;
  private Optional<Instant> onDisk = Optional.of(EXPIRY);

  private RenewalWatch start() throws IOException {
    return new RenewalWatch(() -> onDisk.orElseThrow(IOException::new), () -> now);
  }

  @Test
  void aNodeThatStartedExpiredSaysSoUntilAValidCertificateComes() throws IOException {
    now = EXPIRY.plusSeconds(5);
    RenewalWatch watch = start();
    assertThat(watch.obstacle()).contains("this node's certificate expired at " + EXPIRY);
    assertThat(watch.run()).isPositive();
    onDisk = Optional.empty();
    assertThat(watch.run()).isPositive();
    onDisk = Optional.of(EXPIRY.plusSeconds(1));
    assertThat(watch.run()).isPositive();

    onDisk = Optional.of(EXPIRY.plusSeconds(60));
    assertThatThrownBy(watch::run).isInstanceOf(IOError.class);
    assertThat(start().run()).isPositive();
  }

  @Test
  void aRenewalStopsNoNodeWhoseCertificateStillHolds() throws IOException {
    RenewalWatch watch = start();
    onDisk = Optional.of(EXPIRY.plusSeconds(60));
    assertThat(watch.obstacle()).isEmpty();
    assertThat(watch.run()).isPositive();

    now = EXPIRY.plusSeconds(1);
    assertThatThrownBy(watch::run).isInstanceOf(IOError.class);
  }
}
