package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.api.HistoryPage;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.runtime.Versioned;
import reach.shard.ExportServer;
import reach.sim.Cluster.Shape;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// The number of groups changes under a [PairWorkload]. The options of [SimulationTest] apply, and
/// `-Dsim.regrouping.seeds=300` runs more seeds.
class RegroupingTest {
  /// n0-n2 vote, n0-n4 keep blocks, and n2-n7 keep two groups, in four racks.
  static final Shape TWO_GROUPS = new Shape(8, 3, 5, 6, 2, 2, 4);

  private static final Shape FOUR_GROUPS = new Shape(8, 3, 7, 6, 2, 4, 4);

  @BeforeEach
  void allowRegrouping() {
    FormatLevel.learn(FormatLevel.THIRD);
  }

  static void play(Shape shape, BiConsumer<Cluster, PairWorkload> script) {
    Cluster.simulate(
        Long.getLong("sim.first", 1), shape, PlantedBug.NONE, cluster -> play(cluster, script));
  }

  private static void play(Cluster cluster, BiConsumer<Cluster, PairWorkload> script) {
    var workload = new PairWorkload(cluster);
    cluster.raft.era = 1;
    String history = "history " + cluster.world.random.nextLong();
    cluster.raft.commit(new Command.Found(history, SketchSpec.DEFAULT, FormatLevel.current()));
    cluster.awaitHealthy();
    workload.start();
    cluster.passSeconds(15);
    script.accept(cluster, workload);
    workload.demandProgress();
  }

  private static GroupSets sets(Cluster cluster) {
    return cluster.raft.truth.layout().sets();
  }

  static void regroup(Cluster cluster, int groups) {
    cluster.await("the start", () -> begins(cluster, groups));
    awaitSwitch(cluster, groups);
  }

  private static boolean begins(Cluster cluster, int groups) {
    Operator.regroup(cluster, groups);
    return true;
  }

  static void awaitSwitch(Cluster cluster, int groups) {
    cluster.await(
        groups + " groups",
        () -> {
          assertThat(sets(cluster).failure()).isNull();
          return sets(cluster).serving().size() == groups;
        });
  }

  static void awaitBuilder(Cluster cluster) {
    cluster.await("a builder", Duration.ofMillis(20), () -> builder(cluster).isPresent());
  }

  private static Optional<SimNode> builder(Cluster cluster) {
    return cluster.nodes.stream()
        .filter(node -> node.volume.find(SimNode.SHARDS.resolve("building")) != null)
        .findFirst();
  }

  /// Waits until one set is left, no disk has a folder of another, and the log is short again.
  static void awaitTidiness(Cluster cluster) {
    cluster.await("one set", () -> sets(cluster).all().size() == 1);
    cluster.await(
        "the deletion of unused folders",
        () ->
            cluster.nodes.stream()
                .flatMap(node -> node.volume.files(SimNode.SHARDS).keySet().stream())
                .map(file -> file.getParent().getFileName().toString().split("-", -1)[0])
                .filter(folder -> !folder.equals("shards"))
                .allMatch(
                    folder ->
                        folder.matches("\\d+")
                            && sets(cluster).serving().has(Integer.parseInt(folder))));
    cluster.awaitTruncation();
  }

  private static List<String> history(Cluster cluster) {
    var read = new Command.ReadHistory(null, Long.MIN_VALUE, "", Long.MAX_VALUE, 1_000);
    return cluster
        .onGateway(
            gateway -> gateway.manifest.read(read, gateway.process.after(Duration.ofSeconds(3))))
        .history()
        .entries()
        .reversed()
        .stream()
        .filter(entry -> entry.action().equals("regroup"))
        .map(HistoryPage.Entry::detail)
        .toList();
  }

  @Test
  void aClusterGrowsAndShrinksWithNoRefusalAndNoLongWait() {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          List<SimNode> added = Stream.generate(cluster::addNode).limit(18).toList();
          cluster.await("the new nodes", () -> cluster.status().nodes().size() == 26);
          cluster.awaitHealthy();
          long pinned = cluster.progress().snapshot();
          regroup(cluster, 8);
          assertThat(cluster.status().groups()).isEqualTo(8);
          assertThat(sets(cluster).at(pinned).size()).isEqualTo(2);
          cluster.onGateway(gateway -> workload.ask(gateway, pinned));
          assertThat(
                  sets(cluster)
                      .serving()
                      .groups()
                      .boxed()
                      .flatMap(group -> cluster.holders(group).stream()))
              .hasSize(24)
              .doesNotHaveDuplicates();

          regroup(cluster, 2);
          added.forEach(node -> Operator.drain(cluster, node));
          awaitTidiness(cluster);
          long erasure = workload.newestErasure;
          cluster.await("the purge", () -> workload.purgedThrough >= erasure);
          assertThat(cluster.status().nodes()).filteredOn(ClusterStatus.Node::drained).hasSize(18);
          assertThat(history(cluster))
              .containsExactly("began, to 8 groups", "finished", "began, to 2 groups", "finished");
          assertThat(workload.answers).isGreaterThan(100);
          assertThat(workload.refusals).isZero();
          assertThat(Duration.ofNanos(workload.slowestNanos)).isLessThan(Duration.ofSeconds(3));
        });
  }

  @Test
  void fourGroupsBecomeTwoHundredAndFourAgain() {
    play(
        new Shape(30, 3, 6, 24, 1, 4, 6, 600),
        (cluster, _) -> {
          regroup(cluster, 200);
          cluster.passSeconds(3);
          regroup(cluster, 4);
        });
  }

  @Test
  void oldPinsKeepOneSetHoweverOftenTheClusterIsRegrouped() {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          workload.save(
              BlockParts.sharing(cluster.groups()), new ChangeRequest.SetPinPeriod(3_600));
          var pins = new ArrayList<Long>();
          for (int groups : List.of(5, 1, 3)) {
            pins.add(cluster.progress().snapshot());
            regroup(cluster, groups);
          }
          cluster.await("two sets", () -> sets(cluster).all().size() == 2);
          assertThat(sets(cluster).all()).extracting(GroupSet::size).containsExactly(2, 3);
          pins.forEach(pin -> cluster.onGateway(gateway -> workload.ask(gateway, pin)));
          assertThat(workload.refusals).isZero();
        });
  }

  @Test
  void aLoadFromBeforeIsWaitedForAndKeepsNoLogMeanwhile() {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          long old = workload.open();
          workload.stage(old);
          cluster.awaitTruncation();
          Operator.regroup(cluster, 3);
          cluster.passSeconds(30);
          cluster.awaitTruncation();
          assertThat(cluster.status().regrouping().detail()).contains("loads that were open");

          long young = workload.open();
          workload.stage(young);
          cluster.passSeconds(30);
          workload.close(old, Fate.COMMITTED);
          awaitSwitch(cluster, 3);
          workload.stage(young);
          workload.close(young, Fate.COMMITTED);
        });
  }

  @Test
  void aBuildMayTakeFarLongerThanThePinPeriodAndTheClusterStaysHealthy() {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          cluster.network.slowness.put("shard.export", Duration.ofSeconds(8));
          Operator.regroup(cluster, 1);
          awaitBuilder(cluster);
          SimNode builder = builder(cluster).orElseThrow();
          cluster.passSeconds(5 * Cluster.PIN_SECONDS);
          assertThat(cluster.status().healthy()).isTrue();
          assertThat(cluster.status().regrouping().step()).isEqualTo("building");
          assertThat(builder.roles.ready()).isTrue();
          assertThat(builder(cluster)).contains(builder);
          awaitSwitch(cluster, 1);
          assertThat(workload.refusals).isZero();
        });
  }

  @Test
  void aCancelledRegroupingLeavesNothingAndAFinishedOneCannotBeCancelled() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          cluster.network.slowness.put("shard.export", Duration.ofMillis(500));
          Operator.regroup(cluster, 9);
          Operator.regroup(cluster, 9);
          assertThatThrownBy(() -> Operator.regroup(cluster, 5)).hasMessageContaining("under way");
          cluster.await("a built group", () -> cluster.status().regrouping().built() > 0);
          Operator.cancelRegrouping(cluster);
          Operator.cancelRegrouping(cluster);
          awaitTidiness(cluster);
          assertThat(cluster.status().groups()).isEqualTo(2);
          assertThat(history(cluster)).containsExactly("began, to 9 groups", "cancelled");

          regroup(cluster, 5);
          assertThatThrownBy(() -> Operator.cancelRegrouping(cluster))
              .hasMessageContaining("has ended");
        });
  }

  @Test
  void aBuilderThatIsLostForGoodIsReplaced() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          cluster.network.slowness.put("shard.export", Duration.ofMillis(500));
          Operator.regroup(cluster, 1);
          awaitBuilder(cluster);
          SimNode lost = builder(cluster).orElseThrow();
          lost.kill();
          awaitSwitch(cluster, 1);
          lost.start();
          awaitTidiness(cluster);
        });
  }

  @Test
  void everyNodeMayLosePowerAfterEachStep() {
    play(
        FOUR_GROUPS,
        (cluster, _) -> {
          Set<String> seen = new HashSet<>();
          Operator.regroup(cluster, 3);
          cluster.await(
              "the end",
              Duration.ofMillis(20),
              () -> {
                Layout layout = cluster.raft.truth.layout();
                var copies =
                    layout
                        .sets()
                        .all()
                        .getLast()
                        .groups()
                        .mapToObj(group -> layout.placement(group).keepers().size());
                if (seen.add(
                    layout.sets() + " " + copies.toList() + builder(cluster).isPresent())) {
                  cluster.nodes.forEach(SimNode::losePower);
                  cluster.nodes.forEach(SimNode::start);
                }
                return layout.sets().serving().size() == 3;
              });
          assertThat(seen).hasSizeGreaterThan(5);
          awaitTidiness(cluster);
        });
  }

  @Test
  void aReplicaOfTheNewSetCatchesUpFromSpools() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          regroup(cluster, 5);
          cluster.network.slowness.put("shard.acquire", Duration.ofMinutes(1));
          SimNode away = cluster.node("n7");
          int offers = cluster.nodes.stream().mapToInt(node -> node.offers).sum();
          away.kill();
          cluster.await("spools", () -> cluster.raft.truth.state().spools().all().size() >= 2);
          assertThat(cluster.raft.truth.state().spools().floors().keySet())
              .anyMatch(sets(cluster).serving()::has);
          away.start();
          cluster.awaitHealthy();
          assertThat(cluster.nodes.stream().mapToInt(node -> node.offers).sum()).isEqualTo(offers);
          cluster.network.slowness.clear();
        });
  }

  @Test
  void itWaitsForRoomAndGivesUpBeforeTheLogIsFull() {
    play(
        TWO_GROUPS,
        (cluster, workload) -> {
          cluster.nodes.subList(2, 8).forEach(node -> node.volume.fixedSpareBytes = 1_000L);
          workload.busy = false;
          cluster.passSeconds(20);
          Operator.regroup(cluster, 1);
          cluster.passSeconds(10);
          assertThat(cluster.status().regrouping().detail()).contains("room for a second set");

          cluster.network.slowness.put("shard.export", Duration.ofSeconds(8));
          cluster.nodes.forEach(node -> node.volume.fixedSpareBytes = null);
          workload.busy = true;
          awaitBuilder(cluster);
          cluster.passSeconds(60);
          cluster.nodes.subList(0, 5).forEach(node -> node.volume.fixedSpareBytes = 1_000L);
          cluster.await("the failure", () -> cluster.status().regrouping().hasFailed());
          assertThat(history(cluster).getLast())
              .isEqualTo("failed: the log nodes' disks were filling");
          cluster.nodes.forEach(node -> node.volume.fixedSpareBytes = null);
          awaitTidiness(cluster);
          Operator.cancelRegrouping(cluster);
          assertThat(cluster.status().regrouping()).isNull();
        });
  }

  @Test
  void newGroupsThatDifferNeverServe() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          var honest = cluster.network.forgery;
          var first = new AtomicBoolean(true);
          cluster.network.forgery =
              (method, request) ->
                  method.equals(ExportServer.CHECKSUM) && first.getAndSet(false)
                      ? Versioned.write(7L)
                      : honest.apply(method, request);
          Operator.regroup(cluster, 3);
          cluster.await("the failure", () -> sets(cluster).failure() != null);
          assertThat(cluster.status().regrouping().detail()).contains("differed");
          assertThat(cluster.status().groups()).isEqualTo(2);
        });
  }

  @Test
  void aLossCancelsIt() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          Operator.regroup(cluster, 3);
          awaitBuilder(cluster);
          cluster.raft.commit(new Command.RecordLoss(cluster.raft.era++));
          if (FormatLevel.current() >= FormatLevel.FOURTH) {
            cluster.await("the leader's verdict", () -> sets(cluster).regrouping() == null);
          }
          assertThat(sets(cluster).failure()).contains("lost commits");
          awaitTidiness(cluster);
          regroup(cluster, 3);
        });
  }

  @Test
  void randomFaultsAndOrdersBreakNoPromise() {
    SimulationTest.runSeeds(
        FOUR_GROUPS,
        Long.getLong("sim.regrouping.seeds", 5),
        cluster -> play(cluster, RegroupingTest::underFaults));
  }

  private static void underFaults(Cluster cluster, PairWorkload workload) {
    World world = cluster.world;
    var going = new AtomicBoolean(true);
    cluster.network.slowness.put("shard.export", world.upToMillis(300));
    cluster.spawn(
        () -> {
          for (; going.get(); cluster.pass(world.upToMillis(20_000))) {
            try {
              if (world.chance(0.15)) {
                Operator.cancelRegrouping(cluster);
              } else {
                Operator.regroup(cluster, 1 + world.random.nextInt(10));
              }
            } catch (Refusal refusal) {
              world.note("an operator is refused: " + refusal.detail());
            }
          }
        });
    Nemesis.strikeAndHeal(cluster, world.nanos());
    going.set(false);
    // A command may still be on its way for so long.
    cluster.passSeconds(90);
    cluster.await("the end", () -> sets(cluster).regrouping() == null);
    assertThat(String.valueOf(sets(cluster).failure())).doesNotContain("differed");
    workload.demandProgress();
    awaitTidiness(cluster);
    long erasure = workload.newestErasure;
    cluster.await("the purge", () -> workload.purgedThrough >= erasure);
  }
}
