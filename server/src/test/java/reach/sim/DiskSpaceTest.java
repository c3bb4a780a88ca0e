package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.sim.ScenarioTest.files;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Refusal;
import reach.manifest.Placement;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

/// Repairs on shard nodes that have no room for a second replica.
class DiskSpaceTest {
  /// Two groups on six shard nodes, so that none is spare.
  private static final Shape NO_SPARE = new Shape(9, 3, 3, 6, 1, 2, 3);

  /// One group on four shard nodes.
  private static final Shape ONE_SPARE = new Shape(7, 3, 3, 4, 1, 1, 7);

  /// Plays a script while every holder's disk is two thirds full. Only the script sends batches, so
  /// that the replicas hardly grow.
  private static void playTwoThirdsFull(Shape shape, Consumer<Cluster> script) {
    play(
        shape,
        cluster -> {
          cluster.passSeconds(60);
          cluster.clients.busy = false;
          cluster.passSeconds(10);
          for (int group = 0; group < cluster.groups(); group++) {
            cluster.holders(group).forEach(n -> n.volume.capacity = n.volume.usedBytes() * 3 / 2);
          }
          script.accept(cluster);
          cluster.nodes.forEach(node -> node.volume.capacity = Long.MAX_VALUE);
          cluster.clients.busy = true;
        });
  }

  private static void ingestAndAwaitTruncation(Cluster cluster) {
    long snapshot = cluster.onGateway(cluster.clients::ingest);
    cluster.await("truncation", () -> cluster.progress().truncated() >= snapshot);
  }

  private static List<Placement> placements(Cluster cluster) {
    return cluster.raft.truth.state().layout().view().placements();
  }

  private static SimNode spare(Cluster cluster) {
    return cluster.nodes.stream()
        .skip(3)
        .filter(node -> !cluster.holders(0).contains(node))
        .findAny()
        .orElseThrow();
  }

  private static void damageReplica(SimNode node) {
    node.flipBit(files(node, SimNode.SHARDS).getFirst());
  }

  @Test
  void aDrainWithNoRoomElsewhereSaysSoAndEndsOnceThereIs() {
    playTwoThirdsFull(
        ONE_SPARE,
        cluster -> {
          SimNode leaving = cluster.holders(0).getFirst();
          SimNode spare = spare(cluster);
          spare.volume.capacity = 1;
          cluster.passSeconds(5);
          Operator.drain(cluster, leaving);
          cluster.passSeconds(10);
          assertThat(cluster.status().warnings())
              .anyMatch(
                  each -> each.startsWith("The drain of " + leaving) && each.contains("room"));
          spare.volume.capacity = Long.MAX_VALUE;
          cluster.await("the drain", () -> !cluster.holders(0).contains(leaving));
          cluster.passSeconds(2);
          assertThat(cluster.status().warnings()).noneMatch(each -> each.contains("The drain"));
        });
  }

  @Test
  void aNodeThatIsAwayForNinetySecondsStartsNoMoveToANodeWithoutRoom() {
    playTwoThirdsFull(
        NO_SPARE,
        cluster -> {
          List<Placement> before = placements(cluster);
          SimNode away = cluster.holders(0).getFirst();
          away.kill();
          for (int second = 0; second < 90; second++) {
            cluster.passSeconds(1);
            assertThat(placements(cluster)).isEqualTo(before);
          }
          away.start();
          ingestAndAwaitTruncation(cluster);
          cluster.awaitHealthy();
          assertThat(placements(cluster)).isEqualTo(before);
        });
  }

  @Test
  void theLogDoesNotGrowForADeadNodeWhoseGroupHasNowhereToGo() {
    FormatLevel.learn(FormatLevel.THIRD);
    var truncated = new AtomicBoolean();
    playTwoThirdsFull(
        NO_SPARE,
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          dead.kill();
          long snapshot = cluster.onGateway(cluster.clients::ingest);
          cluster.passSeconds(90);
          truncated.set(cluster.progress().truncated() >= snapshot);
          dead.start();
        });
    assertThat(truncated.get()).isTrue();
  }

  /// Spools stand in for the third copy, and no batch is acknowledged on fewer.
  @Test
  void besideADeadNodeWithNoSuccessorAFullLogRefusesBatchesButNoQuery() {
    playTwoThirdsFull(
        NO_SPARE,
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          dead.kill();
          long snapshot = cluster.onGateway(cluster.clients::ingest);
          cluster.passSeconds(90);

          cluster.voters().forEach(logNode -> logNode.volume.full = true);
          assertThatThrownBy(() -> cluster.onGateway(cluster.clients::ingest))
              .isInstanceOfSatisfying(
                  Refusal.class, refusal -> assertThat(refusal.reason().status()).isEqualTo(429));
          cluster.query(cluster.holders(0).getLast(), 0, snapshot);
          cluster.voters().forEach(logNode -> logNode.volume.full = false);
          dead.start();
        });
  }

  /// The log or its spools have all that the dead node's replica lacks.
  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.OLDEST, FormatLevel.NEWEST})
  void aGroupWithNowhereToGoSurvivesTheLossOfBothRunningReplicas(int level) {
    FormatLevel.learn(level);
    playTwoThirdsFull(
        NO_SPARE,
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          holders.getFirst().kill();
          cluster.onGateway(cluster.clients::ingest);
          cluster.passSeconds(90);
          holders.subList(1, 3).forEach(node -> node.replaceDisk(new Volume()));
          holders.forEach(SimNode::start);
        });
  }

  @Test
  void aMoveIsCancelledWhenItsTargetRunsOutOfRoom() {
    playTwoThirdsFull(
        ONE_SPARE,
        cluster -> {
          SimNode target = spare(cluster);
          cluster.holders(0).getFirst().kill();
          cluster.network.slowness.put("shard.acquire", Duration.ofSeconds(1));
          cluster.await("a move", () -> placements(cluster).getFirst().incoming() != null);
          target.volume.capacity = 10;
          cluster.passSeconds(5);
          assertThat(placements(cluster).getFirst().incoming()).isNull();
          cluster.holders(0).getFirst().start();
          ingestAndAwaitTruncation(cluster);
        });
  }

  @Test
  void aMoveIsCancelledWhenTheNodeThatItReplacesIsBack() {
    playTwoThirdsFull(
        ONE_SPARE,
        cluster -> {
          List<Placement> before = placements(cluster);
          SimNode away = cluster.holders(0).getFirst();
          away.kill();
          cluster.network.slowness.put("shard.read", Duration.ofHours(1));
          cluster.await("a move", () -> placements(cluster).getFirst().incoming() != null);
          away.start();
          ingestAndAwaitTruncation(cluster);
          assertThat(placements(cluster)).isEqualTo(before);
          cluster.network.slowness.clear();
        });
  }

  @Test
  void aDamagedReplicaMakesRoomForItsReplacement() {
    playTwoThirdsFull(
        Shape.TIGHT,
        cluster -> {
          SimNode damaged = cluster.holders(0).getFirst();
          damageReplica(damaged);
          cluster.await(
              "the repair",
              () ->
                  damaged.volume.files(SimNode.DATA).values().stream().noneMatch(f -> f.corrupted));
          cluster.awaitHealthy();
          ingestAndAwaitTruncation(cluster);
        });
  }

  @Test
  void aDamagedReplicaIsKeptUntilTwoOthersAreVerified() {
    playTwoThirdsFull(
        Shape.TIGHT,
        cluster -> {
          SimNode damaged = cluster.holders(0).getFirst();
          SimNode away = cluster.holders(0).getLast();
          away.kill();
          damageReplica(damaged);
          cluster.passSeconds(60);
          assertThat(damaged.volume.files(SimNode.SHARDS).values()).anyMatch(f -> f.corrupted);
          away.start();
          cluster.awaitHealthy();
        });
  }

  @Test
  void twoDamagedReplicasMakeRoomOneAfterTheOther() {
    playTwoThirdsFull(
        Shape.TIGHT,
        cluster -> {
          List<SimNode> damaged = cluster.holders(0).subList(0, 2);
          damaged.forEach(SimNode::kill);
          damaged.forEach(DiskSpaceTest::damageReplica);
          damaged.forEach(SimNode::start);
          cluster.await(
              "the repairs",
              () ->
                  damaged.stream()
                      .flatMap(node -> node.volume.files(SimNode.SHARDS).values().stream())
                      .noneMatch(file -> file.corrupted));
          cluster.awaitHealthy();
          ingestAndAwaitTruncation(cluster);
        });
  }

  @Test
  void aGroupLeavesANodeWhoseNewDiskIsTooSmall() {
    playTwoThirdsFull(
        ONE_SPARE,
        cluster -> {
          SimNode small = cluster.holders(0).getFirst();
          small.replaceDisk(new Volume());
          small.volume.capacity = 10;
          small.start();
          cluster.await("a move", () -> !cluster.holders(0).contains(small));
          ingestAndAwaitTruncation(cluster);
        });
  }
}
