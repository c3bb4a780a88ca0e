package reach.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.base.Refusal;

class BlockLogTest {
  /// Four gateways make 333 blocks a second of small batches. This hour of them takes 120 MB.
  @Test
  @ExpectedToFail(
      value = "the catalog keeps at most 500,000 blocks, however small they are",
      withExceptions = Refusal.class)
  void smallBatchesAreTakenUntilTheDisksFillWhileAReplicaIsDown() {
    var log = new BlockLog();
    List<String> holders = List.of("n0", "n1", "n2");
    for (int nonce = 0; nonce < 333 * 3_600; nonce++) {
      var block = new Block(new BlockId(0, nonce), 1, 100, holders);
      assertThat(log.earlierFate(block)).isEmpty();
      log.commit(block, 0);
    }
  }
}
