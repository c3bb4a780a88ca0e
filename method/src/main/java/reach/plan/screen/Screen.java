package reach.plan.screen;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Ranking;
import reach.plan.Source;
import reach.plan.Stretch;
import reach.plan.Unchecked;
import reach.plan.pick.Blocks;
import reach.plan.pick.Census;
import reach.plan.pick.Draft;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Sketch;

/// Looks through the whole pool for *suspects*: segments that may beat a draft's pick at its own
/// step.
///
/// The groups get the picks, find each household's block, and send a sample of each block's rows. A
/// block's *keep* is the share that they send, which lets a segment that ties with its bar show a
/// few times. Gains here are in households.
public final class Screen {
  /// How often a segment shows if it ties with a pick of the mean gain. Smaller steps get fewer.
  private static final double HITS = 6;

  /// Further hits, shared among the steps in proportion to their gains.
  private static final double SHARED_HITS = 70;

  /// A segment that is this many deviations under every bar is no suspect.
  private static final double CUT = -0.5;

  /// Where one pick is much of the reach, the cut is so low that even an unlucky rival passes it if
  /// it would add this share.
  private static final double CAUGHT = 0.03;

  /// Chance puts too many segments in fewer rows than this, unless most rows are read.
  private static final int FEWEST_HITS = 3;

  /// A rival at a larger step matters more, so each factor of `e` adds this many deviations.
  private static final double BONUS = 0.5;

  /// A rival for a first step that shows at no later one adds less to the finished plan than its
  /// last pick does, and so does a slot that it frees. So the first steps are not screened, for as
  /// long as that adds up to this share of the reach. Their rows are the longest.
  private static final double UNSCREENED = 0.015;

  /// What a row costs besides its pairs, in pairs.
  public static final double ROW_COST = 150;

  private static final double BULK_ROW_COST = 30;

  /// Rows are read again with a higher cap while it hides more than this share of the reach.
  private static final double MAX_HIDDEN = 0.006;

  /// Rows that cost this many times [Budgets#cheapPairs] repay sending even a huge pool to cut them
  /// to.
  private static final double BULKY = 15;

  /// So many pairs are counted at once.
  private static final int BATCH_PAIRS = 16_000_000;

  /// A lean screen's pages and batches are this many times smaller.
  private static final int LEAN = 3;

  /// How the rows of one block count.
  ///
  /// @param weight the households that each stands for
  /// @param cut the estimated gain from which a segment is a suspect
  /// @param least the root of the same, but for what [#FEWEST_HITS] takes from every screen
  /// @param bar a suspect must be larger than this
  record Step(float weight, float cut, double least, double bar, double perRoot, double base) {
    /// The deviations by which an estimated gain passes the bar, with the step's bonus.
    double score(float gain) {
      return Math.sqrt(gain) * perRoot + base;
    }

    /// The households by which a segment of some size seems to pass the bar.
    double lead(float gain, int size) {
      return Math.min(gain, (double) Candidates.bound(size)) - bar;
    }
  }

  /// @param hidden the share of the reach whose rows were over the cap
  /// @param loss that share, and what the unlisted suspects would add if each were as good as it
  ///   looks
  /// @param sight what it saw if no suspect is read
  /// @param start the share of the circle from which it read households, up to `end`
  public record Found(
      Ranking suspects, double hidden, double loss, Sight sight, double start, double end) {}

  private final Context context;
  private final Blocks blocks;
  private final Draft draft;
  private final double[] keeps;
  private final Step[] steps;

  /// The mean length of the target's whole rows.
  private final double degree;

  /// @param power multiplies the hits
  /// @param most no keep is higher
  public Screen(Context context, Blocks blocks, double power, double most) {
    this.context = context;
    this.blocks = blocks;
    draft = blocks.draft();
    degree = draft.list().degree();
    keeps = new double[blocks.last() + 1];
    double rate = draft.sample().rate();
    double unlisted = Doubt.largestUnlisted(context, draft) * rate;
    // A list that ran out of picks does not show what a slot is worth.
    double spare = draft.spareSlots() > 0 ? draft.uncovered() / draft.slots() : 0;
    double unscreened = UNSCREENED * draft.value() / Math.max(spare, blocks.bars()[blocks.last()]);
    for (int block = 0; block < keeps.length; block++) {
      double bar = blocks.bars()[block];
      double share = bar / draft.value();
      double hits = HITS * Math.sqrt(Math.min(1, share * draft.slots())) + SHARED_HITS * share;
      boolean safe =
          block < blocks.last()
              && (draft.gain(blocks.ends()[block] - 1) >= unlisted
                  || blocks.ends()[block] <= unscreened);
      double keep = safe ? 0 : Math.min(most, power * hits / bar * rate);
      keeps[block] = Math.max(keep, block > 0 ? keeps[block - 1] : 0);
    }
    steps = IntStream.range(0, keeps.length).mapToObj(this::step).toArray(Step[]::new);
  }

  private Step step(int block) {
    double bar = blocks.bars()[block] / draft.sample().rate();
    double deepest = keeps[blocks.last()];
    double perRoot = Sight.perRoot(keeps[block]);
    double usual = Math.sqrt(bar) + CUT / perRoot;
    double wary = Math.sqrt(bar + CAUGHT * draft.reach()) - Sight.badLuck(keeps[block]);
    double root = Math.max(0, Math.min(usual, wary));
    double fewest = deepest > 0.5 ? Math.clamp(Math.ceil(bar), 2, FEWEST_HITS) : FEWEST_HITS;
    double cut = Math.max(root * root, (fewest - 0.01) / deepest);
    double least = Math.min(usual, Math.sqrt(cut));
    double base = bonus(block) - Math.sqrt(bar) * perRoot;
    return new Step((float) (1 / keeps[block]), (float) cut, least, bar, perRoot, base);
  }

  private double bonus(int block) {
    return BONUS * StrictMath.log(blocks.bars()[block] * draft.slots() / draft.value());
  }

  /// How often a segment shows if it ties with the last pick.
  public double lastHits() {
    return steps[blocks.last()].bar * keeps[blocks.last()];
  }

  /// A guess at what reading the rows costs, in pairs.
  public double cost() {
    return rows(0, keeps.length) * (degree + ROW_COST);
  }

  /// The same for rows so many that they are read in long runs.
  public double bulkCost() {
    return rows(0, keeps.length) * (degree + BULK_ROW_COST);
  }

  private double rows(int from, int to) {
    return IntStream.range(from, to).mapToDouble(b -> blocks.households(b) * keeps[b]).sum()
        / draft.sample().rate();
  }

  /// What it could see, if the suspects that were read all scored more than `leftOut`.
  public Sight sight(double leftOut) {
    double[] cuts = new double[keeps.length];
    Arrays.setAll(
        cuts,
        block ->
            Math.max(steps[block].least, (leftOut - steps[block].base) / steps[block].perRoot));
    return new Sight(blocks.ends(), keeps, cuts);
  }

  /// Reads the rows, and ranks the wanted segments that they make suspects.
  ///
  /// @param within the rate of a sample that will choose anyway, and so can be read for this too
  /// @param turn each takes the next stretch of that, so that screens miss different rivals
  /// @param lean whether to take more rounds and less memory, so that more plans can run at once
  public Found run(IntPredicate wanted, double within, int turn, boolean lean) {
    Source source = lean ? context.source.withPagesCutInto(LEAN) : context.source;
    Arc first = context.circle.atRate(keeps[blocks.last()]);
    long stretch = turn % Math.max(1, context.circle.atRate(within).length() / first.length());
    Arc arc = first.turned(stretch * first.length());
    context.noteChoiceOn(first.withLength((stretch + 1) * first.length()));
    Segments filter = filter();
    double length = filter instanceof Segments.All ? degree : draft.list().cutDegree();
    for (int cap = firstCap(length); ; cap = Context.raised(cap)) {
      RowCounter counter = new RowCounter(context, steps, wanted, BATCH_PAIRS / (lean ? LEAN : 1));
      source.read(
          new Rows(new Read(arc, filter, cap), 0, keeps.length, 1),
          rows(0, keeps.length) * (length + Sketch.HOUSEHOLD_WEIGHT),
          filter instanceof Segments.All,
          (_, sheaf) -> counter.add(sheaf.sketches()));
      double hidden = counter.capped() * draft.sample().rate() / draft.value();
      if (hidden <= MAX_HIDDEN) {
        Ranking suspects = counter.suspects();
        return new Found(
            suspects,
            hidden,
            hidden + (suspects.size() == 0 ? 0 : lossTo(counter.leadsOff(draft.list()))),
            sight(suspects.bestScore(segment -> draft.list().placeOf(segment) < 0)),
            (double) stretch * first.rate(),
            (double) (stretch + 1) * first.rate());
      }
      if (cap == Budgets.MAX_ROW) {
        throw Unchecked.because(
            "households in over %,d segments are much of its reach".formatted(cap));
      }
    }
  }

  /// What segments with these leads would add in place of the weakest picks, as a share of the
  /// reach. The best of many look better than they are, so it errs high. A few may not, so the
  /// `n`th gets `1/√n` deviations more. Any slot may also go to a segment that was one row short of
  /// being a suspect.
  private double lossTo(double[] leads) {
    Arrays.sort(leads);
    Step last = steps[blocks.last()];
    double[] gains = new double[draft.slots()];
    for (int i = 0; i < gains.length; i++) {
      double seen =
          Math.max(
              last.cut - last.weight,
              i < leads.length ? last.bar + leads[leads.length - 1 - i] : 0);
      double root = Math.sqrt(seen) + 1 / Math.sqrt(i + 1) / last.perRoot;
      gains[i] = root * root;
    }
    return Unread.excess(gains, draft) / draft.value();
  }

  /// The cap is there to save work, and a read that it spoils is lost. So rows are capped only if
  /// the census shows that this halves their pairs, and hides little.
  private int firstCap(double length) {
    Census census = draft.sample().census();
    double allowed = MAX_HIDDEN / 2 * draft.value() / draft.sample().rate();
    int cap = context.firstCap(length);
    while (cap < Budgets.MAX_ROW && census.householdsOver(cap) > allowed) {
      cap = Context.raised(cap);
    }
    return 2 * census.degree(cap) < census.degree(Budgets.MAX_ROW) ? cap : Budgets.MAX_ROW;
  }

  /// What the groups cut rows to.
  private Segments filter() {
    Candidates pool = context.problem.pool();
    return pool.largerThan(steps[blocks.last()].bar)
        .<Segments>map(large -> new Segments.Pool(RoaringBitmap.bitmapOf(large)))
        .or(
            () ->
                cost() > BULKY * context.budgets.cheapPairs()
                    ? pool.bulkyFilter(context.budgets)
                    : Optional.empty())
        .orElseGet(pool::filter);
  }

  /// What all the pages of one read share.
  private record Read(Arc arc, Segments filter, int cap) {}

  private Question question(Read read, Arc arc, long[] thresholds, int maxWeight) {
    Audience open = context.problem.audience().without(draft.sample().fixed());
    Guide guide = new Guide(draft.ownPicks(), blocks.ends(), thresholds);
    return new Question.RowsOf(open, arc, guide, read.filter, read.cap, maxWeight);
  }

  /// The rows of the blocks from `from` up to `to`, and of the last of those only the first part.
  /// Later blocks are read first, as [RowCounter] needs.
  private final class Rows implements Source.Page {
    private final Read read;
    private final int from;
    private final int to;
    private final double part;

    Rows(Read read, int from, int to, double part) {
      this.read = read;
      this.from = from;
      this.to = to;
      this.part = part;
    }

    private long threshold(int block, double share) {
      return (long) (share * keeps[block] * Arc.CIRCLE);
    }

    @Override
    public Question sketch(int maxWeight) {
      long[] thresholds = new long[keeps.length];
      for (int block = from; block < to; block++) {
        thresholds[block] = threshold(block, block == to - 1 ? part : 1);
      }
      Arc arc = read.arc.withLength(Arrays.stream(thresholds).max().orElseThrow());
      return question(read, arc, thresholds, maxWeight);
    }

    @Override
    public List<? extends Source.Page> split(int parts) {
      double top = part * rows(to - 1, to);
      double each = (rows(from, to - 1) + top) / parts;
      if (parts == 1 || to - from == 1) {
        return parts == 1 ? List.of(this) : stretch(0).split(parts);
      }
      if (top > each * (1 + 1.0 / parts)) {
        double left = part * (1 - each / top);
        return before(stretch(left), new Rows(read, from, to, left).split(parts - 1));
      }
      int middle = to - 1;
      while (middle > from + 1 && top + rows(middle - 1, to - 1) <= 1.2 * each) {
        middle--;
      }
      return before(
          new Rows(read, middle, to, part), new Rows(read, from, middle, 1).split(parts - 1));
    }

    /// The last block alone, from a share of it on.
    private Stretch stretch(double share) {
      long[] thresholds = new long[keeps.length];
      thresholds[to - 1] = Arc.CIRCLE;
      long start = threshold(to - 1, share);
      return new Stretch(
          read.arc.turned(start).withLength(threshold(to - 1, part) - start),
          (arc, most) -> question(read, arc, thresholds, most));
    }

    private static List<Source.Page> before(Source.Page first, List<? extends Source.Page> rest) {
      return Stream.<Source.Page>concat(Stream.of(first), rest.stream()).toList();
    }
  }
}
