package reach.plan;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Greedy;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Rows;

/// Exact greedy on the whole pool, from all the rows of a small target or a small pool. There a
/// single household is a large share of the reach, so even the order of ties matters.
final class WholeTarget {
  /// The rows may take this many bytes for each pair that a shortlist can hold.
  private static final int BYTES_PER_LISTED = 16;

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

  private final Source.RowRead read;
  private final int maxPairs;
  private final HeldRows held;
  private int capped;
  private long cappedPairs;

  /// @param households a guess at how many rows there are
  /// @param degree a guess at their length
  private WholeTarget(
      Context context, Segments among, int cap, double households, double degree, int maxPairs) {
    this.context = context;
    this.maxPairs = maxPairs;
    problem = context.problem;
    Audience open = problem.audience().without(problem.include());
    read =
        new Source.RowRead(open, context.circle, Households.NONE, among, cap, households, degree);
    held = new HeldRows(maxBytes(context));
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

  static int maxPairs(Context context) {
    return context.budgets.heldPairs() / 8 * 3;
  }

  /// Empty if the rows are too many to hold.
  ///
  /// @param households a guess at the target's size
  static Optional<Outcome> plan(Context context, double households) {
    return plan(context, households, maxPairs(context));
  }

  /// The same, for a read that may go on until it has `maxPairs` or the memory for rows is full.
  static Optional<Outcome> plan(Context context, double households, int maxPairs) {
    Problem problem = context.problem;
    for (int cap = context.firstCap(); ; ) {
      WholeTarget target =
          new WholeTarget(
              context, problem.pool().filter(), cap, households, problem.meanDegree(), maxPairs);
      if (!target.read()) {
        return Optional.empty();
      }
      boolean uncap =
          target.capped > 0
              && cap < Budgets.MAX_ROW
              && (double) (target.held.pairs() + target.cappedPairs)
                  <= promisedPairs(context, target.held.households());
      Optional<Outcome> outcome = uncap ? Optional.empty() : target.pick();
      outcome.ifPresent(plan -> context.ceiling.noteGreedy(plan, target.capped));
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
    return uncapped(context, pool.asFilter(), households, degree);
  }

  /// Exact greedy among some of the pool. Empty if their rows are too many to hold.
  ///
  /// @param households a guess at how many of the target's are in those segments
  /// @param degree a guess at the length of their rows
  static Optional<Outcome> uncapped(
      Context context, Segments among, double households, double degree) {
    WholeTarget target =
        new WholeTarget(context, among, Budgets.MAX_ROW, households, degree, Integer.MAX_VALUE);
    return target.read() ? target.pick() : Optional.empty();
  }

  static long maxBytes(Context context) {
    return (long) BYTES_PER_LISTED * context.budgets.heldPairs();
  }

  private boolean read() {
    reserve();
    context.source.rows(read, this::add);
    return fits();
  }

  private boolean add(Rows page) {
    for (int row = 0; row < page.rows().size(); row++) {
      if (page.isCapped(row)) {
        capped++;
        cappedPairs += page.degrees()[row];
      }
    }
    held.add(page.rows());
    context.memory.checkpoint();
    reserve();
    return fits();
  }

  /// A query that finds no room must wait, so the guess is reserved before any read. Beyond that it
  /// goes by the true size, as where pages end must not decide whether a plan is refused.
  private void reserve() {
    double guess =
        HeldRows.bytesWithRows(read.households() * read.meanDegree(), read.households(), 0);
    context.memory.hold(
        Memory.Use.SCREEN,
        Math.max(held.bytes(), (long) Math.min((double) maxBytes(context), guess)));
  }

  private boolean fits() {
    return held.pairs() <= maxPairs && held.fits();
  }

  private void readAgain(Consumer<Lists> reader) {
    context.source.rows(
        read,
        page -> {
          context.memory.checkpoint();
          reader.accept(page.rows());
          return true;
        });
  }

  /// Empty if the cap hid too much.
  private Optional<Outcome> pick() {
    float[] weights = new float[held.segments()];
    for (int column = 0; column < weights.length; column++) {
      weights[column] = problem.pool().contains(held.segmentOf(column)) ? 1 : 0;
    }
    List<Greedy.Pick> steps =
        Greedy.pick(
            held.toColumns(this::readAgain),
            held.helpfulRows(),
            weights,
            held.households(),
            problem.slots(),
            (a, b) -> problem.byName().compare(held.segmentOf(a), held.segmentOf(b)));
    int[] picks =
        SegmentLists.join(
            problem.include(), steps.stream().mapToInt(s -> held.segmentOf(s.column())).toArray());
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
        : Optional.of(new Outcome(picks, Counts.exact(gains), held.households(), held.pairs()));
  }
}
