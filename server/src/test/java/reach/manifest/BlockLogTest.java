package reach.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.base.Refusal;

class BlockLogTest {
  @Test
  void smallBatchesAreTakenForHoursWhileAReplicaIsDown() {
    commitFor(Duration.ofHours(10), 4);
    commitFor(Duration.ofMinutes(90), 40);
  }

  /// A day of them takes under 3 GB.
  @Test
  @ExpectedToFail(
      value = "the catalog keeps at most 500,000 blocks, however small they are",
      withExceptions = Refusal.class)
  void smallBatchesAreTakenUntilTheDisksFillWhileAReplicaIsDown() {
    commitFor(Duration.ofDays(1), 4);
  }

  /// Each gateway makes blocks as often as it may.
  private static void commitFor(Duration outage, int gateways) {
    var log = new BlockLog();
    List<String> holders = List.of("n0", "n1", "n2");
    int blocks = 0;
    for (long millis = 0;
        millis < outage.toMillis();
        millis += BlockPace.of(gateways, blocks).toMillis()) {
      for (int gateway = 0; gateway < gateways; gateway++) {
        var block = new Block(new BlockId(0, blocks++), 1, 100, holders);
        assertThat(log.earlierFate(block)).isEmpty();
        log.commit(block, 0);
      }
    }
  }
}
