package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.shard.ShardReport;
import reach.sim.Cluster.Shape;

class OpeningOrderTest {
  @Test
  void afterAnOutageEveryGroupHasAReplicaOnceAThirdOfThemAreOpen() {
    play(
        new Shape(6, 3, 3, 3, 1, 6, 3),
        cluster -> {
          List<SimNode> nodes = cluster.holders(0);
          for (SimNode node : nodes) {
            node.kill();
            node.openTime = Duration.ofSeconds(3);
            node.start();
          }
          cluster.passSeconds(8);

          assertThat(nodes)
              .flatMap(node -> node.roles.shards().orElseThrow().report().replicas())
              .map(ShardReport.Claim::group)
              .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
        });
  }
}
