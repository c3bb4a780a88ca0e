package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.plan.Budgets;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.plan.loop.PlanQuery;

/// Whatever the stores' caches and a solver's sizes have been through, a query gets the answer that
/// it would get without them.
class WarmAnswersTest {
  private static final int TURNS = 60;

  /// So small that plans on little data sample it, screen by rows and read in several pages.
  private static final Budgets SMALL =
      new Budgets(150, 10, 4, 200, 100_000, 1_800_000, 2_000, 30, 60);

  private static final List<Target> TARGETS =
      List.of(
          Target.EVERYONE,
          new Target(List.of(), List.of(), List.of("012", "020")),
          new Target(List.of(), List.of("000", "001", "002", "003", "004"), List.of()),
          new Target(List.of("001"), List.of(), List.of()),
          new Target(List.of(), List.of("002", "003"), List.of("013")),
          new Target(List.of("012"), List.of("004", "005", "006"), List.of("014")));

  private final Random random = new Random(0);

  @SuppressWarnings("NullAway.Init") // Set as each test starts.
  private ChangingCluster cluster;

  @SuppressWarnings("NullAway.Init") // Set by JUnit.
  @TempDir
  private Path dir;

  private int nested;
  private int overtaking;

  @AfterEach
  void stop() {
    cluster.close();
  }

  /// In the first case everything fits the caches, and in the last they evict all the time.
  @ParameterizedTest
  @CsvSource({"0, 60000", "1, 8000", "2, 3000", "3, 1000"})
  void warmColdAndPinnedAnswersAgreeThroughEveryEvent(int seed, int memtable) throws IOException {
    random.setSeed(seed);
    cluster = new ChangingCluster(dir, random, 1_200, memtable);
    // The stream moves on during rounds, and other queries overtake the one that waits.
    cluster.duringRound =
        () -> {
          if (random.nextInt(3) == 0) {
            event();
          }
          if (nested < 2 && random.nextInt(13) == 0) {
            nested++;
            overtaking++;
            check(plan());
            nested--;
          }
        };
    int warmTurns = 0;
    for (int turn = 0; turn < TURNS; turn++) {
      event();
      warmTurns += cluster.cachedLists() > 0 ? 1 : 0;
      check(plan());
      check(count());
    }
    assertThat(warmTurns).isGreaterThan(TURNS / 2);
    assertThat(overtaking).as("plans that started inside other queries").isGreaterThan(TURNS / 4);
  }

  private void event() {
    switch (random.nextInt(150)) {
      case 0 -> cluster.leap();
      case 1 -> cluster.seed++;
      case 2, 3, 4, 5 -> cluster.settle();
      case 6 -> cluster.grow(600);
      case 7, 8, 9, 10, 11, 12 -> cluster.grow(20);
      default -> cluster.change();
    }
  }

  private PlanQuery plan() {
    Selection pool =
        random.nextBoolean() ? null : new Selection(List.of("02", "03", "07"), List.of());
    List<String> include = random.nextInt(4) == 0 ? List.of("015") : List.of();
    int k = 2 + random.nextInt(6);
    boolean compare = random.nextBoolean();
    var request =
        new PlanRequest(k, pool, Selection.NONE, include, target(), false, compare, When.NOW);
    return new PlanQuery(request, cluster, _ -> SMALL);
  }

  private ReachQuery count() {
    List<String> segments =
        IntStream.generate(cluster::segment).limit(5).distinct().mapToObj(cluster::name).toList();
    return new ReachQuery(
        new ReachRequest(segments, target(), random.nextBoolean(), When.NOW), cluster);
  }

  private Target target() {
    return TARGETS.get(random.nextInt(TARGETS.size()));
  }

  private <A> void check(Query<A> query) {
    long at = cluster.snapshot;
    long seed = cluster.seed;
    A cold = cluster.cold(query, at, seed);
    assertThat(cluster.warm(query)).as("warm at %d", at).isEqualTo(cold);
    event();
    assertThat(cluster.pinned(query, at, seed)).as("pinned at %d", at).isEqualTo(cold);
  }
}
