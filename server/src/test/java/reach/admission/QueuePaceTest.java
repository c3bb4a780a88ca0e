package reach.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueuePaceTest {
  private static final Duration GAP = Duration.ofMillis(20);

  private final QueuePace pace = new QueuePace();
  private long now;

  @Test
  void neitherAStallNorIdleTimeSlowsThePace() {
    admit(30, GAP, true);
    admit(1, Duration.ofSeconds(3), true);
    admit(1, GAP, false);
    admit(5, Duration.ofMillis(500), false);
    admit(30, GAP, true);

    assertThat(pace.gap(now)).hasValue(GAP);
  }

  @Test
  void aQueueThatHasNotMovedLatelyHasNoPace() {
    admit(5, GAP, true);
    assertThat(pace.gap(now)).isEmpty();

    admit(30, GAP, true);
    assertThat(pace.gap(now + Duration.ofSeconds(11).toNanos())).isEmpty();
  }

  private void admit(int count, Duration gap, boolean othersWait) {
    for (int i = 0; i < count; i++) {
      now += gap.toNanos();
      pace.admitted(now, othersWait);
    }
  }
}
