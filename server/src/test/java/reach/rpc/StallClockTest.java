package reach.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.base.Clock;
import reach.base.Deadline;

class StallClockTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private long now = -Duration.ofSeconds(5).toNanos();
  private final Clock clock = () -> now;

  @Test
  void onlyTheTimeInWhichNothingCrossesIsCounted() {
    Deadline deadline = StallClock.after(clock, TIMEOUT);
    Transfer one = Transfer.of(Transfer.watched(deadline));
    Transfer other = Transfer.of(deadline);

    cross(60, one, other);
    assertThat(deadline.remaining()).isEqualTo(TIMEOUT);

    now += Duration.ofSeconds(2).toNanos();
    cross(60, one);
    assertThat(deadline.remaining()).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void anAttemptEndsByItsCallersDeadline() {
    Deadline limit = Deadline.after(clock, Duration.ofSeconds(30));
    Deadline attempt = StallClock.within(limit, TIMEOUT);

    cross(29, Transfer.of(attempt));
    assertThat(attempt.remaining()).isEqualTo(Duration.ofSeconds(1));
    cross(1, Transfer.of(attempt));
    assertThat(attempt.passed()).isTrue();
  }

  @Test
  void anOrdinaryDeadlineIsNeverPutOff() {
    Deadline watched = Transfer.watched(Deadline.after(clock, TIMEOUT));

    cross(3, Transfer.of(watched));

    assertThat(watched.passed()).isTrue();
  }

  /// A byte a second.
  private void cross(int seconds, Transfer... transfers) {
    for (int left = seconds; left >= 0; left--) {
      for (Transfer transfer : transfers) {
        transfer.moved(now, left);
      }
      now += left > 0 ? Duration.ofSeconds(1).toNanos() : 0;
    }
  }
}
