package reach.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reach.cluster.NodeConfig;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.ClusterStatus;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Progress;
import reach.manifest.Slot;
import reach.manifest.machine.ManifestMachine;

class StatusLagTest {
  @Test
  void aNodeThatIsDownAcrossASkipLagsOnlyByTheSnapshotsThatWereMade() {
    NodeConfig config = Configs.of(3, 3, 1);
    long far = 1L << 40;
    var log =
        new BlockPage(
            0,
            far + 1,
            List.of(Block.EMPTY, Block.EMPTY),
            List.of(new Slot(far, 7), new Slot(far + 1, 7)));
    var state =
        new ManifestMachine.State(
            new Progress(far + 1, 0, 0, 0, 1), Layout.first(config), Map.of(), log);

    ClusterStatus status =
        Statuses.of(config, new Observation(state, Map.of(), 0), false, Optional.empty());

    assertThat(status.nodes()).extracting(ClusterStatus.Node::lag).containsOnly(2L);
  }
}
