package reach.plan.loop;

import java.util.Optional;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Problem;
import reach.plan.Ranking;
import reach.plan.ReachCounter;
import reach.plan.SegmentLists;
import reach.plan.pick.Blocks;
import reach.plan.pick.Draft;
import reach.plan.pick.Sample;
import reach.plan.pick.Sampler;
import reach.plan.screen.Doubt;
import reach.plan.screen.Field;
import reach.plan.screen.Screen;
import reach.sketch.Sketch;

/// Chooses which sketch to draw next. For one plan.
final class Drafter {

  /// The first list has this many of the largest segments for each pick, and a few besides.
  private static final int LISTED_PER_PICK = 4;

  private static final int LISTED_BESIDES = 64;

  /// If the `k` largest hold the mean household this many times, far fewer picks will reach nearly
  /// everyone. The first list then has at most so many others.
  private static final double SATURATED = 30;

  private static final int MOST_UNPICKED = 3_000;

  /// Guesses from sizes leave out overlaps, and are about this much too high.
  private static final double GUESSED = 0.8;

  /// If a list's contenders have this share of its pairs, leaving the others out saves too little.
  private static final double NEARLY_ALL = 0.7;

  /// Spare slots are likely to cover the rest of a target that has no more households for each.
  private static final double FILLED_PER_SLOT = 3;

  /// A first list that may be the last is worth this many times the pairs of one that is not.
  private static final double FINAL_LIST = 3;

  /// A first list may have [Budgets#cheapPairs] for so many segments, as looking them up costs
  /// twice that.
  private static final double BUDGET_LISTS = 1_500;

  /// The rest is drawn on a sample this many times as large. Its columns are short, so they can
  /// grow more than its rows.
  private static final double REST_OF_COLUMNS = 3;

  private static final double REST_OF_ROWS = 2.5;

  /// Even for one spare slot, fewer open households than this would show too little.
  private static final int OPEN_BESIDES = 50;

  /// The households that a full draft leaves have short rows, of about this part of the mean.
  private static final double OPEN_ROW = 0.3;

  /// A sample of which the picks cover this many households shows all that spare slots could add.
  private static final double REST_COVERED = 50_000;

  /// Spare slots go to giant households too, once those are this share of the reach.
  private static final double HIDDEN = 0.001;

  /// More rows leave fewer contenders. They are read if this part of the contenders' cost buys at
  /// least this many times the last rows.
  private static final double NARROWING = 0.3;

  private static final double MORE_ROWS = 3;

  /// The groups go through a contender's households outside the target too. If that costs more than
  /// a first sample of rows, the sample falls to this part of the usual one.
  private static final double DEAR_SAMPLE = 0.7;

  /// A dropped segment comes back if it beats a new pick by this many deviations of a gain. Both
  /// gains have noise, so that is two of their difference.
  private static final double AHEAD = 3;

  private final Context context;
  private final ReachCounter counter;
  private final Problem problem;
  private final Candidates pool;
  private final Budgets budgets;
  private final SampleSize size;
  private final Sketcher sketcher;
  private final Widener widener;

  private boolean readEveryRow;

  Drafter(
      Context context,
      ReachCounter counter,
      SampleSize size,
      Sketcher sketcher,
      Handover handover) {
    this.counter = counter;
    this.context = context;
    this.size = size;
    problem = context.problem;
    pool = problem.pool();
    budgets = context.budgets;
    this.sketcher = sketcher;
    widener = new Widener(context, size, sketcher, handover);
  }

  /// A target with short rows gets a sample of those. Any other gets the columns of the largest
  /// segments, or of all that may beat a predicted last gain.
  Turn first() {
    Sampler sampler = Sampler.of(context);
    double degree = problem.meanDegree();
    if (problem.audience().isSelective() && pool.isHuge()) {
      double pairs = sampler.households() * degree;
      if (pairs <= sketcher.promisedPairs(sampler.households()) || degree <= Sketcher.SHORT_ROW) {
        boolean whole =
            pairs <= Math.max(sketcher.firstRows(), sketcher.promisedPairs(sampler.households()));
        return sketcher.rows(
            sampler, degree, whole ? 1 : sketcher.rowRate(pairs), sketcher.rowCap());
      }
    }
    // As if segments were unrelated, but for a copy of each.
    int slots = problem.slots();
    int[] ranked = pool.largest();
    double fair = sampler.households() / (double) problem.population();
    double covers = sampler.guessPairs(problem.largest()) / (sampler.households() + 1);
    double share = -StrictMath.expm1(-covers);
    double lastGain =
        GUESSED
            * pool.sizeOf(ranked[Math.min(2 * slots, ranked.length) - 1])
            * (slots == 1 ? 1 : 1 - share)
            * fair;
    int usual = LISTED_PER_PICK * problem.k() + LISTED_BESIDES;
    int width = covers > SATURATED ? Math.min(usual, problem.k() + MOST_UNPICKED) : usual;
    Optional<int[]> all =
        pool.largerThan(lastGain)
            .filter(large -> large.length <= width + Sketcher.LISTS_IN_A_ROUND);
    int[] list =
        all.map(large -> SegmentLists.join(SegmentLists.first(ranked, 2 * slots + 8), large))
            .orElseGet(() -> SegmentLists.first(ranked, width));
    // A list that a screen will replace is worth less.
    double budget =
        (all.isPresent() ? FINAL_LIST : Math.clamp(list.length / BUDGET_LISTS, 1, FINAL_LIST))
            * budgets.cheapPairs();
    double rate =
        Math.min(
            size.aim / (GUESSED * sampler.households() * share), budget / sampler.guessPairs(list));
    return sketcher.columns(
        sampler, list, rate, new Field.Largest(all.isPresent() ? lastGain : Double.MAX_VALUE));
  }

  /// A sketch that should leave less doubt, or nothing after a [Handover].
  Optional<Turn> better(Turn last, Doubt doubt) {
    Draft draft = last.draft();
    if (draft.sample().isWhole() && draft.uncovered() < FILLED_PER_SLOT * draft.spareSlots()) {
      Turn filled = rest(last);
      if (filled.draft().sample().isWhole() && filled.draft().spareSlots() > 0) {
        // Slots are still spare, so the picks reach everyone that the pool holds.
        return Optional.of(filled);
      }
    }
    double rate = size.next(draft, doubt, last.field() instanceof Field.Screened);
    if (rate > 0.5 && canReadEveryRow(draft, sketcher.cheapRows())) {
      return Optional.of(exact(draft));
    }
    Blocks blocks = Blocks.of(draft);
    if (doubt.isSettled()) {
      return Optional.of(deeper(last, blocks, doubt, rate));
    }
    return widener.wider(last, blocks, doubt, rate);
  }

  /// The picks and their contenders, on a larger sample. If the last sketch was full, the picks
  /// that it measured well are fixed, which shortens every other column.
  private Turn deeper(Turn last, Blocks blocks, Doubt doubt, double rate) {
    Draft draft = last.draft();
    int[] picks = draft.ownPicks();
    Sampler sampler = Sampler.after(context, draft, size.stepsToFix(draft));
    int room = picks.length + widener.width(draft);
    if (last.field() instanceof Field.Rows
        && draft.sample().staged()
        && !draft.sample().cutShort()) {
      return sketcher.rows(sampler, draft.list().cutDegree(), rate, sketcher.rowCap());
    }
    if (last.field() instanceof Field.Rows) {
      return afterRows(sampler, blocks, doubt, rate, room);
    }
    int[] list = SegmentLists.join(picks, blocks.contenders(context, Blocks.CLOSE).best(room));
    int[] all = draft.list().segments;
    if (last.field() instanceof Field.Largest
        && sketcher.sizes(list) > NEARLY_ALL * sketcher.sizes(all)) {
      return sketcher.columns(sampler, all, rate, last.field());
    }
    Field field = Doubt.narrowed(context, draft, last.field(), blocks.leastGains(Blocks.CLOSE));
    // The others lost to the last picks, which says nothing of new ones. A draft that turns to a
    // family needs the members that the last one had no use for.
    while (true) {
      Turn next = sketcher.columns(sampler, list, rate, field);
      Blocks retraced = Blocks.of(draft.list().followSegments(next.draft().picks()));
      int[] ahead = next.draft().list().unlisted(retraced.contenders(context, -AHEAD).all());
      if (ahead.length == 0 || next.draft().sample().cutShort()) {
        return next;
      }
      int[] close = retraced.contenders(context, Blocks.CLOSE).best(all.length);
      list = SegmentLists.join(list, close);
    }
  }

  /// The columns of the segments that came close on a sample of rows, or more rows if those are far
  /// cheaper.
  private Turn afterRows(Sampler sampler, Blocks blocks, Doubt doubt, double rate, int room) {
    Draft draft = blocks.draft();
    Sample last = draft.sample();
    Ranking close = blocks.contenders(context, Blocks.FAR);
    int[] list = SegmentLists.join(draft.ownPicks(), close.best(room));
    double pairs = sketcher.sizes(list) * rate;
    double degree = draft.list().cutDegree();
    double rows =
        Math.min(sketcher.firstRows() / degree, NARROWING * pairs / (degree + Screen.ROW_COST));
    double rowRate = Math.min(rate, rows / last.open());
    if (rowRate > MORE_ROWS * last.rate() && !last.cutShort()) {
      return sketcher.rows(sampler, degree, rowRate, sketcher.rowCap());
    }
    boolean dear = pairs > sketcher.firstRows() && size.isThin(draft) && rate < 1;
    return sketcher.columns(
        sampler,
        list,
        dear ? DEAR_SAMPLE * rate : rate,
        Widener.asScreen(blocks, list, close.scoreAfter(room), doubt));
  }

  /// Fixes the picks of a draft with spare slots, and goes on with the households that they leave.
  Turn rest(Turn last) {
    Draft draft = last.draft();
    Sampler sampler = Sampler.after(context, draft, draft.steps().size());
    double rate = draft.sample().rate();
    double degree = draft.list().cutDegree();
    double cost = pool.count() * Sketcher.LIST_COST + pool.pairsAtMost() * rate;
    if (!pool.isHuge() && cost < 2 * sketcher.cheapRows() + draft.spareSlots() * degree) {
      return sketcher.columns(
          sampler, pool.leaders(), REST_OF_COLUMNS * rate, new Field.Largest(0));
    }
    // Unless the sample already leaves enough households, only a larger one can show more.
    double wanted = FILLED_PER_SLOT * draft.spareSlots() + OPEN_BESIDES;
    if (last.field() instanceof Field.Rows || draft.uncovered() < wanted) {
      double enough = Math.min(wanted / sampler.households(), rate * REST_COVERED / draft.value());
      rate = Math.max(REST_OF_ROWS * rate, enough);
    }
    // A whole sample also counts the picks, so it costs no more than their exact count.
    if (counter.isExactFor(draft.reach())
        && sampler.households() * (degree + Screen.ROW_COST) < sketcher.cheapRows()) {
      rate = 1;
    }
    // The same cap would hide the same households again.
    return (double) draft.sample().capped() > HIDDEN * draft.value()
        ? sketcher.giantRows(sampler, OPEN_ROW * degree, rate)
        : sketcher.rows(sampler, OPEN_ROW * degree, rate, sketcher.rowCap());
  }

  /// A draft on a list no longer than a screen's. Rows and [WideLists] give far more columns, and
  /// swaps and the challenge need only those that came close.
  Draft trimmed(Turn turn) {
    Draft draft = turn.draft();
    int room = Candidates.ranked(draft.slots()) + Sketcher.LISTS_IN_A_ROUND;
    if (!(turn.field() instanceof Field.Rows || widener.readsWideLists())
        || draft.list().size() <= room) {
      return draft;
    }
    return draft.among(Blocks.of(draft).contenders(context, Blocks.FAR).best(room));
  }

  /// Whether the target is promised exact greedy, or may be.
  boolean isSmallTarget(Draft draft) {
    Sample sample = draft.sample();
    double promised = sketcher.promisedPairs(sample.open());
    return !readEveryRow
        && !problem.audience().isEveryone()
        && !sample.staged()
        && (sample.census().mayHoldAtMost(promised)
            || (!pool.isHuge()
                && sample.open() * (problem.meanDegree() + Sketch.HOUSEHOLD_WEIGHT) <= promised));
  }

  /// Whether the open households' rows hold no more than so many pairs, and were not tried before.
  boolean canReadEveryRow(Draft draft, double pairs) {
    return !readEveryRow
        && draft.sample().open() * draft.list().cutDegree()
            <= Math.min(pairs, (double) sketcher.everyRowPairs());
  }

  /// A sketch of the whole target for exact greedy: the columns of all segments that are large
  /// enough for a step, or every row if that costs less.
  Turn exact(Draft draft) {
    Sample last = draft.sample();
    double least = Math.max(0, SmallPool.FALL * draft.lastGain() / last.rate() - 1);
    double rows = last.open() * (draft.list().degree() + Screen.ROW_COST);
    Optional<int[]> large = pool.largerThan(least).filter(all -> sketcher.costOf(all, 1) < rows);
    if (large.isPresent()
        && !last.cutShort()
        && (!last.isWhole() || draft.list().unlisted(large.get()).length > 0)) {
      return sketcher.columns(
          Sampler.like(context, last),
          SegmentLists.join(draft.ownPicks(), large.get()),
          1,
          new Field.Largest(least));
    }
    readEveryRow = true;
    return sketcher.rows(Sampler.like(context, last), draft.list().cutDegree(), 1, Budgets.MAX_ROW);
  }
}
