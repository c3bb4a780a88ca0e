package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.shard.ReplicaFolders;
import reach.sim.Cluster.Shape;

/// Faults that aim at the bits which replicas send each other. A sound store fails the run if it is
/// given a wrong one.
class SharedLookUpsScenarioTest {
  static final String BITS = "shard.bits";

  /// The script begins once every replica has taken bits, and they must all do so again after it.
  private static void play(Consumer<Cluster> script) {
    ScenarioTest.play(
        Shape.TIGHT,
        cluster -> {
          cluster.looksUpOnDisk = true;
          awaitSpared(cluster, cluster.holders(0));
          script.accept(cluster);
          awaitSpared(cluster, cluster.holders(0));
        });
  }

  private static void awaitSpared(Cluster cluster, List<SimNode> nodes) {
    nodes.forEach(node -> node.sparedLookUps = 0);
    cluster.await("bits in time", () -> nodes.stream().allMatch(node -> node.sparedLookUps > 0));
  }

  /// Its searches take 60 ms at most, and a call's timeout is a second.
  private static void assertAppliesWithoutWaiting(Cluster cluster, SimNode node) {
    for (int i = 0; i < 10; i++) {
      long snapshot = cluster.onGateway(cluster.clients::ingest);
      cluster.onGateway(
          gateway ->
              cluster.clients.ask(gateway, node.member, 0, snapshot, Duration.ofMillis(200)));
    }
  }

  private static Path folderOf(SimNode node) {
    try {
      return new ReplicaFolders(SimDisk.inspecting(node.volume), SimNode.DATA).current().get(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aReplicaWhosePeersAreDeadAndPausedWaitsForNeither() {
    play(
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          holders.get(1).kill();
          awaitSpared(cluster, List.of(holders.get(0), holders.get(2)));
          holders.get(2).process.freeze(Duration.ofSeconds(8));
          assertAppliesWithoutWaiting(cluster, holders.getFirst());
          holders.get(1).start();
        });
  }

  @Test
  void aReplicaWithASlowDiskDelaysNoOtherAndIsSparedMostLookUps() {
    play(
        cluster -> {
          SimNode slow = cluster.holders(0).getLast();
          slow.searchMillis = 600;
          slow.sparedLookUps = 0;
          long before = cluster.progress().snapshot();
          assertAppliesWithoutWaiting(cluster, cluster.holders(0).getFirst());
          long snapshots = cluster.progress().snapshot() - before;
          cluster.awaitTruncation();
          assertThat(slow.sparedLookUps).isGreaterThan(snapshots * FakeLookUps.PLACES / 2);
          slow.searchMillis = 5;
        });
  }

  @Test
  void bitsThatComeSecondsLateAreNotTakenForLaterSnapshots() {
    play(
        cluster -> {
          cluster.network.slowness.put(BITS, Duration.ofSeconds(3));
          cluster.passSeconds(1);
          cluster.nodes.forEach(node -> node.sparedLookUps = 0);
          assertAppliesWithoutWaiting(cluster, cluster.holders(0).getFirst());
          cluster.passSeconds(10);
          assertThat(cluster.nodes).allMatch(node -> node.sparedLookUps == 0);
          cluster.network.slowness.clear();
        });
  }

  @Test
  void aSenderThatRestartsOnAnOldDiskMisleadsNobody() {
    play(
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          Volume old = holders.getFirst().volume.durablePart();
          // The log is kept for this one, so the old disk replays it and sends bits as it goes.
          holders.getLast().process.freeze(Duration.ofSeconds(9));
          cluster.passSeconds(8);
          holders.getFirst().replaceDisk(old);
          holders.getFirst().start();
          cluster.awaitHealthy();
          assertThat(cluster.network.calls("shard.witness")).isZero();
        });
  }

  @Test
  void damagedBitsAreRejectedAndRetireNoReplica() {
    play(
        cluster -> {
          cluster.network.garbling.put(BITS, 1.0);
          cluster.passSeconds(1);
          cluster.nodes.forEach(node -> node.sparedLookUps = 0);
          cluster.passSeconds(60);
          assertThat(cluster.nodes).allMatch(node -> node.sparedLookUps == 0);
          assertThat(cluster.network.calls("shard.witness")).isZero();
          cluster.network.garbling.clear();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 200})
  void aReplicaWhoseLookUpsAreWrongIsRebuiltAndNoOtherIs(int searchMillis) {
    play(
        cluster -> {
          SimNode liar = cluster.holders(0).getFirst();
          List<SimNode> sound = cluster.holders(0).subList(1, 3);
          List<Path> kept = sound.stream().map(SharedLookUpsScenarioTest::folderOf).toList();
          Path wrong = folderOf(liar);
          liar.searchMillis = searchMillis;
          liar.lying.add(wrong);
          cluster.await("a rebuild", () -> !wrong.equals(folderOf(liar)));
          liar.searchMillis = 5;
          cluster.awaitHealthy();
          assertThat(sound.stream().map(SharedLookUpsScenarioTest::folderOf)).isEqualTo(kept);
        });
  }

  @Test
  void twoReplicasThatDifferBothStayUntilTheThirdCanTellWhichIsWrong() {
    play(
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          SimNode liar = holders.getFirst();
          Path wrong = folderOf(liar);
          Path kept = folderOf(holders.get(1));
          holders.getLast().kill();
          liar.lying.add(wrong);
          cluster.await("a dispute", () -> cluster.network.calls("shard.witness") > 4);
          assertAppliesWithoutWaiting(cluster, liar);
          assertAppliesWithoutWaiting(cluster, holders.get(1));
          assertThat(folderOf(liar)).isEqualTo(wrong);

          holders.getLast().start();
          cluster.await("a rebuild", () -> !wrong.equals(folderOf(liar)));
          cluster.awaitHealthy();
          assertThat(folderOf(holders.get(1))).isEqualTo(kept);
        });
  }
}
