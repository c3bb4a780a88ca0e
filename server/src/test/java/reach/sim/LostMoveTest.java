package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Placement;
import reach.manifest.Restore;
import reach.sim.Cluster.Shape;

/// The catalog places a group on three nodes that have nothing of it, as when it has lost its
/// moves.
class LostMoveTest {
  private static final Shape SIX_SHARDS = new Shape(9, 3, 3, 6, 1, 1, 9);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theGroupIsServedFromTheOnlyFolderThatIsNotTooOld(int current) {
    play(
        cluster -> {
          List<SimNode> finders = cluster.holders(0);
          List<Volume> old = finders.stream().map(node -> node.volume.durablePart()).toList();
          cluster.demandProgress();
          loseMoves(cluster);
          for (int i = 0; i < finders.size(); i++) {
            if (i != current) {
              finders.get(i).replaceDisk(old.get(i));
            }
          }
          finders.forEach(SimNode::start);
          cluster.demandProgress();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFolderThatCannotBeReadIsPassedOverForAWholeOne(int readable) {
    play(
        cluster -> {
          List<SimNode> finders = loseMoves(cluster);
          finders.forEach(node -> node.cannotOpenReplicas = !node.equals(finders.get(readable)));
          finders.forEach(SimNode::start);
          cluster.await("the move", () -> cluster.holders(0).contains(finders.get(readable)));
          finders.forEach(node -> node.cannotOpenReplicas = false);
          cluster.demandProgress();
        });
  }

  /// The catalog has lost its first truncation too, so its holders begin the group afresh.
  @Test
  void emptyReplicasThatWaitForALostBlockGiveWayToAFolderAndThenCopyIt() {
    playWithLostBlocks(
        cluster -> {
          List<SimNode> finders = loseMoves(cluster);
          cluster.holders(0).forEach(SimNode::start);
          cluster.passSeconds(5);
          finders.forEach(SimNode::start);
          cluster.demandProgress();
        });
  }

  @Test
  void aReplicaThatWaitsForALostBlockCopiesAPeer() {
    playWithLostBlocks(
        cluster -> {
          cluster.holders(0).getFirst().start();
          cluster.demandProgress();
        });
  }

  /// The group's first holder and the spares have been down since the start, so the log was never
  /// truncated. Its nodes have lost every block, which only the other two holders have applied.
  private static void playWithLostBlocks(Consumer<Cluster> script) {
    Cluster.simulate(
        1,
        SIX_SHARDS,
        PlantedBug.NONE,
        cluster -> {
          List<SimNode> working = cluster.holders(0).subList(1, 3);
          List<SimNode> down =
              cluster.nodes.stream().skip(3).filter(node -> !working.contains(node)).toList();
          down.forEach(SimNode::kill);
          cluster.await("batches", () -> cluster.progress().snapshot() > 10);
          cluster.clients.busy = false;
          cluster.passSeconds(15);
          assertThat(Restore.isOrigin(cluster.progress().truncated())).isTrue();
          cluster.voters().forEach(node -> node.replaceDisk(new Volume()));
          cluster.voters().forEach(SimNode::start);
          cluster.later(
              Duration.ofSeconds(40),
              () -> down.stream().filter(node -> !node.isAlive()).forEach(SimNode::start));
          script.accept(cluster);
        });
  }

  @Test
  void aGroupWhoseMoveWasLostIsServedThoughTheNodesThatItIsPlacedOnAreGone() {
    play(
        cluster -> {
          List<SimNode> finders = loseMoves(cluster);
          List<SimNode> empty = cluster.holders(0);
          empty.forEach(SimNode::kill);
          finders.forEach(SimNode::start);
          cluster.await("the moves", () -> cluster.holders(0).containsAll(finders));
          empty.forEach(SimNode::start);
          cluster.demandProgress();
        });
  }

  @Test
  void drainingNodesHandItOn() {
    play(
        cluster -> {
          List<SimNode> finders = loseMoves(cluster);
          finders.forEach(node -> Operator.drain(cluster, node));
          finders.forEach(SimNode::start);
          cluster.demandProgress();
          assertThat(cluster.holders(0)).doesNotContainAnyElementsOf(finders);
        });
  }

  @Test
  void straysAreNotServedAndTheirNodesAreNotCalledDrained() {
    play(
        cluster -> {
          List<SimNode> finders = loseMoves(cluster);
          cluster.raft.era = 2;
          for (SimNode node : finders) {
            Volume disk = node.volume.durablePart();
            var _ = Uncheck.get(() -> OldStrayTest.replicaOn(disk, true));
            node.replaceDisk(disk);
            Operator.drain(cluster, node);
          }
          finders.forEach(SimNode::start);
          cluster.passSeconds(20);

          assertThat(cluster.status().nodes()).noneMatch(ClusterStatus.Node::drained);
          assertThat(cluster.holders(0)).doesNotContainAnyElementsOf(finders);
          assertThatThrownBy(() -> cluster.onGateway(cluster.clients::ingest))
              .hasMessageContainingAll("is ahead of the catalog", "Keep its data folder");
        });
  }

  private static void play(Consumer<Cluster> script) {
    Cluster.simulate(
        1,
        SIX_SHARDS,
        PlantedBug.NONE,
        cluster -> {
          cluster.raft.era = 1;
          cluster.raft.commit(new Command.Found("first"));
          cluster.demandProgress();
          script.accept(cluster);
        });
  }

  /// Returns the nodes that have the group's folders, which are down.
  private static List<SimNode> loseMoves(Cluster cluster) {
    cluster.clients.busy = false;
    cluster.passSeconds(15);
    List<SimNode> finders = cluster.holders(0);
    finders.forEach(SimNode::kill);
    List<String> others =
        cluster.nodes.stream()
            .skip(3)
            .filter(node -> !finders.contains(node))
            .map(node -> node.member.name())
            .toList();
    var back = new Command.Move(0, Placement.settled(others));
    cluster.raft.commit(new Command.Place(cluster.progress().epoch(), List.of(back)));
    assertThat(cluster.holders(0)).isEqualTo(cluster.named(others));
    return finders;
  }
}
