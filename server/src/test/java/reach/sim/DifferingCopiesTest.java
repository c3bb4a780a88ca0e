package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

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
          SimNode harmed = cluster.holders(0).get(1);
          SimNode notUpgraded = cluster.holders(0).getLast();
          notUpgraded.givesDigests = false;
          for (int round = 1; round <= 6; round++) {
            harmed.kill();
            harmed.overduePairs = 1;
            harmed.start();

            cluster.passSeconds(10);

            assertThat(notUpgraded.offers).isZero();
            assertThat(sound.offers).isEqualTo(round);
          }
        });
  }
}
