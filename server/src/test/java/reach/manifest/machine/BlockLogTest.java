package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.client.BlockPace;

class BlockLogTest {
  private static final List<String> HOLDERS = List.of("n0", "n1", "n2");
  private static final long SPOOL_MILLIS = 10_000;
  private static final int BLOCKS_A_SPOOL = 160;

  @Test
  void smallBatchesAreTakenForHoursWhileAReplicaIsDown() {
    commitFor(new BlockLog(), Duration.ofHours(10), 4);
    commitFor(new BlockLog(), Duration.ofMinutes(90), 40);
  }

  @Test
  void smallBatchesAreTakenUntilTheDisksFillWhileAReplicaIsDown() {
    var log = new BlockLog();
    long blocks = 0;
    for (long millis = 0; millis < Duration.ofDays(1).toMillis(); millis += SPOOL_MILLIS) {
      log.advanceTime(millis);
      long after = log.snapshot();
      for (int left = BLOCKS_A_SPOOL; left > 0; left--) {
        var block = new Block(new BlockId(millis, blocks++), 1, 100, HOLDERS);
        assertThat(log.earlierFate(block, null).isEmpty()).isTrue();
        log.commit(block, 0);
      }
      log.spools().begin(millis);
      var spool = new Block(new BlockId(millis, -1), 1, 100, HOLDERS);
      log.spool(after, log.snapshot(), List.of(0), spool);
    }

    assertThat(log.truncated()).isEqualTo(blocks).isGreaterThan(BlockLog.MAX_BLOCKS);
    assertThat(log.floor(0)).isZero();
    assertThat(log.spools().size()).isLessThan(BlockLog.MAX_BLOCKS / 50);
  }

  /// A limit, which bounds the voters' memory while no spool can be written.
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
    int blocks = 0;
    for (long millis = 0;
        millis < outage.toMillis();
        millis += BlockPace.of(gateways, blocks).toMillis()) {
      for (int gateway = 0; gateway < gateways; gateway++) {
        var block = new Block(new BlockId(0, blocks++), 1, 100, HOLDERS);
        assertThat(log.earlierFate(block, null)).isEmpty();
        log.commit(block, 0);
      }
    }
  }
}
