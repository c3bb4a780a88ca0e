package reach.bench.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.api.Billing;
import reach.api.Pricing;
import reach.plan.Ask;
import reach.plan.SetSystem;

class YardstickTest {
  private static final int SEGMENTS = 25;

  /// The rule as it is written: every step bills every candidate afresh.
  private static final class Plain {
    private final PairIndex index;
    private final int[] prices;
    private final Billing billing;
    private boolean barred;

    Plain(PairIndex index, int[] prices, Billing billing) {
      this.index = index;
      this.prices = prices;
      this.billing = billing;
    }

    Map<Integer, Integer> paid(List<Integer> picks) {
      Map<Integer, Integer> paid = new HashMap<>();
      picks.forEach(
          s -> Arrays.stream(index.members(s)).forEach(h -> paid.merge(h, prices[s], billing::of)));
      return paid;
    }

    static int cost(Map<Integer, Integer> paid) {
      return paid.values().stream().mapToInt(price -> price).sum();
    }

    int run(List<Integer> include, int k, double worth, double money) {
      List<Integer> picks = new ArrayList<>(include);
      barred = false;
      while (picks.size() < k) {
        var before = paid(picks);
        int best = -1;
        double bestScore = 0;
        double topScore = 0;
        for (int segment = 0; segment < SEGMENTS; segment++) {
          var after = paid(Stream.concat(picks.stream(), Stream.of(segment)).toList());
          double score = after.size() - before.size() - (cost(after) - cost(before)) / worth;
          topScore = Math.max(topScore, score);
          if (cost(after) <= money && score > bestScore) {
            best = segment;
            bestScore = score;
          }
        }
        barred |= topScore > bestScore;
        if (best < 0) {
          break;
        }
        picks.add(best);
      }
      return paid(picks).size();
    }

    int reach(List<Integer> include, int k, double money) {
      int most = run(include, k, Double.POSITIVE_INFINITY, money);
      double low = prices[0];
      double high = 16.0 * prices[SEGMENTS - 1 - include.size()];
      for (int i = 0; i < 10; i++) {
        double worth = Math.sqrt(low * high);
        most = Math.max(most, run(include, k, worth, money));
        high = barred ? worth : high;
        low = barred ? low : worth;
      }
      return most;
    }
  }

  @ParameterizedTest
  @EnumSource
  void shortcutsChangeNoReach(Billing billing) {
    for (int seed = 0; seed < 150; seed++) {
      var random = new SplittableRandom(seed);
      SetSystem data = new SetSystem();
      int[] all = data.fresh(100);
      for (int segment = 0; segment < SEGMENTS; segment++) {
        data.add("s" + (10 + segment), SetSystem.some(all, random.nextInt(1, 40), random));
      }
      int[] prices = random.ints(SEGMENTS, 100, 5_000).sorted().toArray();
      List<Integer> include = seed % 3 == 0 ? List.of(SEGMENTS - 1) : List.of();
      int k = random.nextInt(2, 10);
      int budget = random.nextInt(5, 300);
      PairIndex index = new PairIndex(data.source());
      var request =
          Ask.plan(k)
              .including(include.stream().map(s -> "s" + (10 + s)).toArray(String[]::new))
              .request()
              .withPricing(new Pricing(null, 1_000, billing, BigDecimal.valueOf(budget)));
      assertThat(new ExactGreedy(index).yardstick(request, prices).reach())
          .as("seed %d", seed)
          .isEqualTo(new Plain(index, prices, billing).reach(include, k, 0.98 * 1_000 * budget));
    }
  }
}
