package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.client.BlockPace;

class BlockLogTest {
  @Test
  void smallBatchesAreTakenForHoursWhileAReplicaIsDown() {
    commitFor(new BlockLog(), Duration.ofHours(10), 4);
    commitFor(new BlockLog(), Duration.ofMinutes(90), 40);
  }

  @Test
  @ExpectedToFail(
      value = "the catalog keeps at most 500,000 blocks, however small they are",
      withExceptions = Refusal.class)
  void smallBatchesAreTakenUntilTheDisksFillWhileAReplicaIsDown() {
    commitFor(new BlockLog(), Duration.ofDays(1), 4);
  }

  /// A limit, which bounds the voters' memory. A day of such blocks takes under 3 GB of disk.
  @Test
  void theLogRefusesBatchesAtItsBoundOfBlocksAndKeepsThoseThatItHas() {
    var log = new BlockLog();
    assertThatThrownBy(() -> commitFor(log, Duration.ofDays(1), 4))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason().status()).isEqualTo(429));
    assertThat(log.snapshot()).isEqualTo(500_000);
    assertThat(log.truncated()).isZero();
  }

  /// Each gateway makes blocks as often as it may.
  private static void commitFor(BlockLog log, Duration outage, int gateways) {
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
