package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.generate.Generator;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.study.Lab;

/// Plans of so few picks that one missed rival breaks the promise. Most of every segment is bought
/// already, so sizes say nothing of gains.
class FewPicksTest {
  /// The pool is huge, so a sample of rows follows the first list.
  private static final Budgets ROWS = withHugePoolsFrom(5_000);

  private static final Budgets SCREENS = withHugePoolsFrom(200_000);

  private static final String[] EARLIER =
      IntStream.range(0, 20).mapToObj(number -> "earlier/" + number).toArray(String[]::new);

  private static Lab lab;

  private static Budgets withHugePoolsFrom(int segments) {
    return new Budgets(
        20_000, 133, 1_024, 60_000, 16_000_000, 1_800_000, 3_000_000, 1_500, segments);
  }

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(20_000);
    int[] bought = data.fresh(20_000);
    data.add("bought", bought);
    for (String id : EARLIER) {
      data.add(id, some(homes, 10, random));
    }
    for (int number = 0; number < 6_000; number++) {
      data.add("pool/small/" + number, some(bought, 300, random), some(homes, 40, random));
    }
    for (int number = 0; number < 5; number++) {
      data.add("pool/large/" + number, some(bought, 1_500, random), some(homes, 200, random));
    }
    for (int number = 0; number < 50; number++) {
      data.add("pool/spent/" + number, some(bought, 1_000, random), some(homes, 40, random));
    }
    int[] late = Arrays.stream(homes).filter(FewPicksTest::isLate).toArray();
    data.add("listed/rival", some(bought, 1_000, random), some(late, 260, random));
    data.add("hidden/rival", some(late, 260, random));
    data.add("fair/rival", some(homes, 228, random));
    lab = new Lab(data.source(), dir);
  }

  /// Whether the samples that start where the usual seed puts them end before a household.
  private static boolean isLate(int household) {
    long position = Household.of(Generator.householdId(household)).position();
    return !Arc.whole(0).atRate(0.25).holds(position);
  }

  @AfterAll
  static void close() {
    lab.close();
  }

  @Test
  void pickThatALargerSampleFoundIsKeptThoughASmallerOneHidesIt() {
    assertThat(quality(Ask.plan(2).from("pool/", "listed/"), ROWS, 0)).isGreaterThanOrEqualTo(0.97);
  }

  @Test
  void rivalThatAnEarlierPlansSampleHidIsFound() {
    Ask ask = Ask.plan(2).from("pool/", "hidden/").excluding(EARLIER);

    assertThat(quality(ask, ROWS, 0)).isGreaterThanOrEqualTo(0.97);
    assertThat(quality(ask, SCREENS, 0)).isGreaterThanOrEqualTo(0.97);
  }

  @Test
  void rivalThatLeadsByAnEighthIsFoundOnEverySample() {
    assertThat(LongStream.range(0, 40).boxed().toList())
        .allSatisfy(
            seed ->
                assertThat(quality(Ask.plan(2).from("pool/", "fair/"), SCREENS, seed))
                    .isGreaterThanOrEqualTo(0.95));
  }

  private static double quality(Ask ask, Budgets budgets, long seed) {
    PlanRequest request = ask.noneOf("bought").request();
    return lab.score(request, lab.plan(request, Ask.seeded(seed), budgets)).quality();
  }
}
