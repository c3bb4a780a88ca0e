package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.shard.SteppedTime;

class HeadStartTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final SteppedTime time = new SteppedTime();
  private boolean started;
  private final HeadStart headStart = new HeadStart(time, () -> started);

  @Test
  void batchesWaitForAQueryThatCameDuringTheStartUntilItEnds() {
    Duration meanwhile =
        headStart.run(
            () -> {
              started = true;
              return waitOfABatch();
            });
    assertThat(meanwhile).isEqualTo(PATIENCE);
    assertThat(waitOfABatch()).isZero();
  }

  @Test
  void batchesWaitNeitherForTheStartItselfNorForLaterQueries() {
    assertThat(waitOfABatch()).isZero();
    started = true;
    assertThat(headStart.run(this::waitOfABatch)).isZero();
  }

  @Test
  void aSolverThatNeverStartsStopsHoldingBatches() {
    assertThat(headStart.run(() -> waitOfABatch().plus(waitOfABatch())))
        .isEqualTo(HeadStart.LONGEST);
    assertThat(headStart.run(this::waitOfABatch)).isZero();
  }

  private Duration waitOfABatch() {
    long before = time.clock().nanos();
    headStart.await(time.after(PATIENCE));
    return Duration.ofNanos(time.clock().nanos() - before);
  }
}
