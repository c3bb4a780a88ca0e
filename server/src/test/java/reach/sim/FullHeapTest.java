package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import reach.shard.HeldHouseholds;
import reach.sim.Cluster.Shape;

class FullHeapTest {
  @Test
  void aReplicaThatIsTooLargeForTheHeapStaysClosedAndTheStatusSaysSo() {
    ScenarioTest.play(
        Shape.TIGHT,
        cluster -> {
          cluster.passSeconds(15);
          SimNode small = cluster.holders(0).getFirst();
          long held = cluster.progress().snapshot();
          small.kill();
          small.householdsOnDisk = Runtime.getRuntime().maxMemory() / 26;
          small.start();
          cluster.passSeconds(20);

          assertThatThrownBy(() -> cluster.query(small, 0, held))
              .hasMessageContaining("has no whole replica");
          assertThat(cluster.status().warnings())
              .anyMatch(warning -> warning.startsWith(small + " has stopped applying"));

          small.kill();
          small.householdsOnDisk = 0;
          small.start();
          cluster.awaitHealthy();
        });
  }

  /// No leader guards a node against the blocks that were committed before it had a limit.
  @Test
  void aNodeFarPastItsLimitAppliesNoMoreAndSaysSoUntilItHasRoom() {
    ScenarioTest.play(
        Shape.TIGHT,
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(15);
          SimNode small = cluster.holders(0).getFirst();
          long held = cluster.progress().snapshot();
          small.kill();
          long missed = cluster.onGateway(cluster.clients::ingest);
          small.householdsPerSnapshot = 2 * HeldHouseholds.limitOf(small.host);
          small.start();
          cluster.passSeconds(20);

          assertThatThrownBy(() -> cluster.query(small, 0, missed))
              .hasMessageContaining("has snapshot " + held);
          assertThat(cluster.status().warnings())
              .anyMatch(warning -> warning.startsWith(small + " has stopped applying"));
          assertThat(cluster.progress().truncated()).isLessThan(missed);

          small.householdsPerSnapshot = 0;
          cluster.awaitHealthy();
          cluster.clients.busy = true;
        });
  }
}
