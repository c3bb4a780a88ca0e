package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeputyTrustTest {
  private static final Duration PATIENCE = Deputies.TRUST;

  private long nanos;
  private final DeputyTrust trust = new DeputyTrust(() -> nanos);

  @Test
  void onlyAClusterThatMayBeStartingGetsTenTimesAsLong() {
    assertThat(trust.holds("page", PATIENCE)).isTrue();
    nanos += 9 * PATIENCE.toNanos();
    assertThat(trust.holds("page", PATIENCE)).isTrue();
    trust.noteClusterRuns();
    assertThat(trust.holds("page", PATIENCE)).isFalse();
  }

  @Test
  void oneKindOfCallWaitsForAllUntilItIsAnswered() {
    giveUp("submit");
    assertThat(trust.holds("names", PATIENCE)).isFalse();
    trust.answered("names");
    assertThat(trust.isLost()).isTrue();
    trust.answered("submit");
    assertThat(trust.holds("names", PATIENCE)).isTrue();
  }

  @Test
  void aCallThatIsNotMadeAgainIsForgiven() {
    giveUp("submit");
    nanos += PATIENCE.toNanos();
    assertThat(trust.holds("names", PATIENCE)).isTrue();
  }

  private void giveUp(String method) {
    trust.noteClusterRuns();
    trust.waiting(method, nanos);
    nanos += PATIENCE.toNanos();
    assertThat(trust.holds(method, PATIENCE)).isFalse();
  }
}
