package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.RegroupingTest.awaitBuilder;
import static reach.sim.RegroupingTest.awaitSwitch;
import static reach.sim.RegroupingTest.awaitTidiness;
import static reach.sim.RegroupingTest.play;
import static reach.sim.RegroupingTest.regroup;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

/// A regrouping runs short of disk, and no change may be refused for that.
class RegroupingRoomTest {
  /// n0-n3 keep blocks, and n4-n6 keep both groups.
  private static final Shape APART = new Shape(7, 3, 4, 3, 1, 2, 7);

  @BeforeEach
  void allowRegrouping() {
    FormatLevel.learn(FormatLevel.FOURTH);
  }

  @Test
  void itIsGivenUpWhileTheShardDisksStillTakeAdds() {
    play(
        APART,
        (cluster, workload) -> {
          beginSlowly(cluster, 3);
          cluster.nodes.subList(4, 7).forEach(node -> node.volume.fixedSpareBytes = 1L);
          assertThat(awaitFailure(cluster)).contains("shard nodes' disks");
          assertThat(workload.refusals).isZero();
          recover(cluster);
        });
  }

  @Test
  void itIsGivenUpBeforeTooFewLogNodesHaveRoomThoughOthersHavePlenty() {
    play(
        APART,
        (cluster, workload) -> {
          beginSlowly(cluster, 1);
          cluster.passSeconds(30);
          for (SimNode small : cluster.nodes.subList(0, 2)) {
            small.volume.capacity = 2 * small.volume.usedBytes();
          }
          assertThat(awaitFailure(cluster)).contains("log nodes' disks");
          awaitTidiness(cluster);
          assertThat(workload.refusals).isZero();
          recover(cluster);
        });
  }

  @Test
  void oneFullLogNodeOfFourDoesNotEndIt() {
    play(
        APART,
        (cluster, _) -> {
          beginSlowly(cluster, 1);
          cluster.nodes.get(3).volume.fixedSpareBytes = 1L;
          cluster.passSeconds(10);
          cluster.nodes.get(3).volume.fixedSpareBytes = null;
          cluster.network.slowness.clear();
          awaitSwitch(cluster, 1);
        });
  }

  @Test
  void itDoesNotBeginWithRoomInOnlyOneFailureDomain() {
    play(
        new Shape(12, 3, 3, 9, 1, 2, 3),
        (cluster, workload) -> {
          workload.busy = false;
          cluster.passSeconds(20);
          String roomy = cluster.nodes.getLast().member.domain();
          cluster.nodes.stream()
              .skip(3)
              .filter(node -> !node.member.domain().equals(roomy))
              .forEach(node -> node.volume.fixedSpareBytes = 1L);
          cluster.passSeconds(2);
          Operator.regroup(cluster, 1);
          cluster.passSeconds(10);
          assertThat(cluster.status().regrouping().step()).isEqualTo("waiting");
          cluster.nodes.forEach(node -> node.volume.fixedSpareBytes = null);
          awaitSwitch(cluster, 1);
        });
  }

  @Test
  void itSaysWhenACopyHasNowhereToGo() {
    play(
        APART,
        (cluster, _) -> {
          beginSlowly(cluster, 1);
          List<SimNode> builders = cluster.holders(100_000);
          SimNode full =
              cluster.nodes.stream()
                  .skip(4)
                  .filter(n -> !builders.contains(n))
                  .findFirst()
                  .orElseThrow();
          full.volume.fixedSpareBytes = 1L;
          cluster.network.slowness.clear();
          cluster.await(
              "the cause", () -> cluster.status().regrouping().detail().contains("have room"));
          full.volume.fixedSpareBytes = null;
          awaitSwitch(cluster, 1);
        });
  }

  private static void beginSlowly(Cluster cluster, int groups) {
    cluster.network.slowness.put("shard.export", Duration.ofSeconds(8));
    Operator.regroup(cluster, groups);
    awaitBuilder(cluster);
  }

  private static String awaitFailure(Cluster cluster) {
    cluster.await("the failure", () -> cluster.status().regrouping().hasFailed());
    return cluster.status().regrouping().detail();
  }

  private static void recover(Cluster cluster) {
    cluster.network.slowness.clear();
    for (SimNode node : cluster.nodes) {
      node.volume.fixedSpareBytes = null;
      node.volume.capacity = Long.MAX_VALUE;
    }
    awaitTidiness(cluster);
    regroup(cluster, 1);
  }
}
