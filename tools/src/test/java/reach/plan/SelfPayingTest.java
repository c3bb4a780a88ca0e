package reach.plan;

import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.generate.PairSource;
import reach.study.Lab;

/// Under `lowest` billing, a small segment can win back from a dear included one all that it costs.
class SelfPayingTest {
  @Test
  void slotsGoToSegmentsThatPayForThemselvesThoughThousandsWinBackMore(@TempDir Path dir)
      throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] single = data.fresh(300);
    int[] shared = data.fresh(700);
    data.add("dear@5000", single, shared);
    for (int home : single) {
      data.add("small/" + home + "@500", new int[] {home}, data.fresh(8));
    }
    for (int i = 0; i < 3_000; i++) {
      data.add("large/" + i + "@500", some(shared, 2, random), data.fresh(60));
    }
    for (int i = 0; i < 22_000; i++) {
      data.add("other/" + i + "@500", data.fresh(12));
    }
    Pricing pricing = new Pricing(null, 10, Billing.LOWEST, BigDecimal.valueOf(55));
    PlanRequest request = Ask.plan(200).including("dear@5000").priced(pricing).request();
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      PricedLab priced = PricedLab.byIds(lab, source);
      for (long seed = 0; seed < 3; seed++) {
        priced.score(request, seed, Budgets.of(Ask.seeded(seed))).expectThePromise("seed " + seed);
      }
    }
  }
}
