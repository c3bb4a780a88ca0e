package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.manifest.BlockPage;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Progress;
import reach.sim.Cluster.Shape;

/// Faults whose timing chance would seldom find. The invariants watch throughout, and each script
/// ends by demanding full recovery.
class ScenarioTest {
  private static final Duration INSTANT = Duration.ofMillis(1);

  static void play(Shape shape, Consumer<Cluster> script) {
    play(shape, PlantedBug.NONE, script);
  }

  private static void play(Shape shape, PlantedBug bug, Consumer<Cluster> script) {
    Cluster.simulate(
        Long.getLong("sim.first", 1),
        shape,
        bug,
        cluster -> {
          cluster.awaitHealthy();
          cluster.awaitTruncation();
          script.accept(cluster);
          cluster.demandProgress();
        });
  }

  private static void wipe(SimNode node) {
    node.replaceDisk(new Volume());
    node.start();
  }

  static List<Path> files(SimNode node, Path folder) {
    return List.copyOf(node.volume.files(folder).keySet());
  }

  private static void delayedTruncation(Cluster cluster) {
    cluster.raft.holding = command -> command instanceof Command.Truncate;
    cluster.await("a truncation", () -> cluster.raft.heldCommands() > 0);
    long truncated = cluster.progress().truncated();
    SimNode wiped = cluster.holders(0).getFirst();
    wipe(wiped);
    cluster.await("the restart", INSTANT, () -> !wiped.harmUnannounced);
    cluster.raft.release();
    assertThat(cluster.progress().truncated()).isEqualTo(truncated);
    cluster.raft.holding = _ -> false;
  }

  @Test
  void truncationDoesNotTrustAWipedDisk() {
    play(Shape.TIGHT, ScenarioTest::delayedTruncation);
    assertThatThrownBy(
            () ->
                play(
                    Shape.TIGHT,
                    PlantedBug.TRUNCATION_IGNORES_BOOTS,
                    ScenarioTest::delayedTruncation))
        .hasMessageContaining("TruncationLeavesThreeCopies");
  }

  /// The other log nodes cannot look the block up until the election is over.
  @Test
  void aPausedLeaderThatIsAlsoALogNodeKeepsNoReplicaWaiting() {
    play(
        new Shape(7, 3, 4, 3, 4, 2, 7),
        cluster -> {
          cluster.clients.busy = false;
          SimNode gateway = cluster.node("n3");
          for (int trial = 0; trial < 12; trial++) {
            cluster.passSeconds(12);
            long snapshot = cluster.on(gateway, cluster.clients::ingest);
            cluster.raft.leader().process.freeze(Duration.ofSeconds(8));
            cluster.raft.putOffElections(Duration.ofMillis(800));
            long start = cluster.world.nanos();
            for (int group = 0; group < cluster.groups(); group++) {
              awaitAnswer(cluster, gateway, group, snapshot);
            }
            assertThat(Duration.ofNanos(cluster.world.nanos() - start))
                .isLessThan(Duration.ofSeconds(2));
          }
          cluster.clients.busy = true;
        });
  }

  private static void awaitAnswer(Cluster cluster, SimNode gateway, int group, long snapshot) {
    Member replica = cluster.holders(group).getFirst().member;
    Duration patience = Duration.ofSeconds(8);
    cluster.await(
        "an answer",
        Duration.ofMillis(20),
        () ->
            !cluster
                .on(
                    gateway,
                    node -> cluster.clients.query(node, replica, group, snapshot, patience))
                .isEmpty());
  }

  @Test
  void logNodesThatAreAllSlowGetNoExtraWorkAndAPausedOneIsStillPassedOver() {
    play(
        new Shape(12, 3, 9, 3, 1, 1, 12),
        cluster -> {
          cluster.clients.busy = false;
          SimNode gateway = cluster.nodes.getFirst();
          List<String> methods = List.of("log.put", "log.follow");
          methods.forEach(method -> cluster.network.slowness.put(method, Duration.ofMillis(700)));
          cluster.passSeconds(6);
          int idleHedges = cluster.network.overlappingCalls("log.follow");
          cluster.passSeconds(20);
          assertThat(cluster.network.overlappingCalls("log.follow")).isEqualTo(idleHedges);

          Runnable round =
              () -> {
                awaitAnswer(cluster, gateway, 0, cluster.on(gateway, cluster.clients::ingest));
                cluster.passSeconds(2);
              };
          IntStream.range(0, 5).forEach(_ -> round.run());
          int puts = cluster.network.calls("log.put");
          int follows = cluster.network.calls("log.follow");
          int hedges = cluster.network.overlappingCalls("log.follow");
          IntStream.range(0, 10).forEach(_ -> round.run());
          assertThat(cluster.network.calls("log.put") - puts).isEqualTo(10 * 3);
          assertThat(cluster.network.overlappingCalls("log.follow")).isEqualTo(hedges);
          // In each round, one poll brings a replica the block and at most one ends idle.
          assertThat(cluster.network.calls("log.follow") - follows).isLessThanOrEqualTo(10 * 3 * 2);

          cluster.nodes.stream()
              .filter(node -> !node.equals(gateway) && !node.equals(cluster.raft.leader()))
              .filter(node -> !files(node, SimNode.LOG).isEmpty())
              .findFirst()
              .orElseThrow()
              .process
              .freeze(Duration.ofSeconds(8));
          long start = cluster.world.nanos();
          cluster.on(gateway, cluster.clients::ingest);
          assertThat(Duration.ofNanos(cluster.world.nanos() - start))
              .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
          cluster.network.slowness.clear();
          cluster.clients.busy = true;
        });
  }

  @Test
  void aGroupWhoseMergesFailHoldsUpNoOther() {
    play(
        new Shape(6, 3, 3, 3, 1, 2, 3),
        cluster -> {
          SimNode node = cluster.holders(0).getFirst();
          Path failing = SimNode.SHARDS.resolve("0-1");
          node.unmergeable.add(failing);
          cluster.await("a pile of files", () -> files(node, failing).size() > 15);
          assertThat(files(node, SimNode.SHARDS.resolve("1-1"))).hasSizeBetween(1, 6);
          node.unmergeable.clear();
          cluster.await("a merge", () -> files(node, failing).size() <= 6);
        });
  }

  @Test
  void readersThatKeepFailingShareTheirLookUps() {
    int logs = 9;
    int seconds = 3;
    play(
        new Shape(9, 3, logs, 5, 2, 27, 9),
        cluster -> {
          var honest = cluster.network.forgery;
          cluster.network.forgery =
              (method, request) -> {
                if (method.equals("log.read")) {
                  throw new Refusal(Reason.UNAVAILABLE, "too busy");
                }
                return honest.apply(method, request);
              };
          cluster.passSeconds(3);
          cluster.clients.busy = false;
          cluster.passSeconds(2);
          int reads = cluster.network.calls("log.follow");
          int lookUps = cluster.network.calls(BlockPage.METHOD);
          cluster.passSeconds(seconds);
          assertThat(cluster.network.calls("log.follow") - reads).isGreaterThan(500);
          assertThat(cluster.network.calls(BlockPage.METHOD) - lookUps)
              .isLessThan(4 * logs * seconds);
          cluster.network.forgery = honest;
          cluster.clients.busy = true;
        });
  }

  @Test
  void anOrphanIsCollectedAndItsLateCommitBarred() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode log = cluster.nodes.getFirst();
          cluster.raft.holding = command -> command instanceof Command.Commit;
          cluster.passSeconds(3);
          cluster.clients.busy = false;
          cluster.passSeconds(30);
          assertThat(files(log, SimNode.LOG)).isNotEmpty();
          cluster.await("collection", () -> files(log, SimNode.LOG).isEmpty());
          long snapshot = cluster.progress().snapshot();
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          assertThat(cluster.progress().snapshot()).isEqualTo(snapshot);
          cluster.clients.busy = true;
        });
  }

  @Test
  void aCopySurvivesLosingItsSourcesAndThenItsRecipient() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode recipient = cluster.holders(0).getFirst();
          Path incoming = SimNode.SHARDS.resolve("incoming");
          wipe(recipient);
          for (SimNode victim : cluster.holders(0).reversed()) {
            cluster.await("a part", INSTANT, () -> !files(recipient, incoming).isEmpty());
            victim.losePower();
            victim.start();
            if (!victim.equals(recipient)) {
              wipe(recipient);
            }
          }
        });
  }

  @Test
  void theStalestNodesMayRestartFirstAfterPowerLossEverywhere() {
    play(
        Shape.SMALL,
        cluster -> {
          cluster.nodes.getLast().process.freeze(Duration.ofSeconds(5));
          cluster.passSeconds(4);
          cluster.nodes.forEach(SimNode::losePower);
          for (SimNode node : cluster.nodes.reversed()) {
            node.start();
            cluster.passSeconds(3);
          }
        });
  }

  @Test
  void anyOneNodeDiesUnnoticedAndItsDataIsCopiedElsewhere() {
    for (int victim = 2; victim < Shape.SMALL.nodes(); victim++) {
      String name = "n" + victim;
      play(
          Shape.SMALL,
          cluster -> {
            cluster.clients.refused = 0;
            cluster.node(name).process.freeze(Duration.ofDays(1));
            cluster.passSeconds(Cluster.DEAD_SECONDS + 5);
            cluster.awaitTruncation();
            ClusterStatus status = cluster.status();
            assertThat(status.healthy()).isFalse();
            assertThat(status.missingGroupCopies() + status.missingBlockCopies()).isZero();
            assertThat(cluster.clients.refused).isZero();
            assertThat(cluster.clients.slowestNanos).isLessThan(3_000_000_000L);
            cluster.node(name).kill();
            cluster.node(name).start();
          });
    }
  }

  @Test
  void aPinnedLogOutlivesEachOfItsHolders() {
    play(
        new Shape(9, 3, 6, 3, 1, 1, 3),
        cluster -> {
          SimNode laggard = cluster.holders(0).getFirst();
          laggard.kill();
          cluster.passSeconds(5);
          for (SimNode holder : cluster.voters()) {
            holder.replaceDisk(new Volume());
            cluster.passSeconds(Cluster.DEAD_SECONDS + 8);
            if (holder.equals(cluster.nodes.getFirst())) {
              holder.start();
            }
            cluster.await("three copies", () -> cluster.status().missingBlockCopies() == 0);
            if (!holder.isAlive()) {
              holder.start();
            }
          }
          laggard.start();
        });
  }

  @Test
  void silentDamageToTwoCopiesOfEverythingIsRepaired() {
    play(
        Shape.TIGHT,
        cluster -> {
          for (SimNode node : cluster.named(List.of("n1", "n2", "n3", "n4"))) {
            files(node, SimNode.DATA).forEach(node::corrupt);
          }
          cluster.await(
              "the scrub",
              () ->
                  cluster.nodes.stream()
                      .flatMap(node -> node.volume.files(SimNode.DATA).values().stream())
                      .noneMatch(file -> file.corrupted));
        });
  }

  @Test
  void withEveryCopyDamagedQueriesAreRefusedAndNothingIsDeleted() {
    Cluster.simulate(
        1,
        Shape.TIGHT,
        PlantedBug.NONE,
        cluster -> {
          cluster.awaitTruncation();
          for (SimNode node : cluster.holders(0)) {
            node.kill();
            files(node, SimNode.SHARDS).forEach(node::corrupt);
            node.start();
          }
          cluster.passSeconds(40);
          assertThat(cluster.status().unavailableShards()).containsExactly("shards 0-9");
          for (SimNode node : cluster.holders(0)) {
            assertThat(files(node, SimNode.SHARDS)).isNotEmpty();
            assertThatThrownBy(() -> cluster.query(node, 0, cluster.progress().snapshot()))
                .hasMessageContaining("no whole replica of shards 0-9");
          }
        });
  }

  @Test
  void aFullDiskRefusesIngestWhileADeadReplicaPinsTheLog() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          dead.kill();
          cluster.passSeconds(2 * Cluster.DEAD_SECONDS);
          long kept = cluster.onGateway(cluster.clients::ingest);
          cluster.node("n1").volume.full = true;
          assertThatThrownBy(() -> cluster.onGateway(cluster.clients::ingest))
              .isInstanceOfSatisfying(
                  Refusal.class, refusal -> assertThat(refusal.reason().status()).isEqualTo(429));
          assertThat(cluster.progress().truncated()).isLessThan(kept);
          cluster.node("n1").volume.full = false;
          dead.start();
        });
  }

  @Test
  void replicasOutliveAPassingFaultOnAllTheirDisks() {
    play(
        Shape.TIGHT,
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(1);
          List<SimNode> holders = cluster.holders(0);
          holders.forEach(node -> node.volume.failing = true);
          cluster.passSeconds(30);
          holders.forEach(node -> cluster.query(node, 0, cluster.progress().snapshot()));
          holders.forEach(SimNode::kill);
          holders.forEach(SimNode::start);
          cluster.passSeconds(3);
          holders.forEach(node -> node.volume.failing = false);
        });
  }

  @Test
  void groupsLeaveAFailingDisk() {
    play(
        Shape.SMALL,
        cluster -> {
          SimNode failing = cluster.holders(0).getLast();
          failing.volume.failing = true;
          cluster.await("a move", () -> !cluster.holders(0).contains(failing));
          cluster.awaitTruncation();
          failing.volume.failing = false;
        });
  }

  @Test
  void losingAWholeRackLosesNothing() {
    play(
        new Shape(12, 3, 9, 9, 1, 3, 3),
        cluster -> {
          var rack = cluster.nodes.stream().filter(n -> n.member.domain().equals("rack1")).toList();
          rack.forEach(node -> node.replaceDisk(new Volume()));
          cluster.passSeconds(Cluster.DEAD_SECONDS);
          cluster.awaitTruncation();
          rack.forEach(SimNode::start);
          cluster.awaitHealthy();
          for (int group = 0; group < cluster.groups(); group++) {
            assertThat(cluster.holders(group).stream().map(node -> node.member.domain()))
                .doesNotHaveDuplicates();
          }
        });
  }

  @Test
  void addedNodesTakeLoadAndADrainedNodeEndsEmpty() {
    play(
        new Shape(6, 3, 3, 3, 1, 4, 9),
        cluster -> {
          SimNode drained = cluster.nodes.getLast();
          assertThatThrownBy(() -> Operator.drain(cluster, drained))
              .hasMessageContaining("fewer than 3");
          IntStream.range(0, 2).forEach(_ -> cluster.addNode());
          cluster.passSeconds(1);
          Operator.drain(cluster, drained);
          cluster.awaitHealthy();
          assertThat(cluster.status().nodes().stream().skip(3).map(ClusterStatus.Node::groups))
              .containsExactly(3, 3, 0, 3, 3);
          cluster.await("deletion", () -> files(drained, SimNode.SHARDS).isEmpty());
          drained.kill();
        });
  }

  @Test
  void aNodeThatReturnsGetsItsGroupsBackInAFewWaves() {
    play(
        new Shape(7, 3, 3, 4, 1, 28, 7),
        cluster -> {
          SimNode away = cluster.nodes.getLast();
          away.kill();
          cluster.await("its replacement", () -> cluster.status().nodes().getLast().groups() == 0);
          cluster.awaitTruncation();
          List<Integer> waves = new ArrayList<>();
          cluster.watch(
              new Invariant() {
                @Override
                public void applied(Command command, Progress before, Progress after) {
                  if (command instanceof Command.Place place && after.epoch() > before.epoch()) {
                    var begun =
                        place.moves().stream().filter(m -> m.placement().incoming() != null);
                    waves.add((int) begun.count());
                  }
                }
              });
          away.start();
          cluster.awaitHealthy();
          assertThat(waves.stream().filter(moves -> moves > 0)).containsExactly(16, 5);
          assertThat(cluster.status().nodes().stream().skip(3).map(ClusterStatus.Node::groups))
              .containsOnly(21);
        });
  }

  @Test
  void healthIsNeverStaleAfterARestart() {
    play(
        Shape.SMALL,
        cluster -> {
          for (SimNode node : cluster.nodes.subList(2, cluster.nodes.size())) {
            node.replaceDisk(new Volume());
            assertThat(cluster.status().healthy()).isFalse();
            node.start();
            cluster.await("health", INSTANT, () -> cluster.status().healthy());
          }
        });
  }

  @Test
  void aReplicaThatMissedARolloutServesItsSnapshot() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode outdated = cluster.holders(0).getFirst();
          outdated.kill();
          var spec = Operator.rollOut(cluster, 7);
          outdated.start();
          cluster.awaitHealthy();
          assertThat(cluster.query(outdated, 0, spec.sinceSnapshot()))
              .isEqualTo(cluster.query(outdated, 0, spec.sinceSnapshot() - 1));
          var head = cluster.onGateway(cluster.clients::head);
          assertThat(head.specAt(spec.sinceSnapshot() - 1).number()).isEqualTo(1);
          assertThat(head.specAt(head.snapshot())).isEqualTo(spec);
        });
  }

  @Test
  void followingTheLogCostsTheCatalogNothingPerShardNode() {
    play(
        new Shape(66, 3, 6, 60, 1, 20, 3),
        cluster -> {
          IntSupplier calls =
              () ->
                  cluster.network.calls(BlockPage.METHOD)
                      + cluster.network.calls(BlockPage.POLL_METHOD);
          int pages = calls.getAsInt();
          long snapshot = cluster.progress().snapshot();
          cluster.passSeconds(10);
          long commits = cluster.progress().snapshot() - snapshot;
          assertThat(calls.getAsInt() - pages)
              .isPositive()
              .isLessThanOrEqualTo(6 * (int) (commits + 2));
        });
  }
}
