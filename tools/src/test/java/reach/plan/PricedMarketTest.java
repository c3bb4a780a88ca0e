package reach.plan;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.generate.PairSource;
import reach.study.Lab;

/// Seeded questions with budgets, under both billings, against exact answers. `-Dmarket.seeds` and
/// `-Dmarket.first` choose other markets.
class PricedMarketTest {
  private static final int[] KS = {1, 2, 3, 5, 10, 30, 100};

  @TempDir Path dir;

  static LongStream seeds() {
    long first = Long.getLong("market.first", 0);
    return LongStream.range(first, first + Long.getLong("market.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void plansKeepThePromiseAmongFreeSegmentsAndResoldCopies(long seed) throws IOException {
    var market = new MarketCatalog(seed, 150_000);
    var random = new SplittableRandom(seed);
    PairSource source = market.data.source();
    try (Lab plain = new Lab(source, dir)) {
      PricedLab lab = PricedLab.byIds(plain, source);
      assertSoftly(
          softly -> {
            for (int i = 0; i < 30; i++) {
              PlanRequest request =
                  question(market, i % 2 == 0 ? Billing.HIGHEST : Billing.LOWEST, random);
              String where = "market %d, %s".formatted(seed, request);
              softly.check(() -> lab.score(request).expectThePromise(where));
            }
          });
    }
  }

  /// Its budget buys about one segment, or a share of one, or several.
  private static PlanRequest question(
      MarketCatalog market, Billing billing, SplittableRandom random) {
    int k = KS[random.nextInt(KS.length)];
    Ask ask = Ask.plan(k);
    double times = random.nextBoolean() ? 1.025 : Math.pow(5, random.nextDouble(-1, 1));
    double budget = 1 + times * draw(market, random).listPrice();
    if (random.nextInt(3) == 0) {
      ask.allOf("east");
    }
    if (k > 1 && random.nextInt(3) == 0) {
      MarketCatalog.Offer included = draw(market, random);
      ask.including(included.id());
      budget += included.listPrice();
    }
    return ask.priced(
            Pricing.ofImpressions(1_000)
                .withBilling(billing)
                .withBudget(BigDecimal.valueOf(budget)))
        .request();
  }

  private static MarketCatalog.Offer draw(MarketCatalog market, SplittableRandom random) {
    return market.offers.get((int) Math.pow(market.offers.size(), random.nextDouble()) - 1);
  }
}
