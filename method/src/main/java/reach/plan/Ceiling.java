package reach.plan;

import static reach.plan.Prices.ONE;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Shows by [Prices] that no choice of segments covers much more of the sample than the plan does,
/// so that no way through its ties can.
final class Ceiling {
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
    if (withUnlisted(Prices.dearest(context, plan, sums)) <= near) {
      return Shown.SAFE;
    }
    Prices prices = new Prices(context, plan);
    int last = prices.passes();
    int[] chosen = new int[list.size()];
    for (int pass = 0; pass < last; pass++) {
      long[] unweighted = prices.ofColumns();
      Arrays.setAll(sums, place -> weighted(place, unweighted[place]));
      int[] places = Prices.dearest(context, plan, sums);
      long lacking = prices.lacking();
      long bound = lacking + Arrays.stream(places).mapToLong(place -> sums[place]).sum();
      if (bound <= near) {
        return lacking + withUnlisted(places) <= near ? Shown.SAFE : Shown.NEITHER;
      }
      for (int place : places) {
        chosen[place] += pass;
      }
      prices.lower(places, bound - own);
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

  private long weighted(int place, long price) {
    return Math.round((double) price * list.column(place).weight());
  }

  /// The price of the dearest choice from some listed columns and the unlisted ones.
  private long withUnlisted(int[] places) {
    return LongStream.concat(
            Arrays.stream(places).mapToLong(place -> sums[place]), Arrays.stream(unlisted))
        .sorted()
        .skip(places.length)
        .sum();
  }
}
