package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.manifest.Command;
import reach.shard.ReplicaFolders;
import reach.sim.Cluster.Shape;

/// A replica from the end of era 1 returns once the log is truncated far past it.
class OldStrayTest {
  private static final Shape ONE_SPARE = new Shape(7, 3, 3, 4, 1, 1, 7);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void anOldStrayIsKeptAndItsLossRecordedOnlyIfItHoldsALostBatch(
      boolean groupMoves, boolean stray) {
    Cluster.simulate(
        1,
        ONE_SPARE,
        PlantedBug.NONE,
        cluster -> {
          cluster.raft.era = 1;
          cluster.raft.commit(new Command.Found("first"));
          cluster.demandProgress();
          cluster.clients.busy = false;
          cluster.passSeconds(15);
          SimNode node = cluster.holders(0).getFirst();
          Volume old = node.volume.durablePart();
          Path folder = Uncheck.get(() -> replicaOn(old, stray));
          cluster.raft.era = 2;
          cluster.clients.busy = true;
          if (groupMoves) {
            node.kill();
            cluster.await("a move", () -> !cluster.holders(0).contains(node));
          }
          cluster.passSeconds(5);
          cluster.awaitTruncation();

          node.replaceDisk(old);
          node.start();
          cluster.passSeconds(20);

          assertThat(cluster.raft.truth.layout().view().lostEras().contains(1L)).isEqualTo(stray);
          assertThat(
                  node.volume.files(SimNode.SHARDS).keySet().stream()
                      .anyMatch(file -> file.startsWith(folder)))
              .isEqualTo(stray);
          if (stray) {
            assertThatThrownBy(() -> cluster.onGateway(cluster.clients::ingest))
                .hasMessageContaining("on " + node + " is ahead of the catalog");
            node.replaceDisk(new Volume());
            node.start();
          }
          cluster.demandProgress();
        });
  }

  static Path replicaOn(Volume volume, boolean withLostBatch) throws IOException {
    var disk = SimDisk.inspecting(volume);
    Path folder = new ReplicaFolders(disk, SimNode.DATA).current().get(0);
    if (withLostBatch) {
      var store = new FakeStore(disk, folder, ReplicaFolders.identity("sim", 0));
      store.apply(List.of(FakeStore.slice(100_000)));
      store.flush();
    }
    return folder;
  }
}
