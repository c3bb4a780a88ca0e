package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.manifest.Command;
import reach.sim.Cluster.Shape;

/// What one paused node costs the others, on the simulated clock.
class PausedNodeTest {
  /// n0-n4 vote, n0-n6 keep blocks, and n7-n9 keep the replicas of one group.
  private static final Shape FIVE_VOTERS = new Shape(10, 5, 7, 3, 2, 1, 10);

  @Test
  void producersStillHearSoonOfWhatTheReplicasHaveApplied() {
    play(
        FIVE_VOTERS,
        cluster -> {
          cluster.node("n6").process.freeze(Duration.ofSeconds(20));
          cluster.passSeconds(4);
          for (int batch = 0; batch < 5; batch++) {
            long saved = cluster.onGateway(cluster.clients::ingest);
            cluster.pass(Duration.ofMillis(1_500));
            assertThat(cluster.node("n0").manifest.applied().orElseThrow().forBulk())
                .isGreaterThanOrEqualTo(saved);
          }
        });
  }

  @Test
  void aLogNodeFollowsANewLeaderFromItsFirstHeartbeat() {
    play(
        FIVE_VOTERS,
        cluster -> {
          SimNode log = cluster.node("n6");
          for (int turn = 0; turn < 8; turn++) {
            SimNode old = cluster.raft.leader();
            // With no batch, nothing makes the poll at the old leader due.
            cluster.raft.holding = command -> command instanceof Command.Commit;
            cluster.pass(Duration.ofMillis(4_000 + 250 * turn));
            old.process.freeze(Duration.ofSeconds(4));
            cluster.await(
                "a new leader",
                Duration.ofMillis(10),
                () -> !log.manifest.leaderFirst().getFirst().equals(old.member));
            // Nor may a tick hold the news back.
            log.manifest.reportPatience(Duration.ZERO);
            long before = cluster.progress().snapshot();
            cluster.raft.holding = _ -> false;
            cluster.raft.release();
            assertThat(cluster.progress().snapshot()).isGreaterThan(before);
            cluster.pass(Duration.ofMillis(50));
            assertThat(log.manifest.newest().get()).as("turn %d", turn).isGreaterThan(before);
            cluster.passSeconds(10);
          }
        });
  }
}
