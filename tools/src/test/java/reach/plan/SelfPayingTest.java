package reach.plan;

import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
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
