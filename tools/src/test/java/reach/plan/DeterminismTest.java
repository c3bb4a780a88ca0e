package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.Ask.plan;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Billing;
import reach.api.PlanAnswer;
import reach.api.Pricing;
import reach.change.PairBatch;
import reach.names.FixedNames;
import reach.plan.loop.PlanQuery;
import reach.question.Tally;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.study.OneProcess;

/// An answer depends on the pairs, the spec and the question, and on nothing else.
class DeterminismTest {
  /// Spreads the numbers over several of a bitmap's containers.
  private static final int UNUSED_NAMES = 150_000;

  private static final List<Ask> QUESTIONS =
      List.of(
          plan(50),
          plan(300).from("s/1", "s/2"),
          plan(30).from("s/29"),
          plan(40).including("s/900", "s/3"),
          plan(100).allOf("s/0"),
          plan(60).from("s/1").allOf("s/2"),
          plan(500).anyOf("s/5", "s/6").noneOf("s/1"),
          plan(20).noneOf("s/0", "s/1"),
          plan(200).noneOf("s/0").proved(),
          plan(200).priced(new Pricing(null, 10, Billing.HIGHEST, BigDecimal.valueOf(60))),
          plan(80).allOf("s/0").priced(new Pricing(null, 10, Billing.LOWEST, BigDecimal.TEN)));
  private static final List<Budgets> BUDGETS =
      List.of(Ask.SMALL_BUDGETS, Budgets.of(SketchSpec.DEFAULT));

  private record Pair(Household household, String segment) {}

  @TempDir Path dir;
  private List<Ask> questions = QUESTIONS;
  private List<Budgets> allBudgets = BUDGETS;

  /// More than a ranking holds, with many ties.
  private int segments = 30_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardingBatchingOrderAndNumberingChangeNothing(boolean onePlacement) throws IOException {
    Random random = new Random(1);
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 300_000; i++) {
      Household household = Household.of("h" + (int) (60_000 * Math.pow(random.nextDouble(), 2)));
      pairs.add(
          new Pair(
              onePlacement ? new Household(household.position(), 12_345) : household,
              "s/" + (int) (segments * Math.pow(random.nextDouble(), 3))));
    }
    compareShardings(pairs, random);
  }

  /// Such a pool is sampled by whole rows, on arcs that depend on the sum of all sizes.
  @Test
  void layoutChangesNothingForAHugePool() throws IOException {
    Random random = new Random(2);
    segments = 260_000;
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 1_200_000; i++) {
      Household household = Household.of("h" + (int) (20_000 * Math.pow(random.nextDouble(), 3)));
      int segment =
          i % 4 == 0 ? (int) (40 * Math.pow(random.nextDouble(), 2)) : random.nextInt(segments);
      pairs.add(new Pair(household, "s/" + segment));
    }
    questions =
        List.of(
            plan(50).allOf("s/0"),
            plan(100).barring("s/1").allOf("s/30", "s/31"),
            plan(300).anyOf("s/38").noneOf("s/0", "s/1", "s/2"),
            plan(300)
                .excluding(IntStream.range(0, 40).mapToObj(i -> "s/" + i).toArray(String[]::new)),
            plan(300).barring("s/3", "s/4").noneOf("s/0", "s/1"),
            plan(60).allOf("s/20").proved());
    compareShardings(pairs, random);
  }

  /// Such plans read wide lists, the first of which is in the order of its numbers.
  @Test
  void layoutChangesNothingAmongVeryManyLikeSegments() throws IOException {
    Random random = new Random(3);
    segments = 40_000;
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 1_200_000; i++) {
      Household household = Household.of("h" + random.nextInt(120_000));
      pairs.add(new Pair(household, "s/" + (i % 16 == 0 ? 0 : random.nextInt(segments))));
    }
    questions = List.of(plan(300).noneOf("s/0"), plan(10).allOf("s/0"), plan(60).allOf("s/0"));
    allBudgets =
        List.of(
            new Budgets(20_000, 133, 1_024, 15_000, 16_000_000, 1_800_000, 300_000, 4_000, 5_000));
    compareShardings(pairs, random);
  }

  /// Such plans follow the yardstick's runs, whose leaders tie.
  @Test
  void layoutChangesNothingForPricedPlansAmongLikeSegments() throws IOException {
    Random random = new Random(4);
    segments = 3_000;
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 100 * segments; i++) {
      pairs.add(new Pair(Household.of("h" + random.nextInt(3_000)), "s/" + i / 100));
    }
    questions =
        List.of(
            plan(20).priced(new Pricing(null, 1_000, Billing.HIGHEST, BigDecimal.valueOf(5_000))),
            plan(20)
                .including("s/3")
                .noneOf("s/0")
                .priced(new Pricing(null, 1_000, Billing.LOWEST, BigDecimal.valueOf(1_200))));
    allBudgets = List.of(Ask.SMALL_BUDGETS);
    compareShardings(pairs, random);
  }

  /// Which segments a full shortlist leaves out must not follow their numbers.
  @Test
  void layoutChangesNothingWhereShortlistsAreCut() throws IOException {
    segments = 4_700;
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 500 * 30; i++) {
      pairs.add(new Pair(Household.of("core" + i % 30), "s/" + i / 30));
    }
    for (int i = 0; i < 4_200 * 20; i++) {
      pairs.add(new Pair(Household.of("h" + i), "s/" + (500 + i / 20)));
    }
    var spec = new SketchSpec(0, 40_000, 12, 4_000_000, SketchSpec.SOLVER_VERSION);
    allBudgets = List.of(ScaledBoundsTest.scaled(spec, 40), ScaledBoundsTest.scaled(spec, 80));
    questions = List.of(plan(40), plan(30).noneOf("s/100"));
    compareShardings(pairs, new Random(3));
  }

  /// The target lies in the bands far more than their sizes suggest. Their rows are too many to
  /// hold under the first budgets.
  @Test
  void layoutChangesNothingOnExactGreedysPath() throws IOException {
    Random random = new Random(4);
    segments = 3_001;
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      Household household = Household.of("h" + i);
      pairs.add(new Pair(household, i < 8_000 ? "s/0" : "s/1"));
      for (int model = 0; i < 8_000 && model < 50; model++) {
        pairs.add(new Pair(household, "s/" + (2 + 50 * model + random.nextInt(50))));
      }
    }
    allBudgets =
        Stream.of(90_000, 150_000, 400_000, 1_200_000)
            .map(
                held -> new Budgets(20_000, 133, 64, 15_000, held, 1_800_000, 60_000, 1_500, 5_000))
            .toList();
    questions = List.of(plan(30).excluding("s/0", "s/1").allOf("s/0"));
    compareShardings(pairs, random);
  }

  /// A large pick thins the sample, so that only probes show the bands' families. Their ties are
  /// many, and a challenger that beats greedy is the answer.
  @Test
  void layoutChangesNothingWhereACrowdIsProbed() throws IOException {
    Random random = new Random(5);
    segments = 2_403;
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 45_000; i++) {
      Household household = Household.of("h" + i);
      pairs.add(new Pair(household, i % 50 == 0 ? "s/0" : "s/1"));
      for (int model = 0; i < 15_000 && model < 40; model++) {
        pairs.add(new Pair(household, "s/" + (2 + 60 * model + random.nextInt(60))));
      }
      if (i >= 15_000) {
        pairs.add(new Pair(household, "s/2402"));
      }
    }
    questions = List.of(plan(41).excluding("s/0", "s/1"), plan(56).excluding("s/1").noneOf("s/0"));
    compareShardings(pairs, random);
  }

  private void compareShardings(List<Pair> pairs, Random random) throws IOException {
    List<Object> first = answers(pairs, new Sharding(1, 1), 1, random);
    pairs.addAll(List.copyOf(pairs.subList(0, 50_000)));
    assertThat(answers(pairs, new Sharding(7, 7), 7, random)).isEqualTo(first);
    assertThat(answers(pairs, new Sharding(600, 24), 600, random)).isEqualTo(first);
  }

  /// For a pinned snapshot, a cluster's solver has only the sizes that the query names.
  private static Query<PlanAnswer> pinned(Query<PlanAnswer> query) {
    return new Query<>() {
      @Override
      public RoaringBitmap segments() {
        return query.segments();
      }

      @Override
      public Job<PlanAnswer> survey(SizeTable sizes) {
        return query.survey(only(query.segments(), sizes));
      }
    };
  }

  private static SizeTable only(RoaringBitmap named, SizeTable sizes) {
    Tally.Builder tally = new Tally.Builder();
    named.forEach((int segment) -> tally.add(segment, sizes.sizeOf(segment)));
    SizeTable table = new SizeTable();
    table.add(tally.build(sizes.population()));
    return table;
  }

  /// A few levels, so that many segments tie.
  private Prices pricesOf(Names names) {
    var prices = new Int2IntOpenHashMap();
    IntStream.range(0, segments).forEach(i -> prices.put(names.find("s/" + i), 500 + i % 4 * 300));
    return new Prices.Listed(prices);
  }

  private List<Object> answers(List<Pair> pairs, Sharding sharding, int parts, Random random)
      throws IOException {
    List<String> numbering =
        new ArrayList<>(
            IntStream.range(0, UNUSED_NAMES + segments + parts).mapToObj(i -> "s/" + i).toList());
    Collections.shuffle(numbering, random);
    Collections.shuffle(pairs, random);
    Names names = FixedNames.of(numbering);
    List<PairBatch> batches = Stream.generate(PairBatch::new).limit(parts).toList();
    for (Pair pair : pairs) {
      batches.get(random.nextInt(parts)).add(pair.household, names.find(pair.segment));
    }
    List<Object> answers = new ArrayList<>();
    try (OneProcess product = new OneProcess(Files.createTempDirectory(dir, "stores"), sharding)) {
      product.add(batches.subList(0, parts / 2));
      product.flush();
      batches.subList(parts / 2, parts).forEach(batch -> product.add(List.of(batch)));
      for (Budgets budgets : allBudgets) {
        for (Ask ask : questions) {
          Query<PlanAnswer> query =
              new PlanQuery(ask.request(), names, _ -> pricesOf(names), _ -> budgets);
          PlanAnswer answer = product.answer(parts == 7 ? pinned(query) : query, Ask.seeded(5));
          answers.add(
              List.of(
                  answer.segments(),
                  answer.reachLow(),
                  answer.reachHigh(),
                  answer.qualityFloor(),
                  answer.proved(),
                  answer.sketch().sampledHouseholds(),
                  answer.sketch().pairs()));
        }
      }
    }
    return answers;
  }
}
