package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.manifest.Block;
import reach.manifest.Command;
import reach.manifest.Spool;
import reach.manifest.Token;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

/// A replica stays away, and its group cannot move. The options of [SimulationTest] apply, and
/// `-Dsim.spool.seeds=300` runs more seeds.
class SpoolTest {
  /// n0-n2 vote, n0-n4 keep blocks, and n5-n10 keep two groups, in three racks.
  private static final Shape APART = new Shape(11, 3, 5, 6, 1, 2, 3);

  /// Most nodes keep both blocks and replicas.
  private static final Shape MIXED = new Shape(8, 3, 7, 6, 2, 4, 4);

  @BeforeEach
  void allowSpools() {
    FormatLevel.learn(FormatLevel.THIRD);
  }

  /// Runs a script once there are spools for a dead holder of group 0.
  private static void play(BiConsumer<Cluster, SimNode> script) {
    ScenarioTest.play(
        APART,
        cluster -> {
          SimNode dead = killWithNoSuccessor(cluster);
          cluster.await("spools", () -> spools(cluster).size() >= 2);
          script.accept(cluster, dead);
          cluster.nodes.stream().filter(node -> !node.isAlive()).forEach(SimNode::start);
          cluster.awaitHealthy();
        });
  }

  /// The other group's nodes are left with room for no copy, and yet are not full.
  private static SimNode killWithNoSuccessor(Cluster cluster) {
    cluster.holders(1).forEach(node -> node.volume.fixedSpareBytes = 1L);
    SimNode dead = cluster.holders(0).getFirst();
    dead.kill();
    return dead;
  }

  private static List<Spool> spools(Cluster cluster) {
    return cluster.raft.truth.state().spools().all();
  }

  private static Path fileOf(Block block) {
    return SimNode.LOG.resolve(block.id().toString());
  }

  private static int copiesMade(Cluster cluster) {
    return cluster.nodes.stream().mapToInt(node -> node.offers).sum();
  }

  @Test
  void theLogStaysLevelAndTheReplicaCatchesUpFromItsOwnDisk() {
    play(
        (cluster, dead) -> {
          int refused = cluster.clients.refused;
          for (int turn = 0; turn < 60; turn++) {
            cluster.passSeconds(5);
            Block oldest = cluster.raft.truth.state().log().blocks().getFirst();
            assertThat(cluster.progress().timeMillis() - oldest.id().bornMillis())
                .isLessThan(25_000);
          }
          assertThat(cluster.clients.refused).isEqualTo(refused);
          assertThat(cluster.raft.truth.state().spools().floors()).containsOnlyKeys(0);
          assertThat(cluster.status().warnings()).anyMatch(each -> each.startsWith("Spools keep"));
          List<Path> files = spools(cluster).stream().map(each -> fileOf(each.block())).toList();

          dead.start();
          cluster.awaitHealthy();
          assertThat(cluster.holders(0)).contains(dead);
          assertThat(copiesMade(cluster)).isZero();
          cluster.await(
              "the deletion of the spools",
              () ->
                  cluster.nodes.stream()
                      .allMatch(node -> files.stream().allMatch(f -> node.volume.find(f) == null)));
        });
  }

  @Test
  @ExpectedToFail(
      value = "spools stand in for the third copy, and grow until the log nodes are full",
      withExceptions = MultipleFailuresError.class)
  void ingestGoesOnForAsLongAsADeadNodeHasNoSuccessor() {
    var refused = new AtomicInteger();
    play(
        (cluster, _) -> {
          logVolumes(cluster).forEach(log -> log.capacity = 2 * log.usedBytes());
          int before = cluster.clients.refused;
          cluster.passSeconds(300);
          refused.set(cluster.clients.refused - before);
          enlargeTheLog(cluster);
        });
    assertSoftly(promise -> promise.assertThat(refused).hasValue(0));
  }

  @Test
  @ExpectedToFail(
      value = "a spool is written before its blocks are dropped, and does not fit the reserve",
      withExceptions = MultipleFailuresError.class)
  void aFullLogWithASmallReserveIsFreedOnceOnlyOneGroupLacksAReplica() {
    var saved = new AtomicLong();
    play(
        (cluster, _) -> {
          long full = fillTheLogAndBringOneGroupBack(cluster, /* reservePercent= */ 1);
          cluster.passSeconds(120);
          saved.set(cluster.progress().snapshot() - full);
          enlargeTheLog(cluster);
        });
    assertSoftly(promise -> promise.assertThat(saved).hasValueGreaterThan(20));
  }

  /// Returns the snapshot at which batches were refused.
  private static long fillTheLogAndBringOneGroupBack(Cluster cluster, int reservePercent) {
    SimNode other = cluster.holders(1).getFirst();
    other.kill();
    cluster.passSeconds(120);
    for (Volume log : logVolumes(cluster)) {
      log.capacity = log.usedBytes();
      log.flushableReserve = log.capacity * reservePercent / 100;
    }
    int refused = cluster.clients.refused;
    cluster.await("a refusal", () -> cluster.clients.refused > refused);
    long full = cluster.progress().snapshot();
    other.start();
    return full;
  }

  private static void enlargeTheLog(Cluster cluster) {
    for (Volume log : logVolumes(cluster)) {
      log.capacity = Long.MAX_VALUE;
      log.flushableReserve = 0;
    }
  }

  private static List<Volume> logVolumes(Cluster cluster) {
    return cluster.nodes.subList(0, 5).stream().map(log -> log.volume).toList();
  }

  @Test
  void aLogThatFilledWhileEveryGroupLackedAReplicaIsFreedOnceOnlyOneDoes() {
    play(
        (cluster, _) -> {
          long full = fillTheLogAndBringOneGroupBack(cluster, /* reservePercent= */ 400);
          cluster.await("room for batches", () -> cluster.progress().snapshot() > full + 20);
          enlargeTheLog(cluster);
        });
  }

  @Test
  void theGroupSurvivesTheLossOfItsOtherReplicasAndOfTwoCopiesOfASpool() {
    play(
        (cluster, _) -> {
          var holders = cluster.named(spools(cluster).getFirst().block().holders());
          holders.subList(0, 2).forEach(node -> node.replaceDisk(new Volume()));
          cluster.holders(0).subList(1, 3).forEach(node -> node.replaceDisk(new Volume()));
        });
  }

  @Test
  void aReplicaCopiesAPeerIfEveryCopyOfItsSpoolIsDamaged() {
    play(
        (cluster, dead) -> {
          Block block = spools(cluster).getFirst().block();
          cluster.named(block.holders()).forEach(node -> node.flipBit(fileOf(block)));
          dead.start();
          cluster.awaitHealthy();
          assertThat(copiesMade(cluster)).isPositive();
        });
  }

  @Test
  void spoolsAreCopiedAwayFromADeadLogNodeAndFromADrainingOne() {
    play(
        (cluster, _) -> {
          SimNode dead = cluster.node("n3");
          SimNode draining = cluster.node("n4");
          cluster.await(
              "a spool on each", () -> hasSpool(cluster, dead) && hasSpool(cluster, draining));
          Operator.drain(cluster, draining);
          dead.kill();
          cluster.await("the drain", () -> cluster.status().nodes().get(4).drained());
          for (Spool spool : spools(cluster)) {
            assertThat(cluster.voters())
                .allMatch(node -> node.volume.isDurable(fileOf(spool.block())));
          }
        });
  }

  private static boolean hasSpool(Cluster cluster, SimNode node) {
    return spools(cluster).stream().anyMatch(each -> each.block().holders().contains("" + node));
  }

  @Test
  void anOldReplicaOfAGroupThatTheSpoolsLackCopiesAPeer() {
    play(
        (cluster, _) -> {
          SimNode other = cluster.holders(1).getFirst();
          Volume old = other.volume.durablePart();
          long then = cluster.progress().snapshot();
          cluster.await("more spools", () -> cluster.progress().truncated() > then);
          other.volume.fixedSpareBytes = null;
          other.replaceDisk(old);
          other.start();
          cluster.await("its copy", () -> other.durableSnapshot(1) > then);
        });
  }

  @Test
  void aSpoolIsRefusedIfAReplicaOfAnotherGroupWasWipedMeanwhile() {
    play(
        (cluster, _) -> {
          cluster.raft.holding = Command.CommitSpool.class::isInstance;
          cluster.await("a held spool", () -> cluster.raft.heldCommands() > 0);
          SimNode other = cluster.holders(1).getFirst();
          other.volume.fixedSpareBytes = null;
          long boot = cluster.raft.truth.state().boots().get("" + other);
          other.replaceDisk(new Volume());
          other.start();
          cluster.await(
              "its boot", () -> cluster.raft.truth.state().boots().get("" + other) > boot);
          long truncated = cluster.progress().truncated();
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          assertThat(cluster.progress().truncated()).isEqualTo(truncated);
        });
  }

  @Test
  void spoolsAreWrittenWhileBlocksKeepGettingFurtherHolders() {
    play(
        (cluster, _) -> {
          int before = spools(cluster).size();
          cluster.network.slowness.put("log.spool", Duration.ofSeconds(1));
          for (int turn = 0; turn < 100; turn++) {
            cluster.raft.commit(new Command.AddHolders(List.of()));
            cluster.pass(Duration.ofMillis(400));
          }
          assertThat(spools(cluster)).hasSizeGreaterThan(before + 1);
        });
  }

  @Test
  void spoolsAreWrittenWhileTokensComeAndGo() {
    play(
        (cluster, _) -> {
          int before = spools(cluster).size();
          cluster.network.slowness.put("log.spool", Duration.ofSeconds(1));
          var token = new Token("brief", Token.Role.PLANNER, "");
          for (int turn = 0; turn < 50; turn++) {
            long version = cluster.raft.truth.layout().view().version();
            cluster.raft.commit(new Command.AddToken(version, token));
            cluster.pass(Duration.ofMillis(400));
            cluster.raft.commit(new Command.RevokeToken(token));
            cluster.pass(Duration.ofMillis(400));
            assertThat(cluster.raft.truth.layout().view().version()).isEqualTo(version + 2);
          }
          assertThat(spools(cluster)).hasSizeGreaterThan(before + 1);
        });
  }

  @Test
  void aSpoolIsRefusedIfANodeWasDrainedAmongChangesOfTokens() {
    play(
        (cluster, _) -> {
          cluster.raft.holding = Command.CommitSpool.class::isInstance;
          cluster.await("a held spool", () -> cluster.raft.heldCommands() > 0);
          var token = new Token("brief", Token.Role.PLANNER, "");
          long version = cluster.raft.truth.layout().view().version();
          cluster.raft.commit(new Command.AddToken(version, token));
          Operator.drain(cluster, cluster.node("n4"));
          cluster.raft.commit(new Command.RevokeToken(token));
          long truncated = cluster.progress().truncated();
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          assertThat(cluster.progress().truncated()).isEqualTo(truncated);
        });
  }

  @Test
  void aReplicaThatNeverRanIsBuiltFromSpoolsAlone() {
    Cluster.simulate(
        1,
        APART,
        PlantedBug.NONE,
        cluster -> {
          cluster.raft.commit(new Command.Found("new"));
          killWithNoSuccessor(cluster);
          cluster.await("spools", () -> spools(cluster).size() >= 2);
          cluster.holders(0).forEach(node -> node.replaceDisk(new Volume()));
          cluster.holders(0).forEach(SimNode::start);
          cluster.demandProgress();
        });
  }

  /// [Corrections] looks for spools of erased pairs, committed or not.
  @Test
  void anErasureIsPurgedOnlyOnceNoSpoolOfItIsLeft() {
    play(
        (cluster, dead) -> {
          var corrections = new Corrections(cluster);
          cluster.await("an erasure", () -> corrections.newestErasure > 0);
          long erasure = corrections.newestErasure;
          cluster.raft.holding = Command.CommitSpool.class::isInstance;
          cluster.passSeconds(100);
          dead.start();
          cluster.await("the purge", () -> corrections.purgedThrough >= erasure);
          cluster.raft.holding = _ -> false;
        });
  }

  @Test
  void randomFaultsBreakNoPromiseAmongSpoolsErasuresAndLoads() {
    runSeeds(
        cluster -> {
          var corrections = new Corrections(cluster);
          Nemesis.runWithSpools(cluster);
          long erasure = corrections.newestErasure;
          cluster.await("the purge", () -> corrections.purgedThrough >= erasure);
        });
  }

  @Test
  void randomFaultsBreakNoPromiseWhenSpoolsMeetErasAndSkips() {
    runSeeds(cluster -> Nemesis.withSkips(cluster, Nemesis::runWithSpools));
  }

  private static void runSeeds(Consumer<Cluster> script) {
    SimulationTest.runSeeds(MIXED, Long.getLong("sim.spool.seeds", 3), script);
  }
}
