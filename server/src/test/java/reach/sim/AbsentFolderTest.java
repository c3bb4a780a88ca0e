package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import org.junit.jupiter.api.Test;
import reach.sim.Cluster.Shape;

class AbsentFolderTest {
  /// As when a shared volume is mounted again. No replica can be copied, so each must be reopened.
  @Test
  void replicasWhoseFoldersWereAwayAreOpenedAgain() {
    ScenarioTest.play(
        Shape.TIGHT,
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(15);
          var away = new HashMap<SimNode, Volume.Entry>();
          cluster.holders(0).forEach(node -> away.put(node, data(node).entries.remove("shards")));

          cluster.passSeconds(3);

          for (SimNode node : cluster.holders(0)) {
            assertThat(data(node).entries.put("shards", away.get(node)))
                .as("a new folder, into which `mv` would put the one that returns")
                .isNull();
          }
          cluster.clients.busy = true;
        });
  }

  private static Volume.Folder data(SimNode node) {
    return (Volume.Folder) node.volume.find(SimNode.DATA);
  }
}
