package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.sim.Cluster.Shape;

class DifferingCopiesTest {
  @Test
  void aCopyThatGivesWayIsMadeFromTheSounderOne() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.await("truncation", () -> !cluster.progress().logIsWhole());
          SimNode sound = cluster.holders(0).getFirst();
          List<SimNode> harmed = cluster.holders(0).subList(1, 3);
          for (int round = 0; round < 8; round++) {
            cluster.awaitHealthy();
            sound.offers = 0;
            for (SimNode node : harmed) {
              node.kill();
              node.overduePairs = 1;
              node.start();
            }

            cluster.passSeconds(20);

            assertThat(harmed).extracting(node -> node.offers).containsOnly(0);
            assertThat(sound.offers).isEqualTo(2);
          }
        });
  }
}
