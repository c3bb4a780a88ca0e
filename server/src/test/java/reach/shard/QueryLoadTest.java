package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.runtime.SystemScheduler;

class QueryLoadTest {
  private final SteppedTime time = new SteppedTime();
  private final QueryLanes lanes = new QueryLanes(new SystemScheduler(), 2);
  private final QueryLoad load = new QueryLoad(time, lanes::takeEveryCore);
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  @AfterEach
  void endQueries() {
    ended.complete(null);
  }

  @Test
  void aJobRunsAtFullSpeedWhileQueriesLeaveACore() {
    startQuery();
    assertThat(timeOfASecondsWork()).hasSeconds(1);
  }

  @Test
  void aJobKeepsAThirdOfTheTimeWhileQueriesTakeEveryCore() {
    startQuery();
    startQuery();
    assertThat(timeOfASecondsWork()).hasSeconds(3);
    endQueries();
    await().until(() -> !lanes.takeEveryCore());
    assertThat(timeOfASecondsWork()).hasSeconds(1);
  }

  private void startQuery() {
    lanes.run(ended::join, Deadline.after(Duration.ofMinutes(1)));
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
