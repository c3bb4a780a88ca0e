package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.RegroupingTest.TWO_GROUPS;
import static reach.sim.RegroupingTest.awaitSwitch;
import static reach.sim.RegroupingTest.awaitTidiness;
import static reach.sim.RegroupingTest.play;
import static reach.sim.RegroupingTest.regroup;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

/// The serving set of groups lacks one, and another set has the last copies of its shards.
class LastCopiesTest {
  /// n0-n2 vote and keep blocks, and three of n3-n8 keep the only group.
  private static final Shape ONE_GROUP = new Shape(9, 3, 3, 6, 1, 1, 9);

  private static final int FIRST_NEW_GROUP = 100_000;

  @BeforeEach
  void allowAdopting() {
    FormatLevel.learn(FormatLevel.FOURTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRegroupingWhoseEndTheCatalogHasLostEndsAgain(int holdersKnown) {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          List<Path> folders =
              loseTheEnd(
                  cluster,
                  workload,
                  () ->
                      sets(cluster).regrouping().base() != null
                          && cluster.holders(FIRST_NEW_GROUP).size() >= holdersKnown);
          cluster.raft.commit(new Command.CancelRegrouping(1, null));
          assertThat(sets(cluster).regrouping()).as("an operator cannot cancel it").isNotNull();
          cluster.nodes.forEach(SimNode::start);
          awaitSwitch(cluster, 3);
          cluster.awaitHealthy();
          assertThat(folders(cluster)).containsAll(folders);
          workload.busy = true;
        });
  }

  @Test
  @ExpectedToFail("the new replicas begin at a snapshot that the catalog has lost")
  void aRegroupingThatTheCatalogHasLostAltogetherEndsAgain() {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          var _ = loseTheEnd(cluster, workload, () -> sets(cluster).regrouping().base() == null);
          cluster.nodes.forEach(SimNode::start);
          cluster.passSeconds(30);
          assertThat(cluster.status().unavailableShards()).isEmpty();
        });
  }

  @Test
  void theFilesOfARetiredSetStayWhileTheServingSetLacksAGroup() {
    play(
        ONE_GROUP,
        (cluster, _) -> {
          List<SimNode> old = cluster.holders(0);
          Operator.regroup(cluster, 2);
          cluster.await(
              "the new set",
              Duration.ofMillis(20),
              () -> cluster.status().regrouping().built() == 2);
          old.forEach(SimNode::kill);
          cluster.passSeconds(2);
          cluster.raft.commit(new Command.CancelRegrouping(1, "the catalog lost commits"));
          cluster.passSeconds(2);
          List<Path> folders = folders(cluster);
          cluster.passSeconds(30);
          assertThat(folders(cluster))
              .isEqualTo(folders)
              .anyMatch(folder -> folder.toString().startsWith("10000"));
          old.forEach(SimNode::start);
          awaitTidiness(cluster);
        });
  }

  @Test
  void theOldSetStaysWhileANewGroupIsDownAndTakesOverIfItIsLost() {
    play(
        ONE_GROUP,
        (cluster, _) -> {
          regroup(cluster, 2);
          List<SimNode> lost = cluster.holders(FIRST_NEW_GROUP);
          assertThat(lost).isNotEqualTo(cluster.holders(0));
          lost.forEach(SimNode::kill);
          cluster.passSeconds(Cluster.PIN_SECONDS + 90);
          assertThat(sets(cluster).served()).hasSize(2);

          lost.forEach(node -> node.replaceDisk(new Volume()));
          lost.forEach(SimNode::start);
          cluster.await("the old set", () -> sets(cluster).serving().size() == 1);
          assertThat(sets(cluster).failure()).contains("was lost");
          awaitTidiness(cluster);
          regroup(cluster, 2);
        });
  }

  @Test
  void theOldSetDoesNotKeepANewGroupOutOfASmallHeap() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        (cluster, _) -> {
          regroup(cluster, 2);
          List<SimNode> holders = cluster.holders(0);
          for (SimNode node : holders) {
            node.kill();
            // Two stores fit, and three do not.
            node.householdsOnDisk = Runtime.getRuntime().maxMemory() / 70;
          }
          holders.forEach(SimNode::start);
          cluster.passSeconds(20);
          assertThat(cluster.status().unavailableShards())
              .doesNotContainAnyElementsOf(
                  List.of(
                      sets(cluster).describe(FIRST_NEW_GROUP),
                      sets(cluster).describe(FIRST_NEW_GROUP + 1)));
          cluster.passSeconds(Cluster.PIN_SECONDS + 90);
          assertThat(sets(cluster).served()).hasSize(1);
          holders.forEach(node -> node.householdsOnDisk = 0);
          awaitTidiness(cluster);
        });
  }

  /// Regroups to the end, stops every node, and takes the catalog back to a moment on the way.
  /// Returns the replicas' folders.
  private static List<Path> loseTheEnd(
      Cluster cluster, PairWorkload workload, BooleanSupplier moment) {
    workload.busy = false;
    cluster.passSeconds(20);
    Operator.regroup(cluster, 3);
    cluster.await("the moment", Duration.ofMillis(1), moment);
    var survivor = cluster.raft.truth.save();
    awaitSwitch(cluster, 3);
    cluster.await("one set", () -> sets(cluster).all().size() == 1);
    cluster.passSeconds(10);
    assertThat(folders(cluster)).hasSize(9);
    cluster.nodes.forEach(SimNode::kill);
    cluster.passSeconds(1);
    cluster.raft.truth.restore(survivor);
    cluster.raft.commit(new Command.RecordLoss(cluster.raft.era++));
    return folders(cluster);
  }

  private static List<Path> folders(Cluster cluster) {
    return cluster.nodes.stream()
        .flatMap(
            node ->
                node.volume.files(SimNode.SHARDS).keySet().stream()
                    .map(file -> file.getParent().getFileName())
                    .filter(folder -> folder.toString().matches("\\d+-\\d+"))
                    .distinct())
        .sorted()
        .toList();
  }

  private static GroupSets sets(Cluster cluster) {
    return cluster.raft.truth.layout().sets();
  }
}
