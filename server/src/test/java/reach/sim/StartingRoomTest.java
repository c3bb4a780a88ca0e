package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.shard.ShardReport;
import reach.sim.Cluster.Shape;

class StartingRoomTest {
  @Test
  void aNodeTellsItsDisksRoomOnlyOnceItsReplicasAreOpen() {
    play(
        new Shape(6, 3, 3, 3, 1, 6, 3),
        cluster -> {
          SimNode node = cluster.holders(0).getFirst();
          node.kill();
          node.openTime = Duration.ofSeconds(3);
          node.start();
          cluster.passSeconds(8);

          assertThat(report(node).starting()).isTrue();
          assertThat(report(node).flushableBytes()).isNull();

          cluster.await("the node's room", () -> report(node).flushableBytes() != null);
          assertThat(report(node).replicas()).hasSize(6);
        });
  }

  private static ShardReport report(SimNode node) {
    return node.roles.shards().orElseThrow().report();
  }
}
