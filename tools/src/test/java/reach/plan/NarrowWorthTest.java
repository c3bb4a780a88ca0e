package reach.plan;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.generate.PairSource;
import reach.study.Lab;

/// A budget that buys four segments, where only a narrow range of worths spends it well.
class NarrowWorthTest {
  /// For the last slot, `better` overtakes `cheap` at a worth just under that at which `dear` does,
  /// which does not fit. A sample may swap those two worths.
  @Test
  void planLooksJustPastTheWorthAtWhichTheBudgetBarsAPick(@TempDir Path dir) throws IOException {
    var data = new SetSystem();
    IntStream.range(0, 3).forEach(i -> data.add("first" + i + "@1310", data.fresh(12_000)));
    data.add("cheap@1210", data.fresh(9_000)).add("better@1350", data.fresh(12_100));
    data.add("dear@1550", data.fresh(23_000));
    data.add("giant@9000", data.fresh(600_000)).add("bought", data.fresh(10));
    Pricing pricing = new Pricing(null, 10, Billing.HIGHEST, BigDecimal.valueOf(650));
    PlanRequest request = Ask.plan(4).noneOf("bought").priced(pricing).request();
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      PricedLab priced = PricedLab.byIds(lab, source);
      for (long seed = 0; seed < 60; seed++) {
        priced.score(request, seed, Budgets.of(Ask.seeded(seed))).expectThePromise("seed " + seed);
      }
    }
  }
}
