package reach.plan.loop;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.check.Baseline;
import reach.plan.check.Likes;
import reach.plan.check.SampledCeiling;
import reach.plan.pick.Draft;
import reach.plan.pick.RowGreedy;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;
import reach.plan.screen.Field;

/// Draws a sketch and runs greedy on it, and says what sketches cost, in pairs. For one plan.
final class Sketcher {
  /// Looking up a list in every group costs about as much as this many pairs.
  static final double LIST_COST = 800;

  /// A round costs about as much as this many lists.
  static final int LISTS_IN_A_ROUND = 1_000;

  /// With rows up to this long, a sample of a target's rows is as large as one of columns that cost
  /// as much.
  static final double SHORT_ROW = 200;

  /// Near the whole, reading the rest costs less than the count that it spares.
  private static final double NEARLY_WHOLE = 0.6;

  /// A full first sample of rows has this many times [Budgets#cheapPairs]. A target with no more is
  /// read whole at once, as even one pick would need most of it.
  private static final double FIRST_ROWS = 3;

  /// It is full for this many picks, and smaller for fewer. Any plan counts as having some picks
  /// besides, as a few need more households each.
  private static final double ROWS_PICKS = 600;

  private static final int PICKS_BESIDES = 40;

  /// A target with this few households is read whole even if its rows are long.
  private static final int FEW_HOUSEHOLDS = 500;

  /// A challenge may turn out to need no likes, so they may raise a dear sketch's pairs by only
  /// this factor.
  private static final double LIKES_COST = 2;

  private final Context context;
  private final Problem problem;
  private final Candidates pool;
  private final Budgets budgets;
  private final Baseline baseline;
  private final Likes likes;

  /// The last sketch, which the next may go on from.
  private @Nullable Shortlist held;

  /// The picks of the draft on the largest sample so far, and that sample's rate. Chance can hide
  /// them from a smaller one, so they stay on each list until one as large has weighed them.
  private int[] bestKnown = new int[0];

  private double bestRate;

  private boolean drewRows;

  /// Whether capped rows have turned out to matter.
  private boolean readsGiants;

  Sketcher(Context context, Baseline baseline, Likes likes) {
    this.baseline = baseline;
    this.likes = likes;
    this.context = context;
    problem = context.problem;
    pool = problem.pool();
    budgets = context.budgets;
  }

  boolean drewRows() {
    return drewRows;
  }

  Turn columns(Sampler sampler, int[] named, double wanted, Field field) {
    int[] list = SegmentLists.join(named, bestKnown);
    double rate = wanted > NEARLY_WHOLE ? 1 : wanted;
    int[] withLikes = SegmentLists.join(list, likes.foreseen());
    boolean cheap = (sizes(withLikes) - LIKES_COST * sizes(list)) * rate <= budgets.cheapPairs();
    held = sampler.columns(cheap ? withLikes : list, rate, budgets.heldPairs(), held);
    Draft draft = held.greedy();
    SampledCeiling.note(context, draft);
    baseline.observe(draft.list());
    likes.observe(draft, /* fromRows= */ false);
    return turn(draft, field);
  }

  private Turn turn(Draft draft, Field field) {
    if (draft.sample().rate() >= bestRate) {
      bestKnown = draft.ownPicks();
      bestRate = draft.sample().rate();
    }
    return new Turn(draft, field);
  }

  Turn rows(Sampler sampler, double degree, double rate, int cap) {
    long budget = cap == Budgets.MAX_ROW ? everyRowPairs() : maxRowPairs();
    Draft draft =
        RowGreedy.of(
            context,
            sampler.rows(
                readsGiants ? pool.asFilter() : pool.filter(),
                cap,
                degree,
                rate > NEARLY_WHOLE ? 1 : rate,
                budget),
            baseline::observe);
    SampledCeiling.noteRows(context, draft);
    likes.observe(draft, /* fromRows= */ true);
    // The list of a staged sample has only what each pick adds.
    held = draft.sample().staged() ? null : draft.list();
    drewRows = true;
    return turn(draft, new Field.Rows());
  }

  /// The same with no cap, from now on. Rows are then cut even to a huge pool, since a giant may be
  /// in no candidate at all.
  Turn giantRows(Sampler sampler, double degree, double rate) {
    readsGiants = true;
    return rows(sampler, degree, rate, rowCap());
  }

  /// The share of a target that a first sample of rows takes.
  ///
  /// @param pairs in all of its rows
  double rowRate(double pairs) {
    double share = Math.min(1, (problem.k() + PICKS_BESIDES) / ROWS_PICKS);
    double rate = share * firstRows() / pairs;
    return Math.min(1, rate);
  }

  /// A target with this many households gets exact greedy if its rows hold no more pairs.
  double promisedPairs(double households) {
    double usual = budgets.cheapPairs() / 2.0;
    return households <= FEW_HOUSEHOLDS ? Math.max(usual, 0.7 * (double) maxRowPairs()) : usual;
  }

  /// Rows with this many pairs cost about as much as a screen and its suspects' columns.
  double cheapRows() {
    return 2.5 * budgets.cheapPairs();
  }

  /// A sample of rows leaves out only giants, each of which would fill a good part of it.
  int rowCap() {
    return readsGiants ? Budgets.MAX_ROW : 200 * budgets.leastCap();
  }

  /// A read of every row goes on for longer, as a part of it would be of little use.
  long everyRowPairs() {
    return budgets.heldPairs() / 4 * 5L;
  }

  double sizes(int[] segments) {
    return (double) Arrays.stream(segments).mapToLong(s -> (long) context.sizeAtMost(s)).sum();
  }

  /// What some segments' columns cost on a share of the households.
  double costOf(int[] segments, double rate) {
    return segments.length * LIST_COST + sizes(segments) * rate;
  }

  double firstRows() {
    return FIRST_ROWS * budgets.cheapPairs();
  }

  /// Rows take three times the memory of columns while they are turned.
  private long maxRowPairs() {
    return budgets.heldPairs() / 8 * 3L;
  }
}
