package reach.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.cluster.NodeConfig;
import reach.log.LogNode;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;

/// A log of two blocks. n0 keeps the first, and is being given the second, which n1 keeps.
class MissingBlocksTest {
  private static final long BOOT = 5;
  private static final NodeConfig CONFIG = Configs.of(3, 3, 1);

  @Test
  void aHolderThatIsBeingGivenOtherBlocksStillCounts() {
    assertThat(obstacle(1, Set.of(2L))).isEmpty();
  }

  @Test
  void aBlockThatItsOnlyHolderLacksStopsBatches() {
    assertThat(obstacle(1, Set.of(1L)).orElseThrow()).contains("the block of snapshot 1");
  }

  @Test
  void aCutListOfMissingBlocksProvesNothing() {
    assertThat(obstacle(2, Set.of(2L))).isPresent();
  }

  private static Optional<String> obstacle(int missing, Set<Long> lacking) {
    List<Block> blocks =
        List.of(
            new Block(new BlockId(0, 1), 0, 100, List.of("n0")),
            new Block(new BlockId(0, 2), 0, 100, List.of("n1", "n0")));
    var state =
        new ManifestMachine.State(
            new Progress(2, 0, 0, 0, BOOT),
            Layout.first(CONFIG),
            Map.of("n0", BOOT, "n1", BOOT),
            new BlockPage(0, 2, blocks));
    var answers = Map.of("n0", report(missing, lacking), "n1", report(0, Set.of()));
    return new Servability(new Observation(state, answers, 2), false).obstacle();
  }

  private static Heartbeat.Report report(int missing, Set<Long> lacking) {
    var log = new LogNode.Report(BOOT, missing, lacking, 0, false);
    return new Heartbeat.Report(BOOT, 1, true, log, null, Purging.Findings.UNKNOWN, "1");
  }
}
