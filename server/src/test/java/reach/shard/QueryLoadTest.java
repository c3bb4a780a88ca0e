package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueryLoadTest {
  private final SteppedTime time = new SteppedTime();
  private final QueryLoad load = new QueryLoad(time, 2);

  @Test
  void aJobRunsAtFullSpeedWhileQueriesLeaveACore() {
    assertThat(load.count(this::timeOfASecondsWork)).hasSeconds(1);
  }

  @Test
  void aJobKeepsAThirdOfTheTimeWhileQueriesTakeEveryCore() {
    assertThat(load.count(() -> load.count(this::timeOfASecondsWork))).hasSeconds(3);
    assertThat(timeOfASecondsWork()).hasSeconds(1);
  }

  private Duration timeOfASecondsWork() {
    long start = time.clock().nanos();
    Runnable giveWay = load.givingWay();
    for (int step = 0; step < 20; step++) {
      time.pause(Duration.ofMillis(50));
      giveWay.run();
    }
    return Duration.ofNanos(time.clock().nanos() - start);
  }
}
