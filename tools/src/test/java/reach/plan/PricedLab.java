package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Target;
import reach.bench.check.Verdict;
import reach.bench.exact.Pool;
import reach.bench.exact.Yardstick;
import reach.generate.PairSource;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// A [Lab] with prices, which scores plans against the [Yardstick].
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record PricedLab(Lab lab, PairSource source, int[] prices) {
  record Score(PlanRequest request, PlanAnswer answer, Yardstick.Bought truth, long yardstick) {
    double quality() {
      return Verdict.quality(truth.reach(), yardstick);
    }

    double costError() {
      double miss = answer.cost().subtract(truth.cost()).abs().doubleValue();
      return miss == 0 ? 0 : miss / truth.cost().doubleValue();
    }

    PlanAnswer expectThePromise(String where) {
      assertThat(quality()).as("quality of %s", where).isGreaterThanOrEqualTo(0.95);
      assertThat(answer.qualityFloor()).as("floor of %s", where).isLessThanOrEqualTo(quality());
      double most = answer.exact() ? 0 : 0.02;
      assertThat(costError()).as("cost's error of %s", where).isLessThanOrEqualTo(most);
      assertThat(Verdict.error(answer.reach(), truth.reach()))
          .as("reach's error of %s", where)
          .isLessThanOrEqualTo(most);
      assertThat(answer.cost()).as(where).isBetween(answer.costLow(), answer.costHigh());
      BigDecimal budget = request.pricing().budget();
      if (budget != null) {
        assertThat(answer.costHigh()).as(where).isLessThanOrEqualTo(budget);
      }
      if (answer.proved()) {
        assertThat(answer.qualityFloor())
            .as("proved floor of %s", where)
            .isGreaterThanOrEqualTo(0.6);
      }
      List<PlanAnswer.Pick> picks = answer.segments();
      for (int i = Math.max(1, request.include().size()); answer.exact() && i < picks.size(); i++) {
        if (picks.get(i).gain() == 0) {
          assertThat(picks.get(i).cost())
              .as("idle pick of %s", where)
              .isLessThan(picks.get(i - 1).cost());
        }
      }
      return answer;
    }
  }

  static PricedLab of(Lab lab, PairSource source, Card card, long seed) {
    var random = new SplittableRandom(seed);
    var everyone = lab.exact().audience(Target.EVERYONE);
    return new PricedLab(
        lab,
        source,
        IntStream.range(0, source.segments())
            .map(s -> card.price(everyone.gain(s), random))
            .toArray());
  }

  /// @param priceOfId negative for none
  static PricedLab of(Lab lab, PairSource source, ToIntFunction<String> priceOfId) {
    return new PricedLab(
        lab,
        source,
        IntStream.range(0, source.segments()).mapToObj(source::name).mapToInt(priceOfId).toArray());
  }

  /// For IDs that end in their prices in thousandths, as in `cars@1500`.
  static PricedLab byIds(Lab lab, PairSource source) {
    return of(
        lab,
        source,
        id -> id.contains("@") ? Integer.parseInt(id.substring(id.indexOf('@') + 1)) : -1);
  }

  Prices table() {
    var bySegment = new Int2IntOpenHashMap();
    IntStream.range(0, prices.length)
        .filter(s -> prices[s] >= 0)
        .forEach(s -> bySegment.put(s, prices[s]));
    return new Prices.Listed(bySegment);
  }

  PlanAnswer plan(PlanRequest request) {
    return lab.plan(request, SketchSpec.DEFAULT, Budgets.of(SketchSpec.DEFAULT), table());
  }

  Score score(PlanRequest request) {
    return score(request, plan(request));
  }

  Score score(PlanRequest request, long seed, Budgets budgets) {
    return score(request, lab.plan(request, Ask.seeded(seed), budgets, table()));
  }

  private Score score(PlanRequest request, PlanAnswer answer) {
    Yardstick yardstick = lab.exact().yardstick(request, prices);
    return new Score(
        request, answer, yardstick.count(Pool.known(source, Ask.ids(answer))), yardstick.reach());
  }
}
