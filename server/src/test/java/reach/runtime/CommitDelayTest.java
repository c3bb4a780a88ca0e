package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.runtime.CommitDelay.FULL_ENTRY_BYTES;
import static reach.runtime.CommitDelay.SMALL_BLOCK_BYTES;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitDelayTest {
  private static final int BLOCK = 800_000;
  private static final Duration LONGEST = Duration.ofMillis(70);
  private static final Duration SOON = Duration.ofMillis(10);

  private final CommitDelay delay = new CommitDelay(LONGEST);

  @Test
  void aProducerThatSendsOneBatchAtATimeNeverWaits() {
    for (int batch = 0; batch < 100; batch++) {
      delay.opened(BLOCK);
      // The controller's commands and small blocks overlap with it.
      overlap(3, 0);
      overlap(3, SMALL_BLOCK_BYTES - 1);
      assertThat(waits(SOON, BLOCK)).isFalse();
      delay.closed(BLOCK);
    }
  }

  @Test
  void anEntryWaitsForAsManyCommitsAsWereOpenAtOnce() {
    overlap(3, BLOCK);

    assertThat(remaining(SOON, BLOCK, BLOCK)).isEqualTo(LONGEST.minus(SOON));
    assertThat(waits(SOON, BLOCK, BLOCK, BLOCK)).isFalse();
  }

  @Test
  void smallBlocksOtherCommandsAndFullEntriesNeverWait() {
    overlap(30, BLOCK);

    assertThat(waits(SOON, BLOCK, SMALL_BLOCK_BYTES - 1)).isFalse();
    assertThat(waits(SOON, BLOCK, 0)).isFalse();
    assertThat(waits(SOON, BLOCK, FULL_ENTRY_BYTES - BLOCK)).isFalse();
    assertThat(waits(SOON, BLOCK, BLOCK)).isTrue();
  }

  @Test
  void aLoneProducerDoesNotWaitAfterABusyTime() {
    overlap(30, BLOCK);

    assertThat(waits(LONGEST, BLOCK)).isFalse();
    assertThat(waits(SOON, BLOCK)).isFalse();
  }

  @Test
  void aProducerThatHasLeftIsWaitedForOnce() {
    overlap(4, BLOCK);

    assertThat(waits(LONGEST, BLOCK, BLOCK, BLOCK)).isFalse();
    assertThat(waits(SOON, BLOCK, BLOCK, BLOCK)).isFalse();
    assertThat(waits(SOON, BLOCK, BLOCK)).isTrue();
  }

  private void overlap(int commits, int blockBytes) {
    IntStream.range(0, commits).forEach(_ -> delay.opened(blockBytes));
    IntStream.range(0, commits).forEach(_ -> delay.closed(blockBytes));
  }

  private boolean waits(Duration sinceLastEntry, long... blockBytes) {
    return remaining(sinceLastEntry, blockBytes).isPositive();
  }

  private Duration remaining(Duration sinceLastEntry, long... blockBytes) {
    return delay.remaining(sinceLastEntry, LongStream.of(blockBytes).summaryStatistics());
  }
}
