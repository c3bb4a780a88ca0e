package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.solver.GrowingCluster.GROUPS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.names.FixedNames;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Tally;
import reach.rpc.Refusals;
import reach.sketch.Arc;

/// Hubs, relays and copied tables, with 18 gateways that follow the sizes of 81 groups, in 9
/// sections.
class ManyGatewaysTest {
  private static final int GATEWAYS = 18;
  private static final int LAST = GATEWAYS - 1;
  private static final Duration PATIENTLY = Duration.ofSeconds(60);

  final GrowingCluster cluster = new GrowingCluster(GATEWAYS, spares());

  int spares() {
    return 0;
  }

  @BeforeEach
  void settle() {
    cluster.growTo(1);
    expectTrueSizesFrom(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void gatewaysKeepToFewNodesAndShareThemEvenly() {
    List<List<Address>> hops =
        cluster.gateways().stream().map(gateway -> cluster.routesOf(gateway).firstHops()).toList();
    assertThat(hops).allSatisfy(nodes -> assertThat(nodes).hasSize(9 * 3));
    var callers =
        hops.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
    List<Member> hubs = cluster.shardNodes().stream().skip(spares() == 0 ? 0 : 3 * GROUPS).toList();
    assertThat(callers).containsOnlyKeys(hubs.stream().map(Member::rpc).toList());
    assertThat(callers.values()).containsOnly(GATEWAYS * 9L * 3 / hubs.size());
  }

  @Test
  void stepsAreMadeOnceForManyGatewaysAndNothingIsCounted() {
    int counts = cluster.counts.get();
    int steps = cluster.stepsMade.get();
    for (int snapshot = 2; snapshot <= 41; snapshot++) {
      cluster.growTo(snapshot);
      expectTrueSizesFrom(0);
    }
    assertThat(cluster.counts.get()).isEqualTo(counts);
    // The gateways use two sets of relays. The rest is room for hedges.
    assertThat(cluster.stepsMade.get() - steps).isBetween(40 * GROUPS, 40 * GROUPS * 6);
  }

  @Test
  void sizesFollowWithoutAnyQuery() throws InterruptedException {
    cluster.growTo(300);
    Deadline deadline = Deadline.after(PATIENTLY);
    while (!cluster.sizes.stream().allMatch(sizes -> sizes.has(300))) {
      deadline.check("the sizes");
      Thread.sleep(10);
    }
    assertThat(cluster.sizes.getFirst().lag(300)).isZero();
    expectTrueSizesFrom(0);
  }

  @Test
  void fewGatewaysCountWhenTheStepsAreGoneAndAllThenFollowAgain() {
    int before = cluster.counts.get();
    cluster.growTo(5_000);
    expectTrueSizesFrom(0);
    int counts = cluster.counts.get();
    // One gateway counts. The rest is room for hedges, and for a slow start of that one.
    assertThat(counts - before).isBetween(GROUPS, GATEWAYS * GROUPS / 2);
    cluster.growTo(5_003);
    expectTrueSizesFrom(0);
    assertThat(cluster.counts.get()).isEqualTo(counts);
  }

  @Test
  void gatewaysLeapPastFirstOnesThatAreDeadOrPaused() {
    cluster.network.kill(cluster.gateways().get(0).rpc());
    cluster.network.pause(cluster.gateways().get(1).rpc());
    cluster.growTo(5_000);
    expectTrueSizesFrom(2);
  }

  @Test
  void startingGatewayCopiesATablePastDeadAndPausedPeers() {
    cluster.network.kill(cluster.gateways().get(0).rpc());
    cluster.network.pause(cluster.gateways().get(1).rpc());
    cluster.sizes.getLast().close();
    int counts = cluster.counts.get();
    cluster.sizes.set(LAST, cluster.start(cluster.gateways().getLast()));
    expectTrueSizesFrom(2);
    assertThat(cluster.counts.get()).isEqualTo(counts);
  }

  @Test
  void gatewayThatCannotReachTheShardsLagsAndHoldsUpNoOther() {
    for (Member node : cluster.shardNodes()) {
      cluster.network.cut(node.rpc(), cluster.gateways().getFirst().rpc());
    }
    cluster.growTo(50);
    cluster.sizes.getFirst().lag(50);
    expectTrueSizesFrom(1);
    assertThat(cluster.sizes.getFirst().lag(50)).isPositive();
    cluster.growTo(5_000);
    expectTrueSizesFrom(1);
  }

  @Test
  void gatewayWhoseDictionaryIsStuckHoldsUpNoOther() {
    cluster.sizes.getFirst().close();
    Routes routes = cluster.routesOf(cluster.gateways().getFirst());
    Consumer<Deadline> never = _ -> Refusals.await(new CompletableFuture<>());
    cluster.sizes.set(
        0,
        new StandingSizes(
            routes, FixedNames.of(List.of()), never, NoSavedSizes.NONE, new SimpleMeterRegistry()));
    cluster.growTo(5_000);
    expectTrueSizesFrom(1);
    assertThat(cluster.sizes.getFirst().has(0)).isFalse();
  }

  @Test
  void gatewaysCountAndCopySizesWhileTheyAreStillReadingNames() {
    cluster.sizes.forEach(StandingSizes::close);
    cluster.gateways().subList(2, GATEWAYS).forEach(gateway -> cluster.network.kill(gateway.rpc()));
    cluster.growTo(5_000);
    int before = cluster.counts.get();
    var waiting = new Semaphore(0);
    var allRead = new CompletableFuture<>();
    Consumer<Deadline> reading =
        _ -> {
          waiting.release();
          Refusals.await(allRead);
        };
    var meters = new SimpleMeterRegistry();
    for (int gateway = 0; gateway < 2; gateway++) {
      Routes routes = cluster.routesOf(cluster.gateways().get(gateway));
      cluster.sizes.set(
          gateway,
          new StandingSizes(routes, FixedNames.of(List.of()), reading, NoSavedSizes.NONE, meters));
      waiting.acquireUninterruptibly();
    }
    assertThat(cluster.counts.get() - before).isGreaterThanOrEqualTo(GROUPS);
    assertThat(cluster.sizes.subList(0, 2)).noneMatch(sizes -> sizes.has(0));

    cluster.shardNodes().forEach(node -> cluster.network.kill(node.rpc()));
    allRead.complete(true);
    assertThat(cluster.newestAt(0, PATIENTLY)).isEqualTo(cluster.trueSizes());
    assertThat(cluster.newestAt(1, PATIENTLY)).isEqualTo(cluster.trueSizes());
    Deadline deadline = Deadline.after(PATIENTLY);
    while (meters.counter("reach.sizes.advances", "by", "copy").count() == 0) {
      deadline.check("a copied table");
    }
  }

  /// An older snapshot may have segments that no present size tells of.
  @Test
  void gatewayLeapsOnlyWithEveryNameEvenIfItHasAllThatHoldPairs() {
    cluster.sizes.getLast().close();
    var syncs = new AtomicInteger();
    var names = FixedNames.of(IntStream.range(0, 2 * GROUPS).mapToObj(i -> "s" + i).toList());
    Routes routes = cluster.routesOf(cluster.gateways().getLast());
    cluster.sizes.set(
        LAST,
        new StandingSizes(
            routes,
            names,
            _ -> syncs.incrementAndGet(),
            NoSavedSizes.NONE,
            new SimpleMeterRegistry()));
    expectTrueSizesFrom(LAST);
    assertThat(syncs.get()).isPositive();
  }

  @Test
  void oneReplicaOfEachGroupIsEnough() {
    for (int group = 0; group < GROUPS; group++) {
      cluster.network.kill(cluster.replicas(group).get(group % 3).rpc());
      cluster.network.pause(cluster.replicas(group).get((group + 1) % 3).rpc());
    }
    cluster.growTo(2);
    expectTrueSizesFrom(0);
  }

  @Test
  void hubThatHearsOnlyGatewaysIsPassedOver() {
    Member newcomer = new Member("unknown", List.of(Role.GATEWAY), "d", "elsewhere", 0);
    Address hub = cluster.routesOf(newcomer).firstHops().getFirst();
    cluster.shardNodes().forEach(node -> cluster.network.cut(hub, node.rpc()));
    for (int step = 2; step < 20; step++) {
      cluster.growTo(step);
      assertThat(cluster.newestAt(0, PATIENTLY)).isEqualTo(cluster.trueSizes());
    }
  }

  @Test
  void aGatewayIsItsOwnHubWhileShardNodesCannotReachEachOther() {
    for (Member from : cluster.shardNodes()) {
      cluster.shardNodes().forEach(to -> cluster.network.cut(from.rpc(), to.rpc()));
    }
    expectACountThroughHubs();
  }

  /// The stand-in groups count shares only in the background.
  @Test
  void hubsAddUpSharesAndKeepThemInTheBackground() {
    var shares =
        new Question.Shares(Audience.EVERYONE, new int[] {3}, new int[] {4, 5}, Arc.whole(1));
    List<Tally> tallies = new ArrayList<>();
    Routes routes = cluster.routesOf(cluster.gateways().getFirst());
    routes.gather(1, Deadline.after(PATIENTLY)).addUp(shares, true, tallies::add);

    List<Integer> sums = new ArrayList<>();
    Tally.sum(tallies).forEach((_, count) -> sums.add(count));
    assertThat(sums).isEqualTo(cluster.trueSizes());
    assertThat(tallies).filteredOn(tally -> tally.limit() > 0).hasSize(9);
  }

  /// The steps are gone, so the one gateway that is left has to count.
  void expectACountThroughHubs() {
    cluster.sizes.subList(0, LAST).forEach(StandingSizes::close);
    cluster.gateways().subList(0, LAST).forEach(gateway -> cluster.network.kill(gateway.rpc()));
    cluster.growTo(5_000);
    expectTrueSizesFrom(LAST);
  }

  @Test
  void lostGroupIsNamedWhetherOrNotItHoldsTheHubs() {
    cluster.replicas(17).forEach(node -> cluster.network.pause(node.rpc()));
    cluster.growTo(2);
    // Group 17 holds hubs for the last gateway, and none for the first.
    expectRefusalToName(0, "shard 17");
    expectRefusalToName(LAST, "shard 17");
    cluster.network.heal();
    expectTrueSizesFrom(0);
  }

  @Test
  void lostGroupIsNamedByAGatewayThatIsFarBehind() {
    cluster.replicas(17).forEach(node -> cluster.network.kill(node.rpc()));
    cluster.growTo(5_000);
    expectRefusalToName(LAST, "shard 17");
  }

  @Test
  void aQueryThatWaitsForTheSizesCallsNoGroupWhileItHasTimeLeft() {
    Executor afterAWhile = CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS);
    afterAWhile.execute(() -> cluster.growTo(2));
    Deadline deadline = Deadline.after(PATIENTLY);
    cluster.sizes.getFirst().await(2, cluster.head(deadline), deadline);
    assertThat(cluster.rollCalls).doesNotContain(2L);
  }

  private void expectRefusalToName(int gateway, String shard) {
    assertThatThrownBy(() -> cluster.newestAt(gateway, Duration.ofSeconds(4)))
        .hasMessageStartingWith("no answer from " + shard + ":");
  }

  void expectTrueSizesFrom(int firstGateway) {
    for (int gateway = LAST; gateway >= firstGateway; gateway--) {
      assertThat(cluster.newestAt(gateway, PATIENTLY)).isEqualTo(cluster.trueSizes());
    }
  }
}
