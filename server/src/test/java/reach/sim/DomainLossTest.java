package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Command;
import reach.sim.Cluster.Shape;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// Whole failure domains that are slow, full or lost. [Invariants.NoDomainHasEveryCopy] watches.
class DomainLossTest {
  /// Each rack has a voter, a gateway, and three nodes that keep blocks and replicas.
  private static final Shape SITES = new Shape(9, 3, 9, 9, 3, 3, 3);

  /// n0-n2 vote and take clients, n0-n8 keep blocks, and n9-n17 keep replicas, in three racks.
  private static final Shape APART = new Shape(18, 3, 9, 9, 1, 2, 3);

  /// The same with only three voters that also keep blocks. n3-n11 keep replicas.
  private static final Shape FEW_LOGS = new Shape(12, 3, 3, 9, 1, 2, 3);

  private static void runSeeds(int level, Consumer<Cluster> script) {
    runSeeds(level, 10, script);
  }

  private static void runSeeds(int level, long seeds, Consumer<Cluster> script) {
    FormatLevel.learn(level);
    SimulationTest.runSeeds(
        SITES,
        Long.getLong("sim.domain.seeds", seeds),
        cluster -> {
          cluster.raft.commit(new Command.Found("sites", SketchSpec.DEFAULT, level));
          script.accept(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.OLDEST, FormatLevel.NEWEST})
  void aDomainThatIsLostWhileItsWritesAreHedgedTakesNoBatchWithIt(int level) {
    runSeeds(level, this::loseASlowSite);
  }

  /// Only blocks are large enough to be held up by the site's uplink.
  private void loseASlowSite(Cluster cluster) {
    cluster.awaitHealthy();
    cluster.awaitTruncation();
    int rack = cluster.world.random.nextInt(3);
    List<SimNode> site = rack(cluster, rack, 0, 9);
    Duration delay = cluster.world.upToMillis(3_000);
    for (SimNode inside : site) {
      cluster.nodes.stream()
          .filter(node -> !site.contains(node))
          .forEach(
              outside ->
                  cluster.network.lateCalls.put(
                      List.of("" + inside, "" + outside, "log.put"), delay));
    }
    cluster.pass(cluster.world.upToMillis(5_000));
    cluster.await("a batch", () -> cluster.on(site.getFirst(), cluster.clients::ingest) > 0);
    site.forEach(node -> node.replaceDisk(new Volume()));
    cluster.network.lateCalls.clear();

    cluster.await(
        "a batch without that site", () -> cluster.onGateway(cluster.clients::ingest) > 0);
    cluster.awaitTruncation();
    site.forEach(SimNode::start);
    cluster.demandProgress();
  }

  @Test
  void randomFaultsBreakNoPromiseWhereNodesShareDomains() {
    runSeeds(FormatLevel.NEWEST, Nemesis::run);
  }

  @Test
  void lostDomainsAndSpoolsOnThinLinksBreakNoErasureSweepRevertOrOpenLoad() {
    runSeeds(
        FormatLevel.NEWEST,
        1,
        cluster -> {
          cluster.network.bytesBetweenDomains = 200_000;
          var corrections = new Corrections(cluster).withRevertsAndExpiry();
          loseASlowSite(cluster);
          Nemesis.runWithSpools(cluster);
          long erasure = corrections.newestErasure;
          int turns = corrections.turns;
          cluster.await("the purge", () -> corrections.purgedThrough >= erasure);
          cluster.await("a revert and a sweep", () -> corrections.turns > turns);
        });
  }

  @Test
  void onePausedLogNodeCostsLittleWhileADomainIsLost() {
    play(
        APART,
        cluster -> {
          rack(cluster, 2, 0, 18).forEach(SimNode::kill);
          cluster.passSeconds(2 * Cluster.DEAD_SECONDS);
          cluster.clients.busy = false;
          for (SimNode paused : rack(cluster, 1, 3, 9)) {
            paused.process.freeze(Duration.ofSeconds(4));
            long start = cluster.world.nanos();
            cluster.onGateway(cluster.clients::ingest);
            assertThat(Duration.ofNanos(cluster.world.nanos() - start))
                .isLessThan(Duration.ofSeconds(3));
            cluster.passSeconds(5);
          }
          cluster.clients.busy = true;
          rack(cluster, 2, 0, 18).forEach(SimNode::start);
        });
  }

  @Test
  @ExpectedToFail(
      value = "every group lacks a replica, so the log keeps every slice",
      withExceptions = MultipleFailuresError.class)
  void ingestGoesOnForAsLongAsOneOfThreeDomainsIsAway() {
    FormatLevel.learn(FormatLevel.NEWEST);
    var refused = new AtomicInteger();
    play(
        new Shape(12, 3, 9, 3, 1, 1, 3),
        cluster -> {
          rack(cluster, 2, 0, 12).forEach(SimNode::kill);
          cluster.passSeconds(2 * Cluster.DEAD_SECONDS);
          List<SimNode> logs = cluster.nodes.subList(0, 9);
          logs.forEach(log -> log.volume.capacity = 2 * log.volume.usedBytes());
          int before = cluster.clients.refused;
          cluster.passSeconds(90);
          refused.set(cluster.clients.refused - before);
          logs.forEach(log -> log.volume.capacity = Long.MAX_VALUE);
          rack(cluster, 2, 0, 12).forEach(SimNode::start);
        });
    assertSoftly(promise -> promise.assertThat(refused).hasValue(0));
  }

  @Test
  void batchesAreRefusedWhileOnlyOneDomainHasRoomForThem() {
    play(
        APART,
        cluster -> {
          List<SimNode> full = outsideRack0(cluster, 0, 9);
          full.forEach(node -> node.volume.full = true);
          // Blocks that were stored by then are still committed.
          cluster.passSeconds(1);
          assertThatThrownBy(() -> cluster.onGateway(cluster.clients::ingest))
              .isInstanceOfSatisfying(
                  Refusal.class,
                  refusal ->
                      assertThat(refusal.reason()).isIn(Reason.OVERLOADED, Reason.UNAVAILABLE));
          long refusedAt = cluster.progress().snapshot();
          cluster.passSeconds(Cluster.DEAD_SECONDS);
          assertThat(cluster.progress().snapshot()).isEqualTo(refusedAt);

          full.getLast().volume.full = false;
          cluster.await("a batch", () -> cluster.onGateway(cluster.clients::ingest) > 0);
          full.forEach(node -> node.volume.full = false);
        });
  }

  /// The only voter is in the rack that stays.
  @Test
  void ingestResumesOnceOneOfTwoLostDomainsIsDrained() {
    play(
        new Shape(18, 1, 9, 9, 1, 2, 3),
        cluster -> {
          List<SimNode> lost = outsideRack0(cluster, 0, 9);
          lost.forEach(SimNode::kill);
          cluster.passSeconds(5);
          assertThatThrownBy(() -> cluster.onGateway(cluster.clients::ingest))
              .isInstanceOf(Refusal.class);
          assertThat(cluster.nodes.getFirst().manifest.lacksLogNodes()).isTrue();

          rack(cluster, 1, 0, 9).forEach(node -> Operator.drain(cluster, node));
          cluster.await("a batch", () -> cluster.onGateway(cluster.clients::ingest) > 0);
          lost.forEach(SimNode::start);
        });
  }

  @Test
  void theLastLiveLogNodeOfASecondDomainIsNotDrained() {
    play(
        new Shape(18, 1, 9, 9, 1, 2, 3),
        cluster -> {
          List<SimNode> others = outsideRack0(cluster, 0, 9);
          List<SimNode> down = others.subList(1, others.size());
          down.forEach(SimNode::kill);
          cluster.passSeconds(3);
          assertThatThrownBy(() -> Operator.drain(cluster, others.getFirst()))
              .hasMessageContaining("fewer than 3 live log nodes in 2 failure domains");

          down.forEach(SimNode::start);
          cluster.awaitHealthy();
          Operator.drain(cluster, others.getFirst());
        });
  }

  @Test
  void aClusterInTwoDomainsGoesOnInOne() {
    play(
        new Shape(8, 1, 8, 8, 1, 2, 2),
        cluster -> {
          List<SimNode> lost = rack(cluster, 1, 0, 8);
          lost.forEach(SimNode::kill);
          cluster.await("a batch", () -> cluster.onGateway(cluster.clients::ingest) > 0);
          cluster.awaitTruncation();
          lost.forEach(SimNode::start);
        });
  }

  @Test
  void theLogIsKeptForReplicasInOtherDomainsWhichThenOutlastTheOneThatWentOn() {
    play(
        FEW_LOGS,
        cluster -> {
          List<SimNode> away = awayForLong(cluster);
          List<SimNode> stayed = rack(cluster, 0, 3, 12);
          stayed.forEach(node -> node.replaceDisk(new Volume()));
          away.forEach(SimNode::start);
          cluster.awaitTruncation();
          stayed.forEach(SimNode::start);
        });
  }

  @Test
  void theLogIsTruncatedAgainOnceTheShardNodesOfOtherDomainsAreDrained() {
    play(
        FEW_LOGS,
        cluster -> {
          awayForLong(cluster).forEach(node -> Operator.drain(cluster, node));
          cluster.awaitTruncation();
        });
  }

  @Test
  void theLogIsTruncatedAgainOnceAnyShardNodeOfAnotherDomainIsBack() {
    play(
        FEW_LOGS,
        cluster -> {
          List<SimNode> away = awayForLong(cluster);
          away.getLast().replaceDisk(new Volume());
          away.getLast().start();
          cluster.awaitTruncation();
          away.stream().filter(node -> !node.isAlive()).forEach(SimNode::start);
        });
  }

  /// Stops the shard nodes of two racks until their groups have moved as far as they may.
  private static List<SimNode> awayForLong(Cluster cluster) {
    List<SimNode> away = outsideRack0(cluster, 3, 12);
    away.forEach(SimNode::kill);
    long newest = cluster.progress().snapshot();
    cluster.passSeconds(4 * Cluster.DEAD_SECONDS);
    assertThat(cluster.progress().snapshot()).isGreaterThan(newest);
    assertThat(cluster.progress().truncated()).isLessThanOrEqualTo(newest);
    assertThat(cluster.holders(0)).filteredOn(SimNode::isAlive).hasSize(2);
    assertThat(cluster.status().warnings())
        .anyMatch(warning -> warning.contains("other copies share a failure domain"));
    return away;
  }

  @Test
  void aDrainedLogNodeKeepsItsBlocksUntilASecondDomainHasThem() {
    play(
        new Shape(15, 1, 12, 3, 1, 1, 3),
        cluster -> {
          SimNode laggard = cluster.holders(0).getFirst();
          laggard.kill();
          SimNode leaving = cluster.node("n1");
          List<SimNode> full = outsideRack0(cluster, 2, 12);
          full.forEach(node -> node.volume.full = true);
          cluster.passSeconds(10);
          cluster.raft.holding = command -> command instanceof Command.AddHolders;
          giveEveryBlockTo(cluster, rack(cluster, 0, 0, 12));
          Operator.drain(cluster, leaving);
          cluster.passSeconds(4 * Cluster.DEAD_SECONDS);
          assertThat(cluster.status().nodes().get(1).drained()).isFalse();

          cluster.raft.holding = _ -> false;
          full.forEach(node -> node.volume.full = false);
          cluster.await("the drain", () -> cluster.status().nodes().get(1).drained());
          laggard.start();
        });
  }

  private static void giveEveryBlockTo(Cluster cluster, List<SimNode> nodes) {
    cluster.clients.busy = false;
    cluster.passSeconds(6);
    var log = cluster.raft.truth.state().log();
    for (SimNode node : nodes) {
      cluster.raft.commit(
          new Command.AddHolders(
              IntStream.range(0, log.blocks().size())
                  .mapToObj(i -> new Command.NewHolder(log.snapshotAt(i), "" + node))
                  .toList()));
    }
  }

  /// Those of the nodes `from` to before `to` that are in a rack.
  private static List<SimNode> rack(Cluster cluster, int rack, int from, int to) {
    return cluster.nodes.subList(from, to).stream()
        .filter(node -> node.member.domain().equals("rack" + rack))
        .toList();
  }

  private static List<SimNode> outsideRack0(Cluster cluster, int from, int to) {
    return cluster.nodes.subList(from, to).stream()
        .filter(node -> !node.member.domain().equals("rack0"))
        .toList();
  }
}
