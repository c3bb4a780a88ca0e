package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Greedy;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Rows;
import reach.wire.Radix;

/// Exact greedy on the whole pool, from all the rows of a small target or a small pool. There a
/// single household is a large share of the reach, so even the order of ties matters.
final class WholeTarget {
  /// A pair is sorted as a long, and may be a column of its own.
  private static final int BYTES_PER_PAIR = 44;

  /// In a target with more pairs than are promised exact greedy, capped households may be this
  /// share of the reach. They are counted, but choose nothing.
  private static final double CAPPED_SHARE = 0.006;

  /// A target with this few households is read whole even if its rows are long.
  private static final int FEW_HOUSEHOLDS = 500;

  /// [#mayBeSmall] looks at about this many households.
  private static final int PROBED = 400;

  /// It lets no row count for more than this part of what a small target would show, so that one
  /// shows [#TOO_MANY] times that less than once in a million.
  private static final double ROW_PART = 0.01;

  private static final double TOO_MANY = 1.6;

  private final Context context;
  private final Problem problem;

  /// Each pair as `segment << 32 | household`.
  private final LongArrayList pairs = new LongArrayList();

  private int households;
  private int capped;
  private long cappedPairs;

  private WholeTarget(Context context) {
    this.context = context;
    problem = context.problem;
  }

  /// Whether reading every row should cost no more than a few screens.
  static boolean suits(Context context, double households) {
    double pairs = households * (context.problem.meanDegree() + 4);
    return pairs <= context.budgets.cheapPairs() / 2.0
        || (households <= FEW_HOUSEHOLDS && pairs <= maxPairs(context) * 0.7);
  }

  /// Whether the target's own rows may be few enough to be promised exact greedy, whatever the mean
  /// row is. It samples their degrees, unless the pilot has shown too many households.
  ///
  /// @param households a guess at the target's size
  static boolean mayBeSmall(Context context, Plan pilot, double households) {
    Audience audience = context.problem.audience();
    double seen = Math.max((double) pilot.covered(), pilot.sample().householdsAtLeast());
    double allowed = promisedPairs(context, households);
    if (audience.isEveryone()
        || seen > TOO_MANY * Math.max(1 / ROW_PART, allowed * pilot.sample().rate())) {
      return false;
    }
    for (double rate = Math.min(1, PROBED / households); ; rate = Math.min(1, 8 * rate)) {
      double expected = allowed * rate;
      double most = TOO_MANY * expected;
      DoubleSummaryStatistics degrees = new DoubleSummaryStatistics();
      Arc arc = context.circle.atRate(rate);
      context.source.rows(
          new Source.RowRead(audience, arc, Households.NONE, new Segments.All(), 0, PROBED, 0),
          page -> {
            Arrays.stream(page.degrees())
                .forEach(
                    degree ->
                        degrees.accept(Math.min(degree, Math.floor(ROW_PART * expected) + 1)));
            return degrees.getSum() <= most + 1 / ROW_PART;
          });
      if (degrees.getSum() > most + 1 / ROW_PART) {
        return false;
      }
      if (rate == 1 || degrees.getCount() >= PROBED / 2) {
        return true;
      }
    }
  }

  /// A target with this many households gets exact greedy if its rows hold no more pairs.
  private static double promisedPairs(Context context, double households) {
    double usual = context.budgets.cheapPairs() / 2.0;
    return households <= FEW_HOUSEHOLDS ? Math.max(usual, maxPairs(context) * 0.7) : usual;
  }

  /// Whether this many rows should be few enough to hold.
  static boolean mayFit(Context context, double households) {
    return households * context.problem.meanDegree() <= maxPairs(context) * 0.7;
  }

  static int maxPairs(Context context) {
    return context.budgets.heldPairs() / 8 * 3;
  }

  /// Empty if the rows are too many to hold.
  ///
  /// @param households a guess at the target's size
  static Optional<Outcome> plan(Context context, double households) {
    Problem problem = context.problem;
    for (int cap = context.firstCap(); ; ) {
      WholeTarget target = new WholeTarget(context);
      if (!target.read(problem.pool().filter(), cap, households, problem.meanDegree())) {
        return Optional.empty();
      }
      boolean uncap =
          target.capped > 0
              && cap < Budgets.MAX_ROW
              && (double) (target.pairs.size() + target.cappedPairs)
                  <= promisedPairs(context, target.households);
      Optional<Outcome> outcome = uncap ? Optional.empty() : target.pick();
      if (outcome.isPresent() || cap == Budgets.MAX_ROW) {
        return outcome;
      }
      cap = uncap ? Budgets.MAX_ROW : Context.raised(cap);
    }
  }

  /// Reads every row, cut to the pool. Empty if they are too many to hold.
  static Optional<Outcome> ofSmallPool(Context context) {
    Candidates pool = context.problem.pool();
    double households = Math.min((double) pool.pairsIfFew(), context.problem.targetBound());
    double degree = (double) pool.pairsIfFew() / Math.max(1, households);
    WholeTarget target = new WholeTarget(context);
    return target.read(pool.asFilter(), Budgets.MAX_ROW, households, degree)
        ? target.pick()
        : Optional.empty();
  }

  private boolean read(Segments filter, int cap, double guess, double meanDegree) {
    Audience open = problem.audience().without(problem.include());
    context.source.rows(
        new Source.RowRead(open, context.circle, Households.NONE, filter, cap, guess, meanDegree),
        this::add);
    return pairs.size() <= maxPairs(context);
  }

  private boolean add(Rows page) {
    Lists rows = page.rows();
    long most = Math.min(maxPairs(context), (long) pairs.size() + rows.entries().length);
    context.memory.hold(Memory.Use.SCREEN, BYTES_PER_PAIR * most);
    for (int row = 0; row < rows.size() && pairs.size() <= maxPairs(context); row++) {
      for (int i = rows.start(row); i < rows.end(row); i++) {
        pairs.add((long) rows.entries()[i] << 32 | households);
      }
      households++;
      if (page.isCapped(row)) {
        capped++;
        cappedPairs += page.degrees()[row];
      }
    }
    return pairs.size() <= maxPairs(context);
  }

  /// Empty if the cap hid too much.
  private Optional<Outcome> pick() {
    IntArrayList segments = new IntArrayList();
    Lists columns = invert(segments);
    float[] weights = new float[segments.size()];
    Arrays.fill(weights, 1);
    List<Greedy.Pick> steps =
        Greedy.pick(
            columns,
            weights,
            households,
            problem.slots(),
            (a, b) -> problem.byName().compare(segments.getInt(a), segments.getInt(b)));
    int[] picks =
        SegmentLists.join(
            problem.include(), steps.stream().mapToInt(s -> segments.getInt(s.column())).toArray());
    long[] gains = steps.stream().mapToLong(step -> step.households().length).toArray();
    long seen = Arrays.stream(gains).sum();
    if (capped > 0 || problem.include().length > 0) {
      gains = context.source.count(problem.audience(), new Segments.Ranked(picks), context.circle);
    }
    long reach = Arrays.stream(gains).sum();
    long cappedCovered = Arrays.stream(gains).skip(problem.include().length).sum() - seen;
    boolean hidden =
        picks.length < problem.k()
            ? capped - cappedCovered > Plan.UNFILLED * reach
            : capped > CAPPED_SHARE * reach;
    return hidden
        ? Optional.empty()
        : Optional.of(new Outcome(picks, Counts.exact(gains), households, pairs.size()));
  }

  /// The columns of the pool's segments, which it also lists.
  private Lists invert(IntArrayList segments) {
    long[] sorted = Radix.sortByHighHalf(pairs.elements(), pairs.size());
    IntArrayList starts = new IntArrayList();
    int[] entries = new int[pairs.size()];
    int count = 0;
    for (int from = 0, to = 0; from < pairs.size(); from = to) {
      int segment = (int) (sorted[from] >>> 32);
      int start = count;
      for (; to < pairs.size() && sorted[to] >>> 32 == segment; to++) {
        entries[count++] = (int) sorted[to];
      }
      if (problem.pool().contains(segment)) {
        segments.add(segment);
        starts.add(start);
      } else {
        count = start;
      }
    }
    starts.add(count);
    return new Lists(starts.toIntArray(), entries);
  }
}
