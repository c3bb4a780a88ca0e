package reach.plan;

import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Shows that no choice of segments covers much more of the sample than the plan does, so that no
/// way through its ties can.
///
/// Give each household a price from 0 to 1. A choice covers at most the sum of its columns' prices,
/// plus what the prices of all households lack of 1. So the dearest columns bound every choice.
/// Each pass lowers that bound, by making households dearer if none of those columns holds them,
/// and cheaper if several do. This is the Lagrangian bound with Polyak's steps.
final class Ceiling {
  /// Prices are whole numbers, so that the order of a column's households cannot matter.
  private static final int ONE = 1 << 12;

  /// The first prices of a household that one pick holds, and that several do.
  private static final int HELD_ONCE = ONE * 3 / 5;

  private static final int HELD_OFTEN = ONE / 5;

  private static final int MAX_PASSES = 20;

  /// The passes may walk this many times the pairs that a shortlist can hold.
  private static final int LISTS = 8;

  /// The bound is near if it is within this share of the plan. The plan's overfit comes on top.
  private static final double NEAR = 0.025;

  /// A guess at the best choice must beat the plan by this factor.
  private static final double BETTER = 1.025;

  /// What a column's gain counts for besides, if it was among the dearest in every later pass.
  private static final float FAVOUR = 1;

  enum Shown {
    /// No choice from the whole pool is far better than the plan.
    SAFE,
    /// Some choice from the list is.
    BEATEN,
    NEITHER
  }

  private final Context context;
  private final Plan plan;
  private final Shortlist list;

  /// Each listed column's price.
  private final long[] sums;

  /// The most that the largest unlisted segments can cost, by their sizes.
  private final long[] unlisted;

  private int[] prices = new int[0];

  /// How many of the chosen columns hold each household.
  private int[] holders = new int[0];

  private Ceiling(Context context, Plan plan) {
    this.context = context;
    this.plan = plan;
    list = plan.list();
    sums = new long[list.size()];
    Candidates pool = context.problem.pool();
    var listed = new IntOpenHashSet(SegmentLists.join(plan.sample().fixed, list.segments()));
    int[] largest = pool.largest();
    int beyond = pool.count() > largest.length ? pool.sizeOf(largest[largest.length - 1]) : 0;
    unlisted =
        IntStream.concat(
                Arrays.stream(largest).filter(s -> !listed.contains(s)).map(pool::sizeOf),
                IntStream.generate(() -> beyond))
            .limit(plan.slots())
            .mapToLong(size -> Math.round(ONE * plan.sample().rate() * size))
            .toArray();
  }

  static Shown of(Context context, Plan plan) {
    return new Ceiling(context, plan).lower();
  }

  private Shown lower() {
    long own = Math.round(ONE * (plan.value() - plan.sample().fixedCovered()));
    long near = own + Math.round(NEAR * ONE * plan.value());
    // With every price at 1, lengths suffice.
    Arrays.setAll(
        sums, place -> weighted(place, (long) ONE * list.column(place).households().length));
    if (withUnlisted(dearest()) <= near) {
      return Shown.SAFE;
    }
    context.memory.hold(Memory.Use.SCREEN, 2L * Integer.BYTES * plan.sample().index.size());
    holders = new int[plan.sample().index.size()];
    choose(plan.steps().stream().mapToInt(step -> step.column()).toArray());
    prices =
        Arrays.stream(holders).map(n -> n == 0 ? ONE : n == 1 ? HELD_ONCE : HELD_OFTEN).toArray();
    long passes = (long) LISTS * context.budgets.heldPairs() / (list.pairs() + 1);
    int last = (int) Math.min(passes, MAX_PASSES);
    int[] chosen = new int[list.size()];
    for (int pass = 0; pass < last; pass++) {
      context.memory.checkpoint();
      Arrays.setAll(sums, this::priceOf);
      int[] places = dearest();
      long lacking = lacking();
      long bound = lacking + Arrays.stream(places).mapToLong(place -> sums[place]).sum();
      if (bound <= near) {
        return lacking + withUnlisted(places) <= near ? Shown.SAFE : Shown.NEITHER;
      }
      for (int place : places) {
        chosen[place] += pass;
      }
      choose(places);
      reprice(bound - own);
    }
    return guess(chosen, last * (last - 1) / 2) > BETTER * plan.value()
        ? Shown.BEATEN
        : Shown.NEITHER;
  }

  /// The value of greedy's picks if it favours the columns that were often the dearest. The bound
  /// stays high on most dense data, where a mix of fractions beats any real choice.
  private double guess(int[] chosen, int most) {
    float[] weights = new float[list.size()];
    for (int place = 0; place < weights.length; place++) {
      weights[place] =
          list.column(place).weight() * (1 + FAVOUR * chosen[place] / Math.max(1, most));
    }
    return plan.sample().fixedCovered()
        + list.greedy(weights, plan.slots(), context.problem.byName()).stream()
            .mapToDouble(
                pick -> (double) pick.households().length * list.column(pick.column()).weight())
            .sum();
  }

  /// What the prices of all households lack of 1.
  private long lacking() {
    long sum = 0;
    for (int price : prices) {
      sum += ONE - price;
    }
    return sum;
  }

  private long priceOf(int place) {
    long sum = 0;
    for (int household : list.column(place).households()) {
      sum += prices[household];
    }
    return weighted(place, sum);
  }

  private long weighted(int place, long price) {
    return Math.round((double) price * list.column(place).weight());
  }

  private int[] dearest() {
    IntComparator byName = list.tieOrder(context.problem.byName());
    Best best =
        new Best(
            plan.slots(),
            (a, b) -> sums[a] == sums[b] ? byName.compare(a, b) : Long.compare(sums[b], sums[a]));
    IntStream.range(0, sums.length).forEach(best::offer);
    return best.take();
  }

  /// The price of the dearest choice from some listed columns and the unlisted ones.
  private long withUnlisted(int[] places) {
    return LongStream.concat(
            Arrays.stream(places).mapToLong(place -> sums[place]), Arrays.stream(unlisted))
        .sorted()
        .skip(places.length)
        .sum();
  }

  private void choose(int[] places) {
    Arrays.fill(holders, 0);
    for (int place : places) {
      for (int household : list.column(place).households()) {
        holders[household]++;
      }
    }
  }

  /// @param over by how much the bound is over the plan
  private void reprice(long over) {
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
}
