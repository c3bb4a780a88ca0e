package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.manifest.client.ManifestClient;
import reach.runtime.Loop;
import reach.sim.Cluster.Shape;

class LostQuorumTest {
  /// The leader's heartbeats still arrive, but the node's own calls do not.
  @Test
  void heartbeatsDoNotHideThatANodeCanCallNoVoter() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode node = cluster.nodes.getLast();
          ManifestClient manifest = node.manifest;
          new Loop(node.process, "quorum-check").start(manifest::checkQuorum);
          cluster.passSeconds(10);
          assertThat(manifest.lostQuorum()).isEmpty();

          cluster.voters().forEach(v -> cluster.network.cut(node.toString(), v.toString()));
          cluster.passSeconds(7);
          for (int i = 0; i < 100; i++) {
            assertThat(manifest.hearsLeader()).isTrue();
            assertThat(manifest.lostQuorum()).isPresent();
            cluster.pass(Duration.ofMillis(100));
          }

          cluster.network.heal();
          cluster.passSeconds(5);
          assertThat(manifest.lostQuorum()).isEmpty();
        });
  }
}
