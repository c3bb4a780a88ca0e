package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static reach.plan.Ask.ids;
import static reach.plan.Ask.plan;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanAnswer;
import reach.api.SegmentList;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.PairBatch;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.ManifestReader;
import reach.names.FixedNames;
import reach.plan.Ask;
import reach.plan.Names;
import reach.plan.SizeTable;
import reach.question.GroupCall;
import reach.question.GroupTotals;
import reach.question.Question;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Step;
import reach.question.Tally;
import reach.rpc.LocalNetwork;
import reach.rpc.Refusals;
import reach.runtime.FixedStamps;
import reach.runtime.Hedgers;
import reach.runtime.Signal;
import reach.runtime.SystemDisk;
import reach.runtime.Versioned;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.stream.FakeReplicas;
import reach.stream.StepServer;

/// A solver over a few shards, which two nodes both serve. Snapshot `n` adds segment `s/n`, with
/// 300 new households, and gives `all` the same ones.
class SolverTest {
  private static final List<Member> NODES = List.of(node(10), node(20));
  private static final When BRIEFLY = new When(null, null, 1_500);
  private static final int ALL = 0;
  private static final Names NAMES =
      FixedNames.of(IntStream.range(0, 100).mapToObj(i -> i == ALL ? "all" : "s/" + i).toList());

  private final Sharding sharding = new Sharding(groups(), groups());
  private final LocalNetwork network = new LocalNetwork();
  private final List<Store> stores = new CopyOnWriteArrayList<>();
  private final Signal applied = new Signal();
  private final List<StepServer> servers = new ArrayList<>();
  private volatile BiFunction<Integer, byte[], byte[]> shardOne = this::honestly;
  private volatile List<ManifestReader.ActiveSpec> specs =
      List.of(new ManifestReader.ActiveSpec(1, 0, SketchSpec.DEFAULT));
  private volatile long snapshot;
  private volatile boolean copiesDiffer;
  private volatile long horizon;
  private List<Member> gateways = List.of();
  private Path dir;
  private ManifestReader manifest;
  private Solver solver;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    this.dir = dir;
    for (int group = 0; group < sharding.groups(); group++) {
      stores.add(open(group));
    }
    List<Member> nodes = Stream.concat(NODES.stream(), spares().stream()).toList();
    manifest =
        new ManifestReader() {
          @Override
          public List<Member> gateways() {
            return gateways;
          }

          @Override
          public List<Member> shardNodes() {
            return nodes;
          }

          @Override
          public Head head(Deadline deadline) {
            return new Head(snapshot, horizon, specs);
          }

          @Override
          public List<Member> replicas(int group) {
            return NODES;
          }
        };
    for (Member node : NODES) {
      Routes routes = routesOf(node.name(), node.rpc());
      routes.transport.serve(GroupCall.METHOD, this::serve);
      routes.transport.serve(GroupTotals.METHOD, (_, _) -> totalsOf(node));
      Hub.serve(routes);
      var replicas =
          new FakeReplicas(
              (group, after, maxBytes) ->
                  stores.get(group).steps(after, maxBytes).stream()
                      .takeWhile(step -> step.snapshot() <= snapshot)
                      .map(step -> copiesDiffer ? new Step(step.snapshot(), Tally.EMPTY) : step)
                      .toList(),
              applied);
      servers.add(StepServer.start(routes.stream(), replicas));
    }
    for (Member spare : spares()) {
      servers.add(routesOf(spare.name(), spare.rpc()).serveSelf());
    }
    solver = solverOn("gateway", NAMES);
  }

  List<Member> spares() {
    return List.of();
  }

  int groups() {
    return 3;
  }

  private Solver solverOn(String host, Names names) {
    return solverOn(host, names, _ -> {});
  }

  private Solver solverOn(String host, Names names, Consumer<Deadline> syncNames) {
    Routes routes = routesOf(host, new Address(host, 1, host));
    var saved = new SavedSizes(new SystemDisk(), dir.resolve(host), new FixedStamps("own"));
    return new Solver(routes, names, syncNames, saved, 8, new SimpleMeterRegistry());
  }

  private Routes routesOf(String name, Address address) {
    return new Routes(sharding, manifest, Hedgers.over(network.join(address)), name);
  }

  @AfterEach
  void stop() {
    solver.close();
    servers.forEach(StepServer::close);
    stores.forEach(Store::close);
  }

  @Test
  void aRehearsalAsksOnePlanOfSmallDataAndNoneOnceAPlannerHasCome() {
    commit();
    commit();
    solver.search("", 1);
    var rehearsal = new Rehearsal(solver);
    assertThat(rehearsal.ready()).isFalse();
    IntStream.range(0, 3).forEach(_ -> rehearsal.run());
    assertThat(rehearsal.ready()).isTrue();
    assertThat(solver.plansAsked()).isOne();

    new Rehearsal(solver).run();
    assertThat(solver.plansAsked()).isOne();
  }

  @Test
  void smallPoolsAreCountedAfreshOnceCopiesHaveBeenSeenToDiffer() {
    commit();
    solver.search("", 1);
    // The steps come from a copy that lacks the new pairs.
    copiesDiffer = true;
    commit();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> solver.search("", 1).segments().getFirst().size() == 600);

    copiesDiffer = false;
    assertThat(solver.search("s/", 5).segments()).hasSize(2);
    assertThat(solver.plan(plan(1).request()).segments().getFirst().size()).isEqualTo(600);
  }

  @Test
  void emptyClusterGivesAnEmptyPlan() {
    PlanAnswer answer = solver.plan(plan(5).request());
    assertThat(answer.segments()).isEmpty();
    assertThat(answer.reach()).isZero();
  }

  @Test
  void pinnedSnapshotKeepsItsAnswerAndItsSpec() {
    commit();
    commit();
    PlanAnswer before = solver.plan(plan(5).from("s/").request());
    commit();
    rollOut(Ask.seeded(7));

    PlanAnswer newest = solver.plan(plan(5).from("s/").request());
    PlanAnswer pinned = solver.plan(plan(5).from("s/").when(at(2)).request());

    assertThat(ids(newest)).containsExactly("s/1", "s/2", "s/3");
    assertThat(newest.sketch().spec()).isEqualTo(2);
    assertThat(pinned.segments()).isEqualTo(before.segments()).hasSize(2);
    assertThat(pinned.snapshot()).isEqualTo(2);
    assertThat(pinned.sketch().spec()).isEqualTo(1);
    refusal(plan(5).including("s/3").when(at(2)), Reason.UNKNOWN_SEGMENTS);
  }

  @Test
  void unmatchedListsWhatSelectsNothingInTheAnswersSnapshot() {
    IntStream.range(0, 3).forEach(_ -> commit());
    Ask ask =
        plan(5).from("s/", "t/").barring("S/", "s/3", "al", "t/").excluding("s/1", "s/2 ", "s/9");

    assertThat(solver.plan(ask.request()).unmatched()).containsExactly("t/", "S/", "s/2 ", "s/9");
    assertThat(solver.plan(ask.when(at(2)).request()).unmatched())
        .containsExactly("t/", "S/", "s/3", "s/2 ", "s/9");
    assertThat(solver.plan(plan(5).request()).unmatched()).isEmpty();
  }

  @Test
  void poolIsExhaustedOnlyWhenEveryCandidateIsPicked() {
    IntStream.range(0, 3).forEach(_ -> commit());

    assertThat(solver.plan(plan(5).from("s/").including("s/2").request()).poolExhausted()).isTrue();
    assertThat(solver.plan(plan(2).from("s/").request()).poolExhausted()).isFalse();
    assertThat(solver.plan(plan(5).request()).poolExhausted()).isFalse();
  }

  @Test
  void pinnedPlanOnAHugePoolIgnoresASegmentThatIsNamedMeanwhile() {
    IntStream.range(0, 3).forEach(_ -> commit());
    GrowingNames names = new GrowingNames(250_000);
    try (var other = solverOn("other", names)) {
      other.search("", 1);
      names.growOnceCounted(
          newcomer -> {
            PairBatch batch = new PairBatch();
            IntStream.range(0, 5_000).forEach(i -> batch.add(Household.of("new/" + i), newcomer));
            commit(batch.slices(sharding));
            assertThat(other.search("", 1).segments().getFirst().size()).isEqualTo(5_000);
          });

      PlanAnswer pinned = other.plan(plan(1).compared().when(at(2)).request());

      assertThat(snapshot).isEqualTo(4);
      assertThat(pinned.comparison()).isEqualTo(new PlanAnswer.Comparison(600, 600));
    }
  }

  @Test
  void oldSnapshotOfAHugePoolIsCountedOnceForManyPlans() {
    commit();
    try (var other = solverOn("other", new GrowingNames(250_000))) {
      PlanAnswer first = other.plan(plan(2).request());
      IntStream.range(0, 101).forEach(_ -> commit());
      assertThat(other.search("", 1).snapshot()).isEqualTo(102);
      List<Long> summedTo = watchSumsSince(1);

      assertThat(other.plan(plan(2).when(at(1)).request()).segments()).isEqualTo(first.segments());
      assertThat(summedTo).containsOnly(102L);
      commit();
      assertThat(other.search("", 1).snapshot()).isEqualTo(103);
      assertThat(other.plan(plan(2).when(at(1)).request()).segments()).isEqualTo(first.segments());
      assertThat(summedTo).containsOnly(102L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "another"})
  void aRestartSumsOnlyTheChangesSinceItsSavedSizesIfThoseAreOfItsCatalog(String catalog)
      throws IOException {
    commit();
    SizeTable atFirst = new SizeTable();
    routesOf("counter", new Address("counter", 1, "counter"))
        .gather(1, Deadline.after(Duration.ofMinutes(1)))
        .addGrowth(0, new Segments.All(), atFirst::add);
    new SavedSizes(new SystemDisk(), dir.resolve("restarted"), new FixedStamps(catalog))
        .save(1, new Sizes(1, atFirst).pack());
    commit();
    SegmentList expected = solver.search("", 1_000);
    List<Long> summedAfresh = watchSumsSince(0);

    try (var restarted = solverOn("restarted", NAMES)) {
      assertThat(restarted.search("", 1_000).segments()).isEqualTo(expected.segments());
      assertThat(summedAfresh.isEmpty()).isEqualTo(catalog.equals("own"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldPinSumsOnlyTheChangesUpToSavedSizesUnlessThoseAreDamaged(boolean damaged)
      throws IOException {
    commit();
    try (var other = solverOn("other", new GrowingNames(250_000))) {
      PlanAnswer first = other.plan(plan(2).compared().request());
      PairBatch many = new PairBatch();
      IntStream.range(0, PastSizes.LEAST_CHANGES)
          .forEach(i -> many.add(Household.of("many/" + i % 1_000), i / 1_000));
      commit(many.slices(sharding));
      Path file = dir.resolve("other/2.sizes");
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(file));
      if (damaged) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[Long.BYTES]++;
        Files.write(file, bytes);
      }
      commit();
      assertThat(other.search("", 1).snapshot()).isEqualTo(3);
      List<Long> summedTo = watchSumsSince(1);

      PlanAnswer pinned = other.plan(plan(2).compared().when(at(1)).request());

      assertThat(pinned.segments()).isEqualTo(first.segments());
      assertThat(pinned.comparison()).isEqualTo(first.comparison());
      assertThat(summedTo).containsOnly(damaged ? 3L : 2L);
    }
  }

  @Test
  void snapshotsOutsideTheKeptRangeAreRefused() {
    IntStream.range(0, 3).forEach(_ -> commit());
    horizon = 2;
    refusal(plan(1).when(at(1)), Reason.SNAPSHOT_EXPIRED);
    refusal(plan(1).when(at(4)), Reason.FUTURE_SNAPSHOT);
    refusal(plan(1).when(new When(null, 4L, 30_000)), Reason.FUTURE_SNAPSHOT);
    assertThat(solver.plan(plan(1).when(new When(null, 1L, 30_000)).request()).snapshot())
        .isEqualTo(3);
  }

  @Test
  void snapshotOfARetiredSolverIsGone() {
    commit();
    specs = List.of(new ManifestReader.ActiveSpec(1, 0, new SketchSpec(0, 1_000, 4, 1_000, 0)));
    refusal(plan(1).when(at(1)), Reason.SNAPSHOT_EXPIRED).hasMessageContaining("solver version 0");
  }

  @Test
  void planAfterAnUpgradeWaitsForASpecOfItsSolver() {
    commit();
    ManifestReader.ActiveSpec retired =
        new ManifestReader.ActiveSpec(1, 0, new SketchSpec(0, 1_000, 4, 1_000, 0));
    specs = List.of(retired);
    refusal(plan(1).when(BRIEFLY), Reason.UNAVAILABLE).hasMessageContaining("solver version");
    var waiting = CompletableFuture.supplyAsync(() -> solver.plan(plan(1).request()));
    rollOut(retired.spec().withSolver(SketchSpec.SOLVER_VERSION));
    assertThat(waiting.join().reach()).isEqualTo(300);
  }

  @Test
  void answersStayRightAfterShardsForgetTheSnapshotLastAskedAbout() throws IOException {
    commit();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
    commitAndForget(8);
    horizon = snapshot;
    assertThat(solver.plan(plan(1).request()).segments())
        .containsExactly(new PlanAnswer.Pick("all", 2_700, 2_700));
  }

  @Test
  void gatewayThatWasCutOffUntilItsSnapshotExpiredRecoversWithoutANewOne() throws IOException {
    commit();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
    network.pause(new Address("gateway", 1, "gateway"));
    commitAndForget(8);
    refusal(plan(1).when(BRIEFLY), Reason.UNAVAILABLE);
    horizon = snapshot;
    network.heal();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(2_700);
  }

  /// A mend drops a damaged change log before the catalog's horizon has passed it.
  @Test
  void gatewayWhoseSnapshotOnlyTheShardsHaveForgottenRecoversWithoutANewOne() throws IOException {
    commit();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
    network.pause(new Address("gateway", 1, "gateway"));
    commitAndForget(8);
    refusal(plan(1).when(BRIEFLY), Reason.UNAVAILABLE);
    network.heal();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(2_700);
  }

  @Test
  void everyAnswerDuringIngestIsOfExactlyItsSnapshot() throws Exception {
    commit();
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<?>> planners = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        boolean pinning = i % 2 == 0;
        planners.add(
            threads.submit(
                () -> {
                  for (long seen = snapshot; seen < 60; seen = snapshot) {
                    PlanAnswer answer =
                        solver.plan(plan(1).when(pinning ? at(seen) : When.NOW).request());
                    assertThat(answer.snapshot()).isBetween(seen, pinning ? seen : snapshot);
                    long size = 300 * answer.snapshot();
                    assertThat(answer.segments())
                        .containsExactly(new PlanAnswer.Pick("all", size, size));
                  }
                }));
      }
      while (snapshot < 60) {
        commit();
        Thread.sleep(10);
      }
      for (Future<?> planner : planners) {
        planner.get();
      }
    }
  }

  @Test
  void deadOrPausedReplicaChangesNothing() {
    commit();
    network.pause(NODES.getFirst().rpc());
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
    network.heal();
    network.kill(NODES.getLast().rpc());
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
  }

  @Test
  void shardThatIsReplayingIsWaitedForAndNeverLeftOut() {
    byte[][] slices = applyWithoutShardOne();
    applied.fire();
    refusal(plan(1).when(BRIEFLY), Reason.UNAVAILABLE).hasMessageContaining("shard 1");
    var waiting = CompletableFuture.supplyAsync(() -> solver.plan(plan(1).request()));
    stores.get(1).apply(List.of(slices[1]));
    applied.fire();
    assertThat(waiting.join().reach()).isEqualTo(300);
  }

  @Test
  void planWithoutAShardIsRefusedByNameEvenIfItWasJustAnswered() {
    commit();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
    shardOne =
        (_, _) -> {
          throw new Refusal(Reason.UNAVAILABLE, "it is down");
        };
    refusal(plan(1).when(BRIEFLY), Reason.UNAVAILABLE).hasMessageContaining("shard 1");
    refusal(plan(1).when(new When(1L, null, 1_500)), Reason.UNAVAILABLE)
        .hasMessageContaining("shard 1");
    applyWithoutShardOne();
    refusal(plan(1).when(BRIEFLY), Reason.UNAVAILABLE).hasMessageContaining("shard 1");
  }

  @Test
  void plansThatQueueBehindThoseWithoutAShardAreToldItsNameToo() {
    commit();
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
    shardOne =
        (_, _) -> {
          throw new Refusal(Reason.UNAVAILABLE, "it is down");
        };
    Ask patient = plan(1).when(new When(null, null, 9_000));
    IntStream.range(0, 2 * QueryScheduler.LONG_QUEUE)
        .mapToObj(
            _ ->
                CompletableFuture.runAsync(
                    () ->
                        refusal(patient, Reason.UNAVAILABLE)
                            .hasMessageContaining("no answer from shard"),
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    shardOne = this::honestly;
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(300);
  }

  /// Makes a snapshot that one shard lacks, and returns its slices.
  private byte[][] applyWithoutShardOne() {
    byte[][] slices = nextSlices();
    IntStream.range(0, groups())
        .filter(group -> group != 1)
        .forEach(group -> stores.get(group).apply(List.of(slices[group])));
    snapshot = stores.getFirst().applied();
    return slices;
  }

  @Test
  void planThatPinnedNothingStartsOverIfItsSnapshotExpires() {
    commit();
    solver.search("", 1);
    shardOne =
        (group, request) -> {
          if (Request.snapshotOf(request) > 1) {
            return honestly(group, request);
          }
          synchronized (this) {
            if (snapshot == 1) {
              commit();
            }
          }
          throw new Refusal(Reason.SNAPSHOT_EXPIRED, "snapshot 1 is no longer kept");
        };
    assertThat(solver.plan(plan(1).request()).reach()).isEqualTo(600);
  }

  @Test
  void shardUnderAnotherSeedIsRefusedByNameEvenIfItsSketchIsEmpty() {
    commit();
    for (double rate : new double[] {1, 0}) {
      shardOne =
          (group, bytes) -> {
            Request request = Request.read(bytes);
            List<Question> reseeded =
                request.questions().stream().map(asked -> reseeded(asked, rate)).toList();
            return honestly(group, new Request(request.snapshot(), reseeded).toBytes());
          };
      refusal(plan(1).when(BRIEFLY), Reason.MISMATCH).hasMessageContainingAll("shard 1", "seed");
    }
  }

  @Test
  void replyFromAnotherShardOrSnapshotIsRefused() {
    commit();
    commit();
    shardOne = (_, request) -> honestly(2, request);
    refusal(plan(1).when(BRIEFLY), Reason.MISMATCH).hasMessageContaining("shard 1");
    shardOne =
        (group, asked) ->
            honestly(group, new Request(1, Request.read(asked).questions()).toBytes());
    refusal(plan(1).when(BRIEFLY), Reason.MISMATCH).hasMessageContaining("shard 1");
    shardOne = this::honestly;
    assertThat(solver.plan(plan(1).request()).segments())
        .containsExactly(new PlanAnswer.Pick("all", 600, 600));
  }

  @Test
  void shardWithAnotherFormatIsRefusedByNameAndVersion() {
    commit();
    shardOne = (group, request) -> ByteBuffer.wrap(honestly(group, request)).put((byte) 99).array();
    refusal(plan(1).when(BRIEFLY), Reason.MISMATCH)
        .hasMessageContainingAll("shard 1", "version 99");
  }

  @Test
  void sizesFallWithRemovalsAndAPinKeepsTheEarlierOnes() {
    commit();
    commit();
    solver.search("", 1);
    PairBatch batch = new PairBatch();
    IntStream.range(0, 300).forEach(i -> batch.remove(Household.of("0/" + i), 1));
    IntStream.range(0, 400).forEach(i -> batch.remove(Household.of("1/" + i), ALL));
    commit(batch.slices(sharding));

    var left = List.of(new SegmentList.Entry("all", 300), new SegmentList.Entry("s/2", 300));
    assertThat(solver.search("", 5)).isEqualTo(new SegmentList(3, 2, left));
    try (var starting = solverOn("starting", new GrowingNames(250_000))) {
      assertThat(starting.plan(plan(1).when(at(2)).request()).reach()).isEqualTo(600);
      assertThat(starting.search("", 5).segments())
          .extracting(SegmentList.Entry::size)
          .containsExactly(300L, 300L);
    }
  }

  @Test
  void searchListsTheLargestMatchesThatHavePairs() {
    IntStream.range(0, 3).forEach(_ -> commit());
    var largest = List.of(new SegmentList.Entry("all", 900), new SegmentList.Entry("s/1", 300));
    assertThat(solver.search("", 2)).isEqualTo(new SegmentList(3, 4, 1_800, largest, null, null));
  }

  @Test
  void startingSolverCopiesSizesAndFollowsOnFromThem() {
    commit();
    solver.search("", 1);
    commit();
    Member peer = new Member("gateway", List.of(Role.GATEWAY), "d", "gateway", 0);
    gateways = List.of(peer);
    shardOne = this::withoutCountingAllAfresh;
    try (var starting = solverOn("starting", NAMES)) {
      assertThat(starting.search("", 1).segments())
          .containsExactly(new SegmentList.Entry("all", 600));
      assertThat(starting.ready()).isTrue();
    }
  }

  @Test
  void gatewayThatIsStillReadingNamesHasAReadyOneAnswerItsPlans() {
    commit();
    commit();
    PlanAnswer expected = solver.plan(plan(5).from("s/").request());
    gateways = List.of(new Member("gateway", List.of(Role.GATEWAY), "d", "gateway", 0));
    var allRead = new CompletableFuture<>();
    try (var starting = solverOn("starting", NAMES, _ -> Refusals.await(allRead))) {
      starting.forwardUntil(starting::ready);
      assertThat(starting.plan(plan(5).from("s/").request()).segments())
          .isEqualTo(expected.segments());
      assertThat(starting.ready()).isFalse();

      allRead.complete(true);
      starting.search("", 1);
      assertThat(starting.plan(plan(5).from("s/").request()).segments())
          .isEqualTo(expected.segments());
      assertThat(starting.plansAsked()).isOne();
    }
  }

  @Test
  void startingGatewayAsksOnlyAFewOthersThatAreStartingToo() {
    var asked = new AtomicInteger();
    gateways =
        IntStream.range(0, 12)
            .mapToObj(i -> new Member("g" + i, List.of(Role.GATEWAY), "d", "g" + i, 0))
            .toList();
    for (Member gateway : gateways) {
      forwarderOn(gateway.name(), (_, _, _) -> "there")
          .serve(String.class, () -> asked.incrementAndGet() < 0);
    }
    Routes routes = routesOf("starting", new Address("starting", 1, "starting"));
    var starting =
        new Forwarder<String, String>(
            routes, "echo", String.class, (_, _, _) -> "here", () -> false);
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    assertThat(starting.answer("plan", When.NOW, "t", deadline)).isEqualTo("here");
    assertThat(asked).hasValue(Forwarder.ASKED_WHILE_STARTING);
  }

  @Test
  void gatewayThatDoesNotServeYetIsPassedOverAndAnothersRefusalIsKept() {
    Routes _ = routesOf("booting", new Address("booting", 1, "booting"));
    Forwarder.Local<String, String> other =
        (request, _, _) -> {
          if (request.equals("bad")) {
            throw new Refusal(Reason.UNAVAILABLE, "no answer from shard 1");
          }
          return "answered";
        };
    Forwarder.Local<String, String> lacking =
        (_, _, _) -> {
          throw new Forwarder.OtherSolver(1, 8);
        };
    forwarderOn("other", other).serve(String.class, () -> true);
    Forwarder<String, String> asking = forwarderOn("asking", lacking);
    gateways =
        List.of(
            new Member("booting", List.of(Role.GATEWAY), "d", "booting", 0),
            new Member("other", List.of(Role.GATEWAY), "d", "other", 0));
    var pinned = new When(1L, null, 30_000);
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));

    for (int turn = 0; turn < 20; turn++) {
      assertThat(asking.answer("good", pinned, "t", deadline)).isEqualTo("answered");
      assertThatThrownBy(() -> asking.answer("bad", pinned, "t", deadline))
          .hasMessageContaining("no answer from shard 1");
    }
  }

  private Forwarder<String, String> forwarderOn(
      String host, Forwarder.Local<String, String> local) {
    Routes routes = routesOf(host, new Address(host, 1, host));
    return new Forwarder<>(routes, "echo", String.class, local, () -> true);
  }

  private static Question reseeded(Question question, double rate) {
    return question instanceof Question.ColumnsOf s
        ? new Question.ColumnsOf(
            s.audience(), s.segments(), Arc.whole(99).atRate(rate), s.maxWeight())
        : question;
  }

  private AbstractThrowableAssert<?, ?> refusal(Ask ask, Reason reason) {
    return assertThatThrownBy(() -> solver.plan(ask.request()))
        .hasFieldOrPropertyWithValue("reason", reason);
  }

  private byte[] serve(byte[] message, Deadline deadline) {
    GroupCall call = GroupCall.read(message);
    return call.group() == 1
        ? shardOne.apply(call.group(), call.request())
        : honestly(call.group(), call.request());
  }

  private byte[] totalsOf(Member node) {
    if (!copiesDiffer) {
      throw new Refusal(Reason.UNAVAILABLE, "no audit can end");
    }
    return Versioned.write(new GroupTotals(NODES.indexOf(node), 0));
  }

  private byte[] honestly(int group, byte[] request) {
    return stores.get(group).answer(request);
  }

  /// Gets the snapshots up to which a group is asked to sum every segment's growth.
  private List<Long> watchSumsSince(long since) {
    List<Long> snapshots = new CopyOnWriteArrayList<>();
    shardOne =
        (group, bytes) -> {
          Request request = Request.read(bytes);
          if (request.questions().contains(new Question.Growth(since, new Segments.All()))) {
            snapshots.add(request.snapshot());
          }
          return honestly(group, bytes);
        };
    return snapshots;
  }

  private byte[] withoutCountingAllAfresh(int group, byte[] request) {
    assertThat(Request.read(request).questions())
        .doesNotContain(new Question.Growth(0, new Segments.All()));
    return honestly(group, request);
  }

  private void commitAndForget(int snapshots) throws IOException {
    for (int i = 0; i < snapshots; i++) {
      commit();
      for (Store store : stores) {
        store.flush();
        store.compact(snapshot);
      }
    }
    // An open store still has its recent growth in memory.
    for (int group = 0; group < groups(); group++) {
      stores.get(group).close();
      stores.set(group, open(group));
    }
  }

  private Store open(int group) throws IOException {
    return LsmStore.open(dir.resolve("group-" + group), "test/" + group);
  }

  /// As in the catalog, a new spec takes an empty snapshot of its own.
  private void rollOut(SketchSpec spec) {
    specs = List.of(specs.getFirst(), new ManifestReader.ActiveSpec(2, snapshot + 1, spec));
    commit(new byte[groups()][0]);
  }

  private void commit() {
    commit(nextSlices());
  }

  private void commit(byte[][] slices) {
    for (int group = 0; group < slices.length; group++) {
      stores.get(group).apply(List.of(slices[group]));
    }
    snapshot = stores.getFirst().applied();
    applied.fire();
  }

  private byte[][] nextSlices() {
    PairBatch batch = new PairBatch();
    for (int i = 0; i < 300; i++) {
      Household household = Household.of(snapshot + "/" + i);
      batch.add(household, ALL);
      batch.add(household, (int) snapshot + 1);
    }
    return batch.slices(sharding);
  }

  private static When at(long snapshot) {
    return new When(snapshot, null, 30_000);
  }

  static Member node(int port) {
    return new Member("n" + port, List.of(Role.SHARD), "rack", "node", port);
  }
}
