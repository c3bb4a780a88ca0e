package reach.plan.loop;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Problem;
import reach.plan.Ranking;
import reach.plan.SegmentLists;
import reach.plan.check.Baseline;
import reach.plan.check.SampledCeiling;
import reach.plan.pick.Blocks;
import reach.plan.pick.Draft;
import reach.plan.pick.RowGreedy;
import reach.plan.pick.Sample;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;
import reach.plan.screen.Doubt;
import reach.plan.screen.Field;
import reach.plan.screen.Screen;
import reach.plan.screen.Sight;
import reach.sketch.Sketch;

/// Chooses which sketch to draw, draws it, and runs greedy on it. Costs are in pairs. For one plan.
final class Drafter {
  /// Greedy's draft on a sketch, and how that sketch's segments were chosen.
  record Turn(Draft draft, Field field) {}

  /// Looking up a list in every group costs about as much as this many pairs.
  private static final double LIST_COST = 200;

  /// A round costs about as much as this many lists.
  static final int LISTS_IN_A_ROUND = 2_500;

  /// With rows up to this long, a sample of a target's rows is as large as one of columns that cost
  /// as much.
  private static final double SHORT_ROW = 200;

  /// The first list has this many of the largest segments for each pick, and a few besides.
  private static final int LISTED_PER_PICK = 4;

  private static final int LISTED_BESIDES = 64;

  /// A screen names this many suspects for each slot, and these besides.
  private static final int SUSPECTS_PER_SLOT = 3;

  private static final int SUSPECTS_BESIDES = 300;

  /// This part of the suspects are the stronger ones. See [Doubt].
  private static final double STRONGER = 0.3;

  /// This part of the suspects' places goes to the best of each kind, so that copies of one segment
  /// leave room for others.
  private static final double KINDS = 0.4;

  /// A listed segment stays if it came within this many deviations of a pick.
  private static final double CLOSE = 2;

  /// A first screen reads fewer rows if less than this share of the reach is at stake.
  private static final double FULL_STAKE = 0.12;

  /// Guesses from sizes leave out overlaps, and are about this much too high.
  private static final double GUESSED = 0.8;

  /// A longer list seldom lowers the last gain by more than this share.
  private static final double FALL = 0.9;

  /// If a list's contenders have this share of its pairs, leaving the others out saves too little.
  private static final double NEARLY_ALL = 0.7;

  /// Spare slots are likely to cover the rest of a target that has no more households for each.
  private static final double FILLED_PER_SLOT = 3;

  /// Near the whole, reading the rest costs less than the count that it spares.
  private static final double NEARLY_WHOLE = 0.6;

  /// A first sample of rows is full for this many picks, and smaller for fewer. Any plan counts as
  /// having some picks besides, as a few need more households each.
  private static final double ROWS_PICKS = 300;

  private static final int PICKS_BESIDES = 40;

  /// A first list that may be the last is worth this many times the pairs of one that is not.
  private static final double FINAL_LIST = 3;

  /// So many contenders stay on the list beside a screen's suspects.
  private static final int KEPT_PER_SLOT = 2;

  private static final int KEPT_BESIDES = 30;

  /// With fewer than this part of its hits, a screen would see too little to settle anything.
  private static final double LEAST_EFFORT = 0.3;

  /// Dear rows may name up to this many suspects for one pick, and half as many for these slots, as
  /// each miss then matters less.
  private static final double MOST_SUSPECTS = 4_500;

  private static final double HALVING_SLOTS = 150;

  /// The rest is drawn on a sample this many times as large. Its columns are short, so they can
  /// grow more than its rows.
  private static final double REST_OF_COLUMNS = 8;

  private static final double REST_OF_ROWS = 2.5;

  /// Even for one spare slot, fewer open households than this would show too little.
  private static final int OPEN_BESIDES = 50;

  /// A target with this few households is read whole even if its rows are long.
  private static final int FEW_HOUSEHOLDS = 500;

  private final Context context;
  private final Problem problem;
  private final Candidates pool;
  private final Budgets budgets;
  private final SampleSize size;
  private final Baseline baseline;

  /// Multiplies a screen's rows and suspects. It doubles whenever a screen leaves doubt.
  private double power = 1;

  private int screens;
  private boolean readEveryRow;

  Drafter(Context context, SampleSize size, Baseline baseline) {
    this.baseline = baseline;
    this.context = context;
    this.size = size;
    problem = context.problem;
    pool = problem.pool();
    budgets = context.budgets;
  }

  /// A target with short rows gets a sample of those. Any other gets the columns of the largest
  /// segments, or of all that may beat a predicted last gain.
  Turn first() {
    Sampler sampler = Sampler.of(context);
    double degree = problem.meanDegree();
    if (problem.audience().isSelective() && pool.isHuge()) {
      double pairs = sampler.households() * degree;
      double wanted =
          Math.min(cheapRows(), cheapRows() * (problem.k() + PICKS_BESIDES) / ROWS_PICKS);
      if (pairs <= promisedPairs(sampler.households()) || degree <= SHORT_ROW) {
        double rate = wanted / pairs;
        boolean whole = rate > NEARLY_ALL || pairs <= promisedPairs(sampler.households());
        return rows(sampler, degree, whole ? 1 : rate, rowCap());
      }
    }
    // As if segments were unrelated, but for a copy of each.
    int slots = problem.slots();
    int[] ranked = pool.largest();
    double fair = sampler.households() / (double) problem.population();
    double share =
        -StrictMath.expm1(-sampler.guessPairs(problem.largest()) / (sampler.households() + 1));
    double lastGain =
        GUESSED
            * pool.sizeOf(ranked[Math.min(2 * slots, ranked.length) - 1])
            * (slots == 1 ? 1 : 1 - share)
            * fair;
    int width = LISTED_PER_PICK * problem.k() + LISTED_BESIDES;
    Optional<int[]> all =
        pool.largerThan(lastGain).filter(large -> large.length <= width + LISTS_IN_A_ROUND);
    int[] list =
        all.map(large -> SegmentLists.join(SegmentLists.first(ranked, 2 * slots + 8), large))
            .orElseGet(() -> SegmentLists.first(ranked, width));
    // A list that a screen will replace is worth less.
    double budget = (all.isPresent() ? FINAL_LIST : 1) * budgets.cheapPairs();
    double rate =
        Math.min(
            size.aim / (GUESSED * sampler.households() * share), budget / sampler.guessPairs(list));
    return columns(
        sampler, list, rate, new Field.Largest(all.isPresent() ? lastGain : Double.MAX_VALUE));
  }

  /// A sketch that should leave less doubt.
  Turn better(Turn last, Doubt doubt) {
    Draft draft = last.draft;
    if (draft.sample().isWhole() && draft.uncovered() < FILLED_PER_SLOT * draft.spareSlots()) {
      Turn filled = rest(last);
      if (filled.draft.sample().isWhole() && filled.draft.spareSlots() > 0) {
        // Slots are still spare, so the picks reach everyone that the pool holds.
        return filled;
      }
    }
    double rate = size.next(draft, doubt, last.field instanceof Field.Screened);
    if (rate > 0.5 && canReadEveryRow(draft, cheapRows())) {
      return everyRow(draft);
    }
    Blocks blocks = Blocks.of(draft);
    if (doubt.isSettled()) {
      return deeper(last, blocks, doubt, rate);
    }
    power *= last.field instanceof Field.Screened ? 2 : 1;
    return screened(blocks, doubt, rate);
  }

  /// The picks and their contenders, on a larger sample. If the last sketch was full, the picks
  /// that it measured well are fixed, which shortens every other column.
  private Turn deeper(Turn last, Blocks blocks, Doubt doubt, double rate) {
    Draft draft = last.draft;
    int[] picks = draft.ownPicks();
    Sampler sampler = Sampler.after(context, draft, size.stepsToFix(draft));
    int room = picks.length + width(draft);
    if (last.field instanceof Field.Rows) {
      Ranking.Choice close = blocks.contenders(context, Blocks.FAR).choose(room, 0);
      int[] list = SegmentLists.join(picks, close.segments());
      return columns(sampler, list, rate, asScreen(blocks, list, close.bestLeftOut(), doubt));
    }
    int[] list = SegmentLists.join(picks, blocks.contenders(context, CLOSE).best(room));
    int[] all = draft.list().segments;
    return last.field instanceof Field.Largest && sizes(list) > NEARLY_ALL * sizes(all)
        ? columns(sampler, all, rate, last.field)
        : columns(
            sampler, list, rate, new Field.Settled(doubt.outside(), blocks.leastGains(CLOSE)));
  }

  /// A sample's rows were a screen of every step, whose suspects are the contenders on a new list.
  ///
  /// @param leftOut the deviations by which the best of the others passed a bar
  private static Field asScreen(Blocks blocks, int[] list, double leftOut, Doubt doubt) {
    Draft draft = blocks.draft();
    double rate = draft.sample().rate();
    double deviations = Math.max(-Blocks.FAR, leftOut);
    // A segment in fewer rows than any that has a column was never a contender.
    Shortlist shown = draft.list();
    int fewest = IntStream.range(0, shown.size()).map(p -> shown.column(p).length).min().orElse(1);
    double[] keeps = new double[blocks.last() + 1];
    Arrays.fill(keeps, rate);
    double[] cuts =
        Arrays.stream(blocks.bars())
            .map(bar -> Math.sqrt(Math.max(fewest - 0.5, bar + deviations * Math.sqrt(bar)) / rate))
            .toArray();
    boolean complete =
        leftOut == Double.NEGATIVE_INFINITY
            && draft.lastGain() - CLOSE * Math.sqrt(draft.lastGain()) >= fewest;
    int[] picks = draft.ownPicks();
    int stronger = picks.length + (int) (STRONGER * (list.length - picks.length));
    return new Field.Screened(
        picks,
        complete ? list : SegmentLists.first(list, stronger),
        new Sight(blocks.ends(), keeps, cuts),
        doubt.outside());
  }

  /// The picks, their closest contenders, and either every segment that is large enough to matter
  /// or a screen's suspects, whichever costs less.
  private Turn screened(Blocks blocks, Doubt doubt, double rate) {
    Draft draft = blocks.draft();
    Sampler sampler = Sampler.like(context, draft.sample());
    int[] picks = draft.ownPicks();
    int[] kept =
        SegmentLists.join(
            picks,
            blocks.contenders(context, CLOSE).best(KEPT_PER_SLOT * draft.slots() + KEPT_BESIDES));
    double effort = power > 1 ? power : Math.clamp(doubt.outside() / FULL_STAKE, LEAST_EFFORT, 1);
    Screen screen = new Screen(context, blocks, effort, rate);
    // The suspects may cost as much as the rows that named them.
    double each = LIST_COST + sizes(kept) / Math.max(1, kept.length) * rate / 2;
    double widest = MOST_SUSPECTS * power / (1 + draft.slots() / HALVING_SLOTS);
    int width =
        (int) Math.max(width(draft), Math.min(Math.min(widest, maxWidth()), screen.cost() / each));
    double cost = screen.cost() + (kept.length + width + 0.0) * each + LISTS_IN_A_ROUND * LIST_COST;
    double next =
        size.ahead(draft, rate, sizes(SegmentLists.first(pool.largest(), kept.length + width)));
    double least = FALL * blocks.bars()[blocks.last()] / draft.sample().rate();
    Optional<int[]> large =
        pool.largerThan(least).filter(all -> all.length * LIST_COST + sizes(all) * rate <= cost);
    if (large.isPresent() && draft.list().unlisted(large.get()).length > 0) {
      return columns(
          sampler, SegmentLists.join(picks, large.get()), next, new Field.Largest(least));
    }
    Shortlist listed = draft.list().only(kept);
    IntPredicate wanted = segment -> pool.contains(segment) && listed.placeOf(segment) < 0;
    Screen.Found found = screen.run(wanted, rate, screens++);
    Ranking suspects = found.suspects();
    if (suspects.size() == 0 && doubt.withOutside(found.hidden()).isSmall()) {
      return new Turn(draft, new Field.Settled(found.hidden(), new double[0]));
    }
    int[] stronger =
        SegmentLists.join(
            kept, varied(suspects, (int) (STRONGER * Math.min(width, suspects.size()))));
    Sight sight = screen.sight(suspects.choose(width, 0).bestLeftOut());
    int[] list = SegmentLists.join(stronger, varied(suspects, width));
    context.memory.hold(Memory.Use.SCREEN, 0);
    return columns(sampler, list, next, new Field.Screened(picks, stronger, sight, found.hidden()));
  }

  private int width(Draft draft) {
    return (int)
        Math.min(power * (SUSPECTS_PER_SLOT * draft.slots() + SUSPECTS_BESIDES), maxWidth());
  }

  private double maxWidth() {
    return budgets.heldPairs() / 32.0 + Candidates.ranked(problem.k());
  }

  private static int[] varied(Ranking ranking, int count) {
    return SegmentLists.first(ranking.choose(count, (int) (KINDS * count)).segments(), count);
  }

  /// Fixes the picks of a draft with spare slots, and goes on with the households that they leave.
  Turn rest(Turn last) {
    Draft draft = last.draft;
    Sampler sampler = Sampler.after(context, draft, draft.steps().size());
    double rate = draft.sample().rate();
    double degree = draft.list().cutDegree();
    double cost = pool.count() * LIST_COST + pool.pairsAtMost() * rate;
    if (!pool.isHuge() && cost < 2 * cheapRows() + draft.spareSlots() * degree) {
      return columns(sampler, pool.leaders(), REST_OF_COLUMNS * rate, new Field.Largest(0));
    }
    // Unless the sample already leaves enough households, only a larger one can show more.
    double wanted = FILLED_PER_SLOT * draft.spareSlots() + OPEN_BESIDES;
    if (last.field instanceof Field.Rows || draft.uncovered() < wanted) {
      rate = Math.max(REST_OF_ROWS * rate, wanted / sampler.households());
    }
    return rows(sampler, degree, rate > NEARLY_WHOLE ? 1 : rate, rowCap());
  }

  /// A draft on a list no longer than a screen's. Rows give columns of most of the pool, and swaps
  /// and the challenge need only those that came close.
  Draft trimmed(Turn turn) {
    Draft draft = turn.draft;
    int room = Candidates.ranked(draft.slots()) + LISTS_IN_A_ROUND;
    if (!(turn.field instanceof Field.Rows) || draft.list().size() <= room) {
      return draft;
    }
    int[] close = Blocks.of(draft).contenders(context, Blocks.FAR).best(room);
    int[] picks = draft.ownPicks();
    return draft.list().only(SegmentLists.join(picks, close)).followSegments(picks);
  }

  /// Whether the target is promised exact greedy, or may be.
  boolean isSmallTarget(Draft draft) {
    Sample sample = draft.sample();
    double promised = promisedPairs(sample.open());
    return !readEveryRow
        && !problem.audience().isEveryone()
        && sample.fixed().length == problem.include().length
        && (sample.census().mayHoldAtMost(promised)
            || (!pool.isHuge()
                && sample.open() * (problem.meanDegree() + Sketch.HOUSEHOLD_WEIGHT) <= promised));
  }

  /// Whether the open households' rows hold no more than so many pairs, and were not tried before.
  boolean canReadEveryRow(Draft draft, double pairs) {
    return !readEveryRow
        && draft.sample().open() * draft.list().cutDegree()
            <= Math.min(pairs, (double) everyRowPairs());
  }

  Turn everyRow(Draft draft) {
    readEveryRow = true;
    Sample last = draft.sample();
    return rows(Sampler.like(context, last), draft.list().cutDegree(), 1, Budgets.MAX_ROW);
  }

  /// A target with this many households gets exact greedy if its rows hold no more pairs.
  private double promisedPairs(double households) {
    double usual = budgets.cheapPairs() / 2.0;
    return households <= FEW_HOUSEHOLDS ? Math.max(usual, 0.7 * (double) maxRowPairs()) : usual;
  }

  /// Rows with this many pairs cost about as much as a screen and its suspects' columns.
  private double cheapRows() {
    return 2.5 * budgets.cheapPairs();
  }

  /// A sample of rows leaves out only giants, each of which would fill a good part of it.
  private int rowCap() {
    return 200 * budgets.leastCap();
  }

  /// Rows take three times the memory of columns while they are turned.
  private long maxRowPairs() {
    return budgets.heldPairs() / 8 * 3L;
  }

  /// A read of every row goes on for longer, as a part of it would be of little use.
  private long everyRowPairs() {
    return budgets.heldPairs() / 4 * 5L;
  }

  private double sizes(int[] segments) {
    return (double) Arrays.stream(segments).mapToLong(s -> (long) context.sizeAtMost(s)).sum();
  }

  private Turn columns(Sampler sampler, int[] list, double rate, Field field) {
    Draft draft =
        sampler.columns(list, rate > NEARLY_WHOLE ? 1 : rate, budgets.heldPairs()).greedy();
    SampledCeiling.note(context, draft);
    baseline.observe(draft.list());
    return new Turn(draft, field);
  }

  private Turn rows(Sampler sampler, double degree, double rate, int cap) {
    long budget = cap == Budgets.MAX_ROW ? everyRowPairs() : maxRowPairs();
    Draft draft =
        RowGreedy.of(
            context, sampler.rows(pool.filter(), cap, degree, rate, budget), baseline::observe);
    SampledCeiling.noteRows(context, draft);
    return new Turn(draft, new Field.Rows());
  }
}
