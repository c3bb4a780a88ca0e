package reach.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetrySpacingTest {
  @Test
  void aFloodIsSpreadOverSecondsAndThenForgotten() {
    var spacing = new RetrySpacing();

    var waits = LongStream.range(0, 5_000).map(_ -> spacing.secondsToWait(-7)).boxed().toList();

    assertThat(waits).isSorted().startsWith(1L).endsWith(10L);
    assertThat(waits).filteredOn(wait -> wait == 3).hasSize(200);
    assertThat(spacing.secondsToWait(Duration.ofSeconds(10).toNanos())).isOne();
  }
}
