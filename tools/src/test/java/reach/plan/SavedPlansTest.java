package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.generate.Generator;
import reach.generate.PairSource;
import reach.plan.loop.PlanQuery;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// Questions about segments that are like the saved households of earlier plans: each has as many
/// too many on the start of the circle as a plan may.
class SavedPlansTest {
  private static final int HOMES = 4_000_000;
  private static final int COUNTIES = 32;
  private static final double LUCK = 1.037;
  private static final SketchSpec SPEC = Ask.seeded(0);
  private static final List<String> AGES =
      IntStream.range(0, 8).mapToObj(age -> "broad/age/" + age).toList();

  private static Lab lab;
  private static Prices prices;

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(HOMES);
    data.add("state", homes);
    int[] most = lucky(homes, 0.7, 0.45, random);
    // So that their sizes do not give their counts in the state away.
    int[] abroad = data.fresh(200_000);
    data.add("most", most, abroad);
    data.add("half", lucky(homes, 0.5, 0.25, random), abroad);
    int[] left = homes;
    for (int link = 0; link < 10; link++) {
      int[] bought = lucky(left, 0.12, 0.05 + 0.02 * link, random);
      data.add("chain/" + link, bought, abroad);
      left = Arrays.stream(left).filter(home -> Arrays.binarySearch(bought, home) < 0).toArray();
    }
    for (int age = 0; age < AGES.size(); age++) {
      data.add(AGES.get(age), Arrays.copyOfRange(homes, age * HOMES / 8, (age + 1) * HOMES / 8));
    }
    for (int interest = 0; interest < 14; interest++) {
      data.add("broad/interest/" + interest, SetSystem.some(homes, 1_200_000, random));
    }
    data.add("neighbour", data.fresh((HOMES - most.length) * 93 / 100));
    int[] elsewhere = data.fresh(1_000_000);
    data.add("mostly-bought", most, abroad, elsewhere);
    int[] unreached =
        Arrays.stream(homes).filter(home -> Arrays.binarySearch(most, home) < 0).toArray();
    data.add("offer/unreached", unreached, abroad);
    double share = 0.94 * unreached.length / HOMES;
    int[] rival = Arrays.stream(homes).filter(_ -> random.nextDouble() < share).toArray();
    data.add("offer/rival", rival, abroad, elsewhere);
    int[] nearlyAll = lucky(homes, 0.8, 0.45, random);
    int[] missed =
        Arrays.stream(homes).filter(home -> Arrays.binarySearch(nearlyAll, home) < 0).toArray();
    double less = 0.93 * missed.length / HOMES;
    int[] others = Arrays.stream(homes).filter(_ -> random.nextDouble() < less).toArray();
    for (int county = 0; county < COUNTIES; county++) {
      data.add("county/unreached/" + county, inCounty(missed, county), new int[] {abroad[county]});
      data.add("county/rival/" + county, inCounty(others, county), new int[] {abroad[county]});
    }
    PairSource source = data.source();
    lab = new Lab(source, dir);
    var table = new Int2IntOpenHashMap();
    IntStream.range(0, source.segments()).forEach(segment -> table.put(segment, 1_000));
    prices = new Prices.Listed(table);
  }

  private static int[] inCounty(int[] homes, int county) {
    return Arrays.stream(homes).filter(home -> home % COUNTIES == county).toArray();
  }

  /// @param chosenOn the share of the circle on which its plan chose
  private static int[] lucky(int[] homes, double share, double chosenOn, SplittableRandom random) {
    Arc start = Arc.whole(SPEC.seed()).atRate(chosenOn);
    double elsewhere = share * (1 - LUCK * chosenOn) / (1 - chosenOn);
    return Arrays.stream(homes)
        .filter(
            home -> {
              boolean chose = start.holds(Household.of(Generator.householdId(home)).position());
              return random.nextDouble() < (chose ? LUCK * share : elsewhere);
            })
        .toArray();
  }

  @AfterAll
  static void close() {
    lab.close();
  }

  private static String[] saved(String which) {
    return which.equals("chain")
        ? IntStream.range(0, 10).mapToObj(link -> "chain/" + link).toArray(String[]::new)
        : new String[] {which};
  }

  @ParameterizedTest
  @ValueSource(strings = {"most", "half", "chain"})
  void itsCountAndThatOfTheRestAreTrue(String which) {
    checkCount(List.of(saved(which)), new Target(List.of("state"), List.of(), List.of()));
    checkCount(List.of("state"), new Target(List.of(), List.of(), List.of(saved(which))));
  }

  private static void checkCount(List<String> ids, Target target) {
    ReachAnswer count = lab.reach(new ReachRequest(ids, target, false, When.NOW), SPEC);
    long truth = lab.exact().reach(ids, target);
    assertThat(count.reach()).isCloseTo(truth, withinPercentage(2));
    assertThat(truth).isBetween(count.reachLow(), count.reachHigh());
  }

  /// The eight ages reach the whole target.
  @ParameterizedTest
  @ValueSource(strings = {"most", "half", "chain"})
  void aPlanForTheRestHasATrueReachAndFloor(String which) {
    Ask ask = Ask.plan(12).from("broad/").allOf("state").noneOf(saved(which));
    for (PlanRequest request : List.of(ask.request(), ask.exact().request())) {
      Lab.Score score = lab.score(request, SPEC);
      PlanAnswer answer = score.answer();

      assertThat(score.error()).isBetween(-0.02, 0.02);
      assertThat(score.trueReach()).isBetween(answer.reachLow(), answer.reachHigh());
      assertThat(score.quality()).isGreaterThanOrEqualTo(0.95);
      assertThat(answer.qualityFloor() * (double) lab.targetHouseholds(request))
          .isLessThanOrEqualTo((double) score.trueReach());
    }
  }

  @Test
  void whatItLeftOfAStateBeatsASmallerNeighbour() {
    Ask ask = Ask.plan(1).among("state", "neighbour", "mostly-bought").noneOf("most");
    assertThat(Ask.ids(lab.plan(ask.request(), SPEC))).containsExactly("state");
  }

  @Test
  void whatItLeftIsFoundByAPrefixToo() {
    checkQuality(Ask.plan(1).from("offer/").allOf("state"));
  }

  @Test
  void whatItLeftIsFoundThoughItWasSavedByCounty() {
    checkQuality(Ask.plan(COUNTIES).from("county/").allOf("state"));
  }

  @Test
  @ExpectedToFail("no segment of an open pool is tested")
  void whatItLeftIsFoundInAnOpenPool() {
    checkQuality(Ask.plan(1).allOf("state").barring("broad/", "chain/", "county/", "most", "half"));
  }

  private static void checkQuality(Ask ask) {
    Lab.Score score = lab.score(ask.request(), SPEC);
    assertThat(score.quality())
        .isGreaterThanOrEqualTo(Math.max(0.95, score.answer().qualityFloor()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"most", "half", "chain"})
  void aPlanForTheRestKeepsToItsBudget(String which) {
    Ask ask = Ask.plan(8).from("broad/age/").allOf("state").noneOf(saved(which));
    // At a cent a household, it falls just short of seven ages.
    double budget = Math.floor(0.01 * 0.86 * (double) lab.targetHouseholds(ask.request()));
    PlanRequest request =
        ask.priced(Pricing.ofImpressions(10).withBudget(BigDecimal.valueOf(budget))).request();

    PlanAnswer answer =
        lab.answer(names -> new PlanQuery(request, names, _ -> prices, Budgets::of), SPEC);

    double cost = 0.01 * (double) lab.exact().reach(Ask.ids(answer), request.target());
    assertThat(cost).isLessThanOrEqualTo(budget);
    assertThat(answer.cost().doubleValue()).isCloseTo(cost, withinPercentage(2));
  }
}
