package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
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
              .flatMap(OpeningOrderTest::claims)
              .map(ShardReport.Claim::group)
              .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
        });
  }

  @Test
  void storesAreOpenedWhileTheCatalogIsAwayAndUsedOnlyOnceItAnswers() {
    play(
        new Shape(6, 3, 3, 3, 1, 6, 3),
        cluster -> {
          List<SimNode> nodes = cluster.holders(0);
          cluster.voters().forEach(SimNode::kill);
          for (SimNode node : nodes) {
            node.kill();
            node.openTime = Duration.ofSeconds(10);
            node.start();
          }
          cluster.passSeconds(65);
          assertThat(nodes).allMatch(node -> claims(node).isEmpty() && !node.roles.ready());
          assertThatThrownBy(() -> cluster.query(nodes.getFirst(), 0, 1))
              .isInstanceOf(Refusal.class);

          cluster.voters().forEach(SimNode::start);
          cluster.passSeconds(9);

          assertThat(nodes).allMatch(node -> claims(node).size() == 6);
        });
  }

  @Test
  void aStoreThatWasOpenedEarlyIsNotUsedIfItsGroupHasMoved() {
    play(
        new Shape(7, 3, 3, 4, 1, 1, 7),
        cluster -> {
          SimNode former = cluster.holders(0).getFirst();
          former.kill();
          cluster.await("a move", () -> !cluster.holders(0).contains(former));
          cluster.voters().forEach(SimNode::kill);
          former.start();
          cluster.passSeconds(5);

          cluster.voters().forEach(SimNode::start);

          cluster.await(
              "the deletion",
              () -> {
                assertThat(claims(former)).isEmpty();
                return former.volume.files(SimNode.SHARDS).isEmpty();
              });
        });
  }

  private static List<ShardReport.Claim> claims(SimNode node) {
    return node.roles.shards().orElseThrow().report().replicas();
  }
}
