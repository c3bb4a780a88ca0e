package reach.standing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.plan.Budgets;
import reach.plan.PlanQuery;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.plan.Source;
import reach.plan.SourceCache;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Columns;
import reach.sketch.Household;
import reach.sketch.Households;

/// Whatever the sketches have been through, a query gets from them what the shards would give.
class StandingSketchesTest {
  /// So small that plans on little data sample it, screen by rows and read in several pages.
  private static final Budgets SMALL = new Budgets(150, 10, 4, 200, 100_000, 2_000, 30, 60);

  private static final List<Target> TARGETS =
      List.of(
          Target.EVERYONE,
          new Target(List.of(), List.of(), List.of("012", "020")),
          new Target(List.of(), List.of("000", "001", "002", "003", "004"), List.of()),
          new Target(List.of("001"), List.of(), List.of()),
          new Target(List.of(), List.of("002", "003"), List.of("013")),
          new Target(List.of("012"), List.of("004", "005", "006"), List.of("014")));

  private static final List<Audience> AUDIENCES =
      List.of(
          Audience.EVERYONE,
          new Audience(new int[0], new int[0], new int[] {12}),
          new Audience(new int[] {1}, new int[0], new int[0]),
          new Audience(new int[0], new int[] {2, 3}, new int[] {13}),
          new Audience(
              new int[0], List.of(new int[] {4, 5, 6}, new int[] {12, 13}), new int[] {14}));

  private final Random random = new Random(0);

  @SuppressWarnings("NullAway.Init") // Set as each test starts.
  private ChangingCluster cluster;

  @SuppressWarnings("NullAway.Init") // Set by JUnit.
  @TempDir
  private Path dir;

  private int nested;

  @AfterEach
  void stop() {
    cluster.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("reach.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void warmColdAndPinnedPlansAgreeThroughEveryEvent(int seed) {
    live(seed, 60, () -> checkPlan(request(TARGETS.get(random.nextInt(TARGETS.size())))));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyKindOfReadEqualsTheShards(int seed) {
    live(seed, 120, this::checkReads);
  }

  /// The stream moves on during rounds, and other queries overtake the one that waits.
  private void live(int seed, int turns, Runnable check) {
    start(seed);
    cluster.duringRound =
        () -> {
          if (random.nextInt(8) == 0) {
            event();
          }
          if (nested < 2 && random.nextInt(40) == 0) {
            nested++;
            check.run();
            nested--;
          }
        };
    for (int turn = 0; turn < turns; turn++) {
      event();
      check.run();
    }
    assertThat(cluster.sketches.hits()).isGreaterThan(turns / 2);
  }

  private void start(int seed) {
    random.setSeed(seed);
    try {
      cluster = new ChangingCluster(dir, random, 1_200);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void event() {
    cluster.nanos += Duration.ofMillis(700).toNanos();
    switch (random.nextInt(150)) {
      case 0 -> cluster.leap();
      case 1 -> cluster.seed++;
      case 2, 3 -> cluster.changeNarrowly();
      case 4 -> cluster.budget = 250_000L + random.nextInt(200_000);
      case 5 -> cluster.budget = 64 << 20;
      case 6 -> cluster.grow(600);
      case 7, 8, 9, 10, 11, 12 -> cluster.grow(20);
      default -> cluster.change();
    }
  }

  private PlanRequest request(Target target) {
    Selection pool =
        random.nextBoolean() ? null : new Selection(List.of("02", "03", "07"), List.of());
    List<String> include = random.nextInt(4) == 0 ? List.of("015") : List.of();
    return new PlanRequest(
        2 + random.nextInt(6),
        pool,
        Selection.NONE,
        include,
        target,
        false,
        random.nextBoolean(),
        When.NOW);
  }

  private PlanAnswer checkPlan(PlanRequest request) {
    long at = cluster.snapshot;
    long seed = cluster.seed;
    Query.Job<PlanAnswer> job = cluster.survey(new PlanQuery(request, cluster, _ -> SMALL));
    PlanAnswer cold = job.run(cluster.setting(at, seed, SourceCache.NONE));
    PlanAnswer warm;
    try (var lease = cluster.sketches.lease(at, seed)) {
      warm = job.run(cluster.setting(at, seed, lease));
    }
    PlanAnswer pinned = job.run(cluster.setting(at, seed, SourceCache.NONE));
    for (PlanAnswer other : List.of(cold, pinned)) {
      assertThat(warm).usingRecursiveComparison().ignoringFields("sketch.rounds").isEqualTo(other);
    }
    return warm;
  }

  private void checkReads() {
    long at = cluster.snapshot;
    Arc circle = Arc.whole(cluster.seed);
    Audience target = AUDIENCES.get(random.nextInt(AUDIENCES.size()));
    Source shards = shards();
    double guess = random.nextInt(4) == 0 ? 1_000 : 100;
    var scope = new SourceCache.Scope(target, guess, random.nextInt(8) > 0, 4, 400, _ -> {});
    try (var lease = cluster.sketches.lease(at, cluster.seed)) {
      Source standing = lease.before(shards, scope);
      // Arcs grow with time, so that sketches are often shallow and must deepen.
      double deepest = Math.min(1, (double) (at % 64 + 1) / 48);
      for (int left = 5; left > 0; left--) {
        Function<Source, Object> read = randomRead(target, circle.atRate(deepest), shards);
        assertThat(read.apply(standing)).isEqualTo(read.apply(shards));
        cluster.duringRound.run();
      }
    }
  }

  /// The source that a query on the newest snapshot would read the shards with.
  private Source shards() {
    AtomicReference<Source> taken = new AtomicReference<>();
    SourceCache taking =
        (shards, _) -> {
          taken.set(shards);
          return shards;
        };
    Runnable usual = cluster.duringRound;
    cluster.duringRound = () -> {};
    var request = new ReachRequest(List.of("012"), Target.EVERYONE, true, When.NOW);
    cluster
        .survey(new ReachQuery(request, cluster))
        .run(cluster.setting(cluster.snapshot, 0, taking));
    cluster.duringRound = usual;
    return Objects.requireNonNull(taken.get());
  }

  private Function<Source, Object> randomRead(Audience target, Arc within, Source fresh) {
    Audience audience = random.nextBoolean() ? target : target.without(new int[] {16, 17});
    Arc start = within.withLength(random.nextLong(within.length()) + 1);
    Arc arc = random.nextBoolean() ? start : start.part(random.nextInt(3), 3);
    int[] segments = IntStream.generate(cluster::segment).limit(25).distinct().toArray();
    Segments pool = new Segments.Pool(RoaringBitmap.bitmapOfUnordered(segments));
    Segments cut = random.nextBoolean() ? pool : new Segments.All();
    int cap = 2 + random.nextInt(8);
    return switch (random.nextInt(7)) {
      case 0 -> source -> boxed(source.sizes(segments));
      case 1 -> source -> boxed(source.lengths(audience, segments, arc));
      case 2 -> source -> boxed(source.count(audience, new Segments.Ranked(segments), arc));
      case 3 -> source -> boxed(source.count(audience, cut, arc));
      case 4 -> source -> columns(source, audience, arc, segments);
      default -> {
        List<Household> covered = columns(fresh, target, start, new int[] {16}).columns.getFirst();
        Households listed =
            new Households(
                covered.stream().mapToLong(Household::position).toArray(),
                covered.stream().mapToInt(Household::placement).toArray());
        var read = new Source.RowRead(target.without(new int[] {16}), arc, listed, cut, cap, 99, 5);
        yield source -> rows(source, read);
      }
    };
  }

  private static List<Long> boxed(long[] values) {
    return Arrays.stream(values).boxed().toList();
  }

  private record ColumnsRead(List<List<Household>> columns, List<Long> sampled) {}

  private static ColumnsRead columns(Source source, Audience audience, Arc arc, int[] segments) {
    ColumnsRead found = new ColumnsRead(new ArrayList<>(), new ArrayList<>());
    source.columns(
        new Source.ColumnRead(audience, arc, segments, new double[segments.length], 100, true),
        new Source.ColumnReader() {
          @Override
          public boolean page(int first, Columns page) {
            assertThat(first).isEqualTo(found.columns.size());
            if (first == 0) {
              found.sampled.add(page.sampled());
            }
            for (int column = 0; column < page.columns().size(); column++) {
              found.columns.add(
                  inOrder(page.households().select(page.columns().copyOf(column)), arc).toList());
            }
            return true;
          }

          @Override
          public boolean tooLong(int place) {
            throw new AssertionError("no column here is long");
          }
        });
    return found;
  }

  private static Stream<Household> inOrder(Households households, Arc arc) {
    return Arrays.stream(households.orderOn(arc))
        .mapToObj(i -> new Household(households.positions()[i], households.placements()[i]));
  }

  private static List<String> rows(Source source, Source.RowRead read) {
    List<String> rows = new ArrayList<>();
    source.rows(
        read,
        page -> {
          for (int row = 0; row < page.households().size(); row++) {
            rows.add(
                "%d %d %s"
                    .formatted(
                        page.households().positions()[row],
                        page.degrees()[row],
                        Arrays.stream(page.rows().copyOf(row)).sorted().boxed().toList()));
          }
          return true;
        });
    return rows.stream().sorted().toList();
  }

  @Test
  void mostWarmPlansOnEveryoneNeedNoRoundThoughThePairsChange() {
    start(1);
    PlanRequest request = everything(Target.EVERYONE);
    int withoutRounds = 0;
    for (int turn = 0; turn < 12; turn++) {
      cluster.change();
      withoutRounds += checkPlan(request).sketch().rounds() == 0 ? 1 : 0;
    }
    assertThat(withoutRounds).isGreaterThan(6);
  }

  @Test
  void aNarrowTargetGetsItsOwnSketchOnlyOnceItIsUsedAgain() {
    start(2);
    PlanRequest request = everything(TARGETS.get(3));
    checkPlan(request);
    assertThat(cluster.sketches.count()).isZero();
    checkPlan(request);
    assertThat(cluster.sketches.count()).isOne();
    // Each fill is bounded, so this one brings the last rows.
    checkPlan(request);
    assertThat(checkPlan(request).sketch().rounds()).isZero();
  }

  @Test
  void afterANarrowStepNothingDeeperIsFilledForAWhile() {
    start(3);
    PlanRequest request = everything(Target.EVERYONE);
    checkPlan(request);
    cluster.changeWithoutPairs();
    long filled = cluster.sketches.filledBytes();
    checkPlan(request);
    assertThat(cluster.sketches.filledBytes()).isEqualTo(filled);
    cluster.nanos += Duration.ofSeconds(5).toNanos();
    checkPlan(request);
    assertThat(cluster.sketches.filledBytes()).isGreaterThan(filled);
  }

  @Test
  void itKeepsWithinItsBudgetAsThatFalls() {
    start(4);
    for (cluster.budget = 600_000; cluster.budget > 10_000; cluster.budget -= 30_000) {
      cluster.change();
      assertThat(cluster.sketches.bytes()).isLessThanOrEqualTo(cluster.budget);
      checkPlan(request(TARGETS.get(random.nextInt(TARGETS.size()))));
      assertThat(cluster.sketches.bytes()).isLessThanOrEqualTo(cluster.budget);
    }
    assertThat(cluster.sketches.filledBytes()).isPositive();
  }

  private static PlanRequest everything(Target target) {
    return new PlanRequest(3, null, Selection.NONE, List.of(), target, false, false, When.NOW);
  }
}
