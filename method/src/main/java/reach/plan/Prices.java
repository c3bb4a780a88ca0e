package reach.plan;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Bounds what any choice of a shortlist's columns covers of its sample. For one thread.
///
/// Give each household a price from 0 to 1. A choice covers at most the sum of its columns' prices,
/// plus what the prices of all households lack of 1. So the dearest columns bound every choice.
/// Each pass lowers that bound, by making households dearer if none of those columns holds them,
/// and cheaper if several do. This is the Lagrangian bound with Polyak's steps.
final class Prices {
  /// Prices are whole numbers, so that the order of a column's households cannot matter.
  static final int ONE = 1 << 12;

  /// The first prices of a household that one pick holds, and that several do.
  private static final int HELD_ONCE = ONE * 3 / 5;

  private static final int HELD_OFTEN = ONE / 5;

  private static final int MAX_PASSES = 20;

  /// The passes may walk this many times the pairs that a shortlist can hold.
  private static final int LISTS = 8;

  private final Context context;
  private final Shortlist list;
  private final int[] prices;

  /// How many of the chosen columns hold each household.
  private final int[] holders;

  /// The first prices follow from a plan's picks.
  Prices(Context context, Plan plan) {
    this.context = context;
    list = plan.list();
    context.memory.hold(Memory.Use.SCREEN, 2L * Integer.BYTES * plan.sample().index.size());
    holders = new int[plan.sample().index.size()];
    choose(plan.steps().stream().mapToInt(step -> step.column()).toArray());
    prices =
        Arrays.stream(holders).map(n -> n == 0 ? ONE : n == 1 ? HELD_ONCE : HELD_OFTEN).toArray();
  }

  /// Whether prices show that no choice for a plan's slots covers more than `most` sampled
  /// households. Columns count without their weights, which could hide what a choice covers.
  ///
  /// @param unlisted the most that a segment which is not on the list adds
  static boolean ruleOut(Context context, Plan plan, double unlisted, double most) {
    Prices prices = new Prices(context, plan);
    long fixed = plan.sample().fixedCovered();
    long other = (long) Math.ceil(ONE * unlisted);
    for (int pass = 0; pass < prices.passes(); pass++) {
      long[] sums = prices.ofColumns();
      int[] places =
          Arrays.stream(dearest(context, plan, sums)).filter(p -> sums[p] > other).toArray();
      long bound =
          prices.lacking()
              + Arrays.stream(places).mapToLong(place -> sums[place]).sum()
              + other * (plan.slots() - places.length);
      if ((double) bound <= ONE * (most - (double) fixed)) {
        return true;
      }
      prices.lower(places, bound - ONE * (plan.covered() - fixed));
    }
    return false;
  }

  /// The places of as many of the dearest columns as the plan has slots.
  static int[] dearest(Context context, Plan plan, long[] sums) {
    IntComparator byName = plan.list().tieOrder(context.problem.byName());
    Best best =
        new Best(
            plan.slots(),
            (a, b) -> sums[a] == sums[b] ? byName.compare(a, b) : Long.compare(sums[b], sums[a]));
    IntStream.range(0, sums.length).forEach(best::offer);
    return best.take();
  }

  /// How many passes it may make.
  int passes() {
    return (int)
        Math.min(MAX_PASSES, (long) LISTS * context.budgets.heldPairs() / (list.pairs() + 1));
  }

  /// Each listed column's price.
  long[] ofColumns() {
    context.memory.checkpoint();
    return IntStream.range(0, list.size()).mapToLong(this::priceOf).toArray();
  }

  private long priceOf(int place) {
    long sum = 0;
    for (int household : list.column(place).households()) {
      sum += prices[household];
    }
    return sum;
  }

  /// What the prices of all households lack of 1.
  long lacking() {
    long sum = 0;
    for (int price : prices) {
      sum += ONE - price;
    }
    return sum;
  }

  /// @param places of the dearest columns
  /// @param over by how much their bound is over the plan
  void lower(int[] places, long over) {
    choose(places);
    long squares = 0;
    for (int household = 0; household < prices.length; household++) {
      long surplus = holders[household] - 1L;
      boolean stuck = prices[household] == (surplus < 0 ? ONE : 0);
      squares += stuck ? 0 : surplus * surplus;
    }
    long step = Math.ceilDiv(over, Math.max(1, squares));
    for (int household = 0; household < prices.length; household++) {
      prices[household] = Math.clamp(prices[household] - step * (holders[household] - 1), 0, ONE);
    }
  }

  private void choose(int[] places) {
    Arrays.fill(holders, 0);
    for (int place : places) {
      for (int household : list.column(place).households()) {
        holders[household]++;
      }
    }
  }
}
