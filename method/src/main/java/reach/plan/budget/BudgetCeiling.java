package reach.plan.budget;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import reach.api.Billing;
import reach.plan.Problem;
import reach.plan.Tariff;
import reach.plan.pick.Shortlist;

/// The most that any plan within the budget reaches, from every pair of a pool and of the included
/// segments.
final class BudgetCeiling {
  /// Each worth that is tried is this many times the last.
  private static final double STEP = 1.2;

  private final Problem problem;
  private final Tariff tariff;
  private final Shortlist list;
  private final int[] prices;
  private final BitSet included;

  /// The least that each household pays in any plan that reaches it.
  private final int[] least;

  /// The most that a plan can spend on the households that are not included.
  private final long money;

  /// The places of the segments that some plan may afford.
  private final int[] affordable;

  BudgetCeiling(Problem problem, Tariff tariff, Shortlist list) {
    this.problem = problem;
    this.tariff = tariff;
    this.list = list;
    prices = tariff.pricesOf(list.segments);
    included = householdsOf(placesOf(problem.include()));
    boolean lowest = tariff.billing() == Billing.LOWEST;
    least = new int[list.sample.numbered()];
    Arrays.fill(least, lowest ? Tariff.MAX_PRICE : 0);
    for (int place : placesOf(lowest ? list.segments : problem.include())) {
      for (int household : list.column(place)) {
        least[household] = tariff.billing().of(least[household], prices[place]);
      }
    }
    money = tariff.budget() - included.stream().mapToLong(household -> least[household]).sum();
    affordable =
        IntStream.range(0, list.size()).filter(place -> leastCost(place) <= money).toArray();
  }

  /// @param picks of a good plan, which start with the included segments
  double beside(int[] picks, Worths worths) {
    BitSet all = householdsOf(affordable);
    all.or(included);
    double bought = Math.min(after(included, worths), after(householdsOf(placesOf(picks)), worths));
    return Math.min(all.cardinality(), Math.ceil(bought));
  }

  /// Each other household pays the price of one pick that holds it. So at any worth a plan adds no
  /// more than its money over the worth, and the highest scores that its slots can have.
  private double after(BitSet reached, Worths worths) {
    long[] gains = new long[list.size()];
    for (int place : affordable) {
      gains[place] = Arrays.stream(list.column(place)).filter(each -> !reached.get(each)).count();
    }
    double most = highestScores(gains, Double.POSITIVE_INFINITY);
    for (double worth = worths.low(); worth < worths.high(); worth *= STEP) {
      most = Math.min(most, (double) money / worth + highestScores(gains, worth));
    }
    return reached.cardinality() + most;
  }

  private double highestScores(long[] gains, double worth) {
    return Arrays.stream(affordable)
        .mapToDouble(place -> (double) gains[place] * Math.max(0, 1 - prices[place] / worth))
        .sorted()
        .skip(Math.max(0, affordable.length - problem.slots()))
        .sum();
  }

  private long leastCost(int place) {
    return Arrays.stream(list.column(place))
        .mapToLong(
            each ->
                tariff.billing().of(least[each], prices[place])
                    - (included.get(each) ? least[each] : 0L))
        .sum();
  }

  private int[] placesOf(int[] segments) {
    return Arrays.stream(segments).map(list::placeOf).toArray();
  }

  private BitSet householdsOf(int[] places) {
    var households = new BitSet();
    Arrays.stream(places)
        .flatMap(place -> Arrays.stream(list.column(place)))
        .forEach(households::set);
    return households;
  }
}
