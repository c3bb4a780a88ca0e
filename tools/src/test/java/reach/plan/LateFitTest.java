package reach.plan;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.Billing;
import reach.api.Pricing;
import reach.generate.PairSource;
import reach.study.Lab;

/// A budget under `lowest` billing that buys one or two segments, in a pool that must be screened.
class LateFitTest {
  @TempDir Path dir;

  /// `wider` lists at 5.95, but adds only 1.40 to the 3.36 of `cheap`.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void planFindsADearSegmentThatFitsOnlyAfterARunnerUp(int seed) throws IOException {
    var data = new SetSystem();
    int[] town = data.fresh(2_500);
    data.add("town", town).add("single@280", Arrays.copyOfRange(town, 100, 115));
    data.add("cheap@240", Arrays.copyOf(town, 14));
    data.add("wider@350", Arrays.copyOfRange(town, 1, 18));
    data.add("small@250", Arrays.copyOfRange(town, 200, 210));
    data.add("tiny@270", Arrays.copyOfRange(town, 300, 307));
    var random = new SplittableRandom(seed);
    for (int i = 0; i < 10; i++) {
      data.add("ward" + i + "@550", Arrays.copyOfRange(town, 500 + 200 * i, 700 + 200 * i));
    }
    for (int i = 0; i < 12_000; i++) {
      int size = 1 + (int) (50 * random.nextExponential());
      long price = 10 * Math.round(15 * StrictMath.pow(size, 0.25) * random.nextDouble(0.8, 1.2));
      data.add(i + "@" + price, data.fresh(size));
    }
    Pricing pricing =
        Pricing.ofImpressions(1_000).withBilling(Billing.LOWEST).withBudget(BigDecimal.valueOf(5));
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      PricedLab.byIds(lab, source)
          .score(Ask.plan(8).allOf("town").priced(pricing).request())
          .expectThePromise("the plan");
    }
  }
}
