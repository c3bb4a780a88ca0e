package reach.plan.loop;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Ranking;
import reach.plan.SegmentLists;
import reach.plan.check.Guard;
import reach.plan.pick.Blocks;
import reach.plan.pick.Draft;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;
import reach.plan.screen.Doubt;
import reach.plan.screen.Field;
import reach.plan.screen.Screen;
import reach.plan.screen.Sight;
import reach.plan.screen.Unread;

/// Brings in the segments that a draft's list may lack. For one plan.
final class Widener {
  /// A screen names this many suspects for each slot, and these besides.
  private static final int SUSPECTS_PER_SLOT = 3;

  private static final int SUSPECTS_BESIDES = 300;

  /// This part of the suspects are the stronger ones. See [Unread].
  private static final double STRONGER = 0.3;

  /// This part of the suspects' places goes to the best of each kind, so that copies of one segment
  /// leave room for others.
  private static final double KINDS = 0.4;

  /// A first screen reads fewer rows if less than this share of the reach is at stake.
  private static final double FULL_STAKE = 0.08;

  /// With fewer than this part of its hits, a screen would see too little to settle anything.
  private static final double LEAST_EFFORT = 0.3;

  /// So many contenders stay on the list beside a screen's suspects.
  private static final int KEPT_PER_SLOT = 2;

  private static final int KEPT_BESIDES = 30;

  /// Beside the suspects of [WideLists] it is this part of their number.
  private static final double KEPT_OF_WIDE = 0.25;

  /// Dear rows may name up to this many suspects for one pick, and half as many for these slots, as
  /// each miss then matters less.
  private static final double MOST_SUSPECTS = 4_500;

  private static final double HALVING_SLOTS = 150;

  /// A draft is poor if this much of it is in doubt, and a screen of it would cost this part of a
  /// first sample of rows. Its bars are then too low for one screen to settle anything.
  private static final double POOR = 0.12;

  private static final double DEAR_SCREEN = 0.7;

  /// Fewer rows than this for each slot would make a poorer draft still.
  private static final double ROWS_PER_SLOT = 15;

  /// A list of the picks' whole crowd is worth this many screens.
  private static final double CROWD_WORTH = 3;

  /// A first screen can clear a draft with no further sketch, if a segment that ties with the last
  /// pick shows this often. On short rows it is made so deep, if that costs at most this many times
  /// the usual screen and its suspects.
  private static final double CLEARING_HITS = 7;

  private static final double CLEARING_COST = 1.3;

  private final Context context;
  private final Candidates pool;
  private final SampleSize size;
  private final Sketcher sketcher;
  private final WideLists wide;
  private final Handover handover;

  /// Multiplies a screen's rows and suspects. It doubles whenever a screen leaves doubt.
  private double power = 1;

  private int screens;
  private boolean readLeaders;

  Widener(Context context, SampleSize size, Sketcher sketcher, Handover handover) {
    this.context = context;
    this.handover = handover;
    this.size = size;
    this.sketcher = sketcher;
    pool = context.problem.pool();
    wide = new WideLists(context);
  }

  /// The picks, their closest contenders, and either every segment that is large enough to matter
  /// or a screen's suspects, whichever costs less. Nothing if following greedy costs less still.
  Optional<Turn> wider(Turn last, Blocks blocks, Doubt doubt, double rate) {
    boolean reopened = last.field() instanceof Field.Settled && screens > 0;
    power *= last.field() instanceof Field.Screened || reopened ? 2 : 1;
    Draft draft = blocks.draft();
    Sampler sampler = Sampler.like(context, draft.sample());
    int[] picks = draft.ownPicks();
    double effort = power > 1 ? power : Math.clamp(doubt.outside() / FULL_STAKE, LEAST_EFFORT, 1);
    // Looking up lists costs the groups most, so little at stake also means a short list.
    double breadth = Math.min(1, effort);
    int[] kept =
        SegmentLists.join(
            picks,
            blocks
                .contenders(context, Blocks.CLOSE)
                .best((int) (breadth * KEPT_PER_SLOT * draft.slots()) + KEPT_BESIDES));
    Screen screen = new Screen(context, blocks, effort, rate);
    // The suspects may cost as much as the rows that named them.
    double each = Sketcher.LIST_COST + meanSize(kept) * rate / 2;
    double widest = MOST_SUSPECTS * power / (1 + draft.slots() / HALVING_SLOTS);
    int width =
        (int)
            Math.max(
                breadth * width(draft),
                Math.min(Math.min(widest, maxWidth()), screen.cost() / each));
    double cost =
        screen.cost()
            + (kept.length + width + 0.0) * each
            + Sketcher.LISTS_IN_A_ROUND * Sketcher.LIST_COST;
    Screen deep = new Screen(context, blocks, effort * CLEARING_HITS / screen.lastHits(), rate);
    boolean mayClear =
        screens == 0
            && draft.list().degree() <= Sketcher.SHORT_ROW
            && screen.cost() < deep.cost()
            && deep.cost() < CLEARING_COST * cost;
    double next =
        size.ahead(
            draft, rate, sketcher.sizes(SegmentLists.first(pool.largest(), kept.length + width)));
    double least = SmallPool.FALL * blocks.bars()[blocks.last()] / draft.sample().rate();
    // Picks that tie have a crowd, which the challenge would otherwise have to search for.
    double worth =
        Guard.hasUnlistedCrowd(context, draft) ? CROWD_WORTH * cost : mayClear ? deep.cost() : cost;
    Optional<int[]> large =
        pool.largerThan(least).filter(all -> sketcher.costOf(all, rate) <= worth);
    if (large.isPresent() && draft.list().unlisted(large.get()).length > 0) {
      return Optional.of(
          sketcher.columns(
              sampler, SegmentLists.join(picks, large.get()), next, new Field.Largest(least)));
    }
    double degree = draft.list().degree();
    if (!mayClear && isPoor(draft, doubt, screen)) {
      return Optional.of(
          sketcher.rows(
              sampler, degree, sketcher.rowRate(sampler.households() * degree), sketcher.rowCap()));
    }
    if (handover.replacesScreen(draft, screen.bulkCost())) {
      return Optional.empty();
    }
    wide.price(screen, meanSize(picks), next);
    Optional<Integer> like =
        screens == 0 && !readLeaders ? wide.likeSize(meanSize(picks)) : Optional.empty();
    int[] leaders = like.map(pool::notedLargerThan).orElse(new int[0]);
    if (draft.list().unlisted(leaders).length > width) {
      readLeaders = true;
      power = 1;
      return Optional.of(
          sketcher.columns(
              sampler,
              SegmentLists.join(picks, leaders),
              next,
              new Field.Largest(like.orElseThrow())));
    }
    screen = mayClear ? deep : screen;
    if (screens == 0 && wide.areNeeded()) {
      double hits = new Screen(context, blocks, 1, Double.MAX_VALUE).lastHits();
      if (effort * hits > WideLists.mostFirstHits(draft)) {
        power = WideLists.mostFirstHits(draft) / hits;
        screen = new Screen(context, blocks, power, rate);
      }
    }
    Shortlist listed = draft.list().only(kept);
    IntPredicate wanted = segment -> pool.contains(segment) && listed.placeOf(segment) < 0;
    Screen.Found found = screen.run(wanted, rate, screens++, wide.areNeeded());
    Ranking suspects = found.suspects();
    Unread unread = Unread.cleared(context, draft, found);
    if (doubt.withOutside(Math.max(found.loss(), unread.risk(draft))).isSettled()) {
      return Optional.of(new Turn(draft, new Field.Settled(unread, 0, new double[0])));
    }
    int usual = width;
    boolean afterLeaders = readLeaders && screens == 1;
    width = wide.width(usual, screen, suspects, draft);
    if (width > usual) {
      // With all the leaders kept, whatever the next draft gains is the screen's.
      int[] close =
          afterLeaders
              ? draft.list().segments
              : blocks.contenders(context, Blocks.CLOSE).best((int) (KEPT_OF_WIDE * width));
      kept = SegmentLists.join(kept, close);
    }
    int[] best = suspects.best(width);
    int[] kinds = suspects.size() > width ? suspects.bestKinds((int) (KINDS * width)) : new int[0];
    int[] stronger = SegmentLists.join(kept, varied(best, kinds, (int) (STRONGER * best.length)));
    Sight sight = screen.sight(suspects.scoreAfter(width));
    int[] list = SegmentLists.join(stronger, varied(best, kinds, width));
    context.memory.hold(Memory.Use.SCREEN, 0);
    Field field =
        new Field.Screened(
            picks,
            stronger,
            sight,
            wide.before(found, sight),
            afterLeaders && width > usual,
            found.hidden(),
            draft.reach());
    return Optional.of(sketcher.columns(sampler, list, next, field));
  }

  boolean readsWideLists() {
    return wide.areNeeded();
  }

  private double meanSize(int[] segments) {
    return sketcher.sizes(segments) / Math.max(1, segments.length);
  }

  /// Whether to start again from a sample of rows, if the target's are short.
  private boolean isPoor(Draft draft, Doubt doubt, Screen screen) {
    double degree = draft.list().degree();
    double rows = draft.sample().open() * sketcher.rowRate(draft.sample().open() * degree);
    return screens == 0
        && !sketcher.drewRows()
        && !draft.sample().staged()
        && pool.isHuge()
        && degree <= Sketcher.SHORT_ROW
        && rows >= ROWS_PER_SLOT * draft.slots()
        && doubt.outside() > POOR
        && screen.cost() > DEAR_SCREEN * rows * degree;
  }

  /// A sample's rows were a screen of every step, whose suspects are the contenders on a new list.
  ///
  /// @param leftOut the deviations by which the best of the others passed a bar
  static Field asScreen(Blocks blocks, int[] list, double leftOut, Doubt doubt) {
    Draft draft = blocks.draft();
    double rate = draft.sample().rate();
    double deviations = Math.max(-Blocks.FAR, leftOut);
    // A segment in fewer rows than any that has a column was never a contender.
    Shortlist shown = draft.list();
    int fewest = shown.size() == 0 ? 1 : shown.shortest();
    double[] keeps = new double[blocks.last() + 1];
    Arrays.fill(keeps, rate);
    double[] cuts =
        Arrays.stream(blocks.bars())
            .map(bar -> Math.sqrt(Math.max(fewest - 0.5, bar + deviations * Math.sqrt(bar)) / rate))
            .toArray();
    boolean complete =
        leftOut == Double.NEGATIVE_INFINITY
            && draft.lastGain() - Blocks.CLOSE * Math.sqrt(draft.lastGain()) >= fewest;
    int[] picks = draft.ownPicks();
    int stronger = picks.length + (int) (STRONGER * (list.length - picks.length));
    return new Field.Screened(
        picks,
        complete ? list : SegmentLists.first(list, stronger),
        new Sight(blocks.ends(), keeps, cuts),
        List.of(),
        /* keptAll= */ false,
        doubt.outside(),
        /* screenedReach= */ 0);
  }

  int width(Draft draft) {
    return (int)
        Math.min(power * (SUSPECTS_PER_SLOT * draft.slots() + SUSPECTS_BESIDES), maxWidth());
  }

  private double maxWidth() {
    return context.budgets.heldPairs() / 32.0 + Candidates.ranked(context.problem.k());
  }

  private static int[] varied(int[] best, int[] kinds, int count) {
    return SegmentLists.first(
        SegmentLists.join(SegmentLists.first(kinds, (int) (KINDS * count)), best), count);
  }
}
