package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reach.sim.Cluster.Shape;

/// The stream where many groups have the same holders. [SimSolver] checks every step.
class SharedHoldersTest {
  private static final Shape CROWDED = new Shape(8, 3, 5, 6, 2, 10, 8);

  @Test
  void groupsWithTheSameHoldersAreFollowedWithNoPollOfTheirOwn() {
    play(
        CROWDED,
        cluster -> {
          cluster.passSeconds(10);
          int polls = cluster.network.calls("stream.steps");
          long followed = cluster.nodes.getFirst().solver.snapshot;

          cluster.passSeconds(10);

          assertThat(cluster.nodes.getFirst().solver.snapshot).isGreaterThan(followed + 10);
          assertThat(cluster.network.calls("stream.steps")).isEqualTo(polls);
        });
  }

  @Test
  void randomFaultsAndMovesLeaveNoGapInTheirSteps() {
    LongStream.range(0, Long.getLong("sim.crowded.seeds", 3))
        .parallel()
        .forEach(seed -> Cluster.simulate(seed, CROWDED, PlantedBug.NONE, Nemesis::run));
  }
}
