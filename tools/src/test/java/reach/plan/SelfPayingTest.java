package reach.plan;

import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.generate.PairSource;
import reach.study.Lab;

/// Under `lowest` billing, a small segment can win back from a dear included one all that it costs.
class SelfPayingTest {
  @TempDir Path dir;
  private final SetSystem data = new SetSystem();

  @ParameterizedTest
  @ValueSource(ints = {3_000, 14_000})
  void slotsGoToSegmentsThatPayForThemselvesThoughThousandsWinBackMore(int large)
      throws IOException {
    addSegments(large);
    expectThePromise(Ask.plan(200).including("dear@5000"), 55);
  }

  /// Judged by a fair share of the target, the large segments would pay for themselves too.
  @Test
  void soTheyDoInATargetThatHoldsEveryCandidateWhole() throws IOException {
    addSegments(3_000);
    data.add("target", IntStream.range(0, data.fresh(1)[0]).toArray());
    data.add("outside", data.fresh(1_500_000));
    expectThePromise(Ask.plan(200).including("dear@5000").allOf("target"), 55);
  }

  /// The large segments would pay for themselves if their households paid the dearer price.
  @Test
  void soTheyDoBesideACheaperIncludedSegment() throws IOException {
    var random = new SplittableRandom(1);
    int[] single = data.fresh(300);
    int[] shared = data.fresh(700);
    data.add("dear@5000", single).add("mid@600", shared);
    for (int home : single) {
      data.add("small/" + home + "@500", new int[] {home}, data.fresh(8));
    }
    for (int i = 0; i < 3_000; i++) {
      data.add("large/" + i + "@500", some(shared, 2, random), data.fresh(16));
    }
    addOthers();
    expectThePromise(Ask.plan(200).including("dear@5000", "mid@600"), 22);
  }

  /// The largest of them hold the same few households, whose cost can be won back only once.
  @Test
  void soTheyDoWhereTheyCompeteForTheSameSavings() throws IOException {
    var random = new Random(1);
    int homes = data.fresh(60_000).length;
    for (int price : new int[] {500, 700, 1_000, 1_500}) {
      data.add(
          "dear@" + price, random.doubles(1_000).mapToInt(x -> (int) (homes * x * x)).toArray());
    }
    for (int i = 0; i < 100_000; i++) {
      int skew = 1 + i % 2;
      String id = "x/" + i + "@" + (250 << random.nextInt(3));
      int size = (int) Math.exp(2.8 + 0.8 * random.nextGaussian()) + 1;
      data.add(id, random.doubles(size).mapToInt(x -> (int) (homes * Math.pow(x, skew))).toArray());
    }
    data.add("half", IntStream.range(0, homes / 2).map(i -> 2 * i).toArray());
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      PricedLab priced = PricedLab.byIds(lab, source);
      Pricing pricing = Pricing.ofImpressions(1_000).withBilling(Billing.LOWEST);
      Ask included = Ask.plan(1).including("dear@1500").allOf("half").priced(pricing);
      BigDecimal budget = priced.plan(included.request()).cost().multiply(new BigDecimal("1.03"));
      Ask ask = Ask.plan(300).including("dear@1500").allOf("half");
      priced.score(ask.priced(pricing.withBudget(budget)).request()).expectThePromise("the plan");
    }
  }

  private void addSegments(int large) {
    var random = new SplittableRandom(1);
    int[] single = data.fresh(300);
    int[] shared = data.fresh(700);
    data.add("dear@5000", single, shared);
    for (int home : single) {
      data.add("small/" + home + "@500", new int[] {home}, data.fresh(8));
    }
    for (int i = 0; i < large; i++) {
      data.add("large/" + i + "@500", some(shared, 2, random), data.fresh(60));
    }
    addOthers();
  }

  private void addOthers() {
    for (int i = 0; i < 22_000; i++) {
      data.add("other/" + i + "@500", data.fresh(12));
    }
  }

  private void expectThePromise(Ask ask, int budget) throws IOException {
    Pricing pricing = new Pricing(null, 10, Billing.LOWEST, BigDecimal.valueOf(budget));
    PlanRequest request = ask.priced(pricing).request();
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      PricedLab priced = PricedLab.byIds(lab, source);
      for (long seed = 0; seed < 3; seed++) {
        priced.score(request, seed, Budgets.of(Ask.seeded(seed))).expectThePromise("seed " + seed);
      }
    }
  }
}
