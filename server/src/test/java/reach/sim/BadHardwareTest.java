package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.Placement;
import reach.sim.Cluster.Shape;

/// Nodes that answer heartbeats, while their disk or link does little or nothing.
class BadHardwareTest {
  /// n0-n3 keep blocks, and n3-n6 keep the replicas of four groups.
  private static final Shape FOUR_OF_EACH = new Shape(7, 3, 4, 4, 1, 4, 7);

  @Test
  void groupsLeaveAHungDiskAndComeBackWhenItWorks() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode hung = cluster.node("n5");
          hung.volume.hung = true;
          cluster.await("a warning", () -> warns(cluster, hung));
          assertThat(cluster.status().healthy()).isFalse();
          assertThat(hung.roles.ready()).isFalse();
          cluster.await("the moves", () -> groupsOn(cluster, hung) == 0);
          cluster.awaitTruncation();

          hung.volume.hung = false;
          cluster.awaitHealthy();
          assertThat(groupsOn(cluster, hung)).isPositive();
          assertThat(warns(cluster, hung)).isFalse();
        });
  }

  @Test
  void blocksOnAHungDiskGetAnotherHolder() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          // Without a place to move to, the absent replicas keep the log.
          cluster.node("n5").kill();
          cluster.node("n6").kill();
          long snapshot = cluster.onGateway(cluster.clients::ingest);
          cluster.clients.busy = false;
          SimNode hung = cluster.node(holdersOf(cluster, snapshot).getFirst());
          hung.volume.hung = true;
          cluster.await("a fourth holder", () -> holdersOf(cluster, snapshot).size() > 3);

          hung.volume.hung = false;
          cluster.node("n5").start();
          cluster.node("n6").start();
          cluster.clients.busy = true;
        });
  }

  @Test
  void aBrokenDiskIsGivenNoGroupAgain() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode broken = cluster.node("n5");
          broken.volume.readOnly = true;
          cluster.await("the moves", () -> groupsOn(cluster, broken) == 0);
          long epoch = cluster.progress().epoch();
          for (int second = 0; second < 60; second++) {
            cluster.passSeconds(1);
            assertThat(groupsOn(cluster, broken)).isZero();
          }
          assertThat(cluster.progress().epoch() - epoch).as("boots").isLessThan(20);
          cluster.awaitTruncation();
          broken.volume.readOnly = false;
        });
  }

  @Test
  void aReplicaBehindAThinLinkCatchesUpOnSlicesThatOutlastAPoll() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.clients.busy = false;
          cluster.network.thinLinks.put("n5", 25_000);
          storeLargeBatches(cluster);
        });
  }

  @Test
  void aReplicaIsCopiedOverAThinLink() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.clients.busy = false;
          storeLargeBatches(cluster);
          SimNode far = cluster.node("n5");
          far.replaceDisk(new Volume());
          cluster.network.thinLinks.put("n5", 25_000);
          far.start();
          cluster.awaitHealthy();
          assertThat(far.volume.usedBytes()).isGreaterThan(400_000);
        });
  }

  private static void storeLargeBatches(Cluster cluster) {
    for (int batch = 0; batch < 2; batch++) {
      int number = cluster.clients.nextBatch();
      var rows = ByteBuffer.allocate(200_001).put(FakeStore.slice(number));
      while (rows.hasRemaining()) {
        rows.putInt(number);
      }
      cluster.onGateway(
          gateway ->
              gateway.writer.append(
                  BlockParts.of(new byte[][] {rows.array()}),
                  ChangeRequest.PLAIN,
                  gateway.process.after(Duration.ofSeconds(5))));
    }
    long newest = cluster.progress().snapshot();
    cluster.await("truncation", () -> cluster.progress().truncated() >= newest);
  }

  private static List<String> holdersOf(Cluster cluster, long snapshot) {
    return cluster.raft.truth.page(snapshot - 1).blocks().getFirst().holders();
  }

  private static boolean warns(Cluster cluster, SimNode node) {
    return cluster.status().warnings().stream()
        .anyMatch(warning -> warning.contains("disk of " + node.member.name()));
  }

  private static long groupsOn(Cluster cluster, SimNode node) {
    return cluster.raft.truth.layout().view().placements().stream()
        .map(Placement::keepers)
        .filter(keepers -> keepers.contains(node.member.name()))
        .count();
  }
}
