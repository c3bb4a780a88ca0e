package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.manifest.Placement;
import reach.manifest.Restore;
import reach.sim.Cluster.Shape;

/// Shard nodes that answer the leader, and do not keep up with the log. The clients send about 13
/// bytes a second to each group.
class LaggingNodeTest {
  /// n0-n2 vote and keep blocks, and n3-n6 keep the replicas of four groups.
  private static final Shape FOUR_SHARD_NODES = new Shape(7, 3, 3, 4, 1, 4, 7);

  private static final Duration TOO_SLOW = Duration.ofMillis(150);

  @Test
  void aSlowNodeLosesItsGroupsAndIsTriedAgainOnlyMuchLater() {
    play(
        FOUR_SHARD_NODES,
        cluster -> {
          SimNode slow = cluster.node("n5");
          slow.applyTimePerByte = TOO_SLOW;
          awaitReplacement(cluster, slow);

          slow.applyTimePerByte = Duration.ZERO;
          assertNothingMoves(cluster, 8 * Cluster.DEAD_SECONDS);
          cluster.await("its return", () -> keepsGroups(cluster, slow));
        });
  }

  @Test
  void aCrashLoopingNodeLosesItsGroups() {
    play(
        FOUR_SHARD_NODES,
        cluster -> {
          SimNode looping = cluster.node("n5");
          cluster.spawn(
              () -> {
                while (keepsGroups(cluster, looping)) {
                  looping.kill();
                  looping.start();
                  cluster.passSeconds(3);
                }
              });
          awaitReplacement(cluster, looping);
        });
  }

  @Test
  void aNodeThatIsCutOffFromTheLogAloneLosesItsGroups() {
    play(
        FOUR_SHARD_NODES,
        cluster -> {
          cluster.network.lostCalls.add(List.of("n5", "log.follow"));
          awaitReplacement(cluster, cluster.node("n5"));
        });
  }

  @Test
  void aNodeOnProbationStillTakesADeadNodesGroups() {
    play(
        FOUR_SHARD_NODES,
        cluster -> {
          cluster.network.lostCalls.add(List.of("n5", "log.follow"));
          awaitReplacement(cluster, cluster.node("n5"));
          cluster.network.lostCalls.clear();

          SimNode dead = cluster.node("n6");
          dead.kill();
          cluster.passSeconds(3 * Cluster.DEAD_SECONDS);
          assertThat(keepsGroups(cluster, dead)).isFalse();
          dead.start();
        });
  }

  @Test
  void aClusterThatIsSlowEverywhereMovesNothing() {
    play(
        FOUR_SHARD_NODES,
        cluster -> {
          for (int i = 0; i < cluster.nodes.size(); i++) {
            cluster.nodes.get(i).applyTimePerByte = TOO_SLOW.plusMillis(10L * i);
          }
          assertNothingMoves(cluster, 10 * Cluster.DEAD_SECONDS);
          assertThat(cluster.status().healthy()).isFalse();
          cluster.nodes.forEach(node -> node.applyTimePerByte = Duration.ZERO);
        });
  }

  @Test
  void aRestartedNodeIsLeftToCatchUpHoweverLongThatTakes() {
    play(
        FOUR_SHARD_NODES,
        cluster -> {
          SimNode restarted = cluster.node("n5");
          restarted.kill();
          long returnsAtNanos = cluster.world.nanos() + Duration.ofSeconds(8).toNanos();
          while (cluster.world.nanos() < returnsAtNanos) {
            cluster.onGateway(cluster.clients::ingest);
          }
          restarted.applyTimePerByte = Duration.ofMillis(25);
          restarted.start();

          assertNothingMoves(cluster, 3 * Cluster.DEAD_SECONDS);
          assertThat(cluster.status().healthy()).as("it has caught up already").isFalse();
        });
  }

  @Test
  void aMoveToANodeThatCannotCopyIsCancelledAndTriedAgainMuchLater() {
    play(
        Shape.SMALL,
        cluster -> {
          cluster.network.lostCalls.add(List.of("n7", "shard.acquire"));
          SimNode added = cluster.addNode();
          awaitCancellation(cluster, added);
          cluster.network.lostCalls.clear();
          assertNothingMoves(cluster, 5 * Cluster.DEAD_SECONDS);
          cluster.await("another try", () -> keepsGroups(cluster, added));
        });
  }

  @Test
  void aLostCopyGoesToAnotherNodeIfTheFirstNeverHearsOfItsMove() {
    play(
        new Shape(8, 3, 3, 5, 1, 1, 8),
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          SimNode deaf =
              cluster.nodes.stream()
                  .skip(3)
                  .filter(n -> !keepsGroups(cluster, n))
                  .findFirst()
                  .orElseThrow();
          cluster.network.lostCalls.add(List.of(deaf.toString(), FakeRaft.SUBMIT));
          dead.kill();
          awaitCancellation(cluster, deaf);
          assertThat(cluster.holders(0)).hasSize(3).doesNotContain(dead, deaf);
          cluster.network.lostCalls.clear();
          dead.start();
        });
  }

  /// One group is on n3-n5 and the other on n6-n8, so each keeps a sound copy to compare with.
  @ParameterizedTest
  @ValueSource(strings = {"n6", "n7", "n8"})
  void ofThreeLaggingNodesInSixJustTwoAreEmptied(String third) {
    play(
        new Shape(9, 3, 3, 6, 1, 2, 9),
        cluster -> {
          List<String> lagging = List.of("n3", "n4", third);
          lagging.forEach(node -> cluster.network.lostCalls.add(List.of(node, "log.follow")));
          cluster.passSeconds(6 * Cluster.DEAD_SECONDS);
          assertThat(cluster.named(lagging)).filteredOn(n -> !keepsGroups(cluster, n)).hasSize(2);
          assertThat(cluster.status().movingGroups()).isZero();
          assertThat(cluster.status().warnings()).anyMatch(each -> each.contains("groups stay"));
          cluster.network.lostCalls.clear();
        });
  }

  @Test
  void anEmptiedNodeIsNotBlamedForTheTimeThatItsSourcesWereDown() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          List<SimNode> holders = cluster.holders(0);
          holders.forEach(SimNode::kill);
          holders.getFirst().replaceDisk(new Volume());
          holders.getFirst().start();
          cluster.passSeconds(3 * Cluster.DEAD_SECONDS);
          cluster.network.slowness.put("shard.acquire", Duration.ofSeconds(1));
          holders.subList(1, 3).forEach(SimNode::start);
          cluster.passSeconds(15);
          assertThat(cluster.status().warnings()).noneMatch(each -> each.contains("lately"));
          cluster.network.slowness.clear();
        });
  }

  @Test
  void norIsItsGroupMovedToASpareNode() {
    play(
        new Shape(7, 3, 3, 4, 1, 1, 7),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          List<SimNode> holders = cluster.holders(0);
          holders.forEach(SimNode::kill);
          // A real node makes this folder at its start. Without it the disk's probe fails.
          var empty = new Volume();
          var data = new Volume.Folder();
          empty.root.change(entries -> entries.put("data", data));
          empty.root.sync();
          holders.getFirst().replaceDisk(empty);
          holders.getFirst().start();
          cluster.passSeconds(3 * Cluster.DEAD_SECONDS);
          cluster.network.slowness.put("shard.acquire", Duration.ofSeconds(3));
          cluster.network.slowness.put("shard.read", Duration.ofSeconds(4));
          holders.subList(1, 3).forEach(SimNode::start);
          for (int second = 0; second < 3 * Cluster.DEAD_SECONDS; second++) {
            cluster.passSeconds(1);
            if (second == Cluster.DEAD_SECONDS - 4) {
              // The copy begins in time, and lasts beyond it.
              cluster.network.slowness.remove("shard.acquire");
            }
            assertThat(cluster.raft.truth.state().layout().placement(0).outgoing())
                .isNotEqualTo(holders.getFirst().toString());
          }
          cluster.network.slowness.clear();
        });
  }

  private static void awaitCancellation(Cluster cluster, SimNode target) {
    cluster.await("the move", () -> keepsGroups(cluster, target));
    cluster.await("its end", () -> !keepsGroups(cluster, target));
    assertThat(cluster.status().warnings())
        .anyMatch(warning -> warning.startsWith(target + " lately could not copy"));
    cluster.awaitTruncation();
  }

  private static void awaitReplacement(Cluster cluster, SimNode node) {
    cluster.await("the moves", () -> !keepsGroups(cluster, node));
    assertThat(cluster.status().warnings())
        .anyMatch(warning -> warning.startsWith(node + " ") && warning.contains("keep up"));
    cluster.awaitTruncation();
  }

  private static void assertNothingMoves(Cluster cluster, int seconds) {
    List<Placement> before = placements(cluster);
    for (int second = 0; second < seconds; second++) {
      cluster.passSeconds(1);
      assertThat(placements(cluster)).isEqualTo(before);
    }
  }

  private static boolean keepsGroups(Cluster cluster, SimNode node) {
    return placements(cluster).stream().anyMatch(p -> p.keepers().contains(node.member.name()));
  }

  private static List<Placement> placements(Cluster cluster) {
    return cluster.raft.truth.layout().view().placements();
  }
}
