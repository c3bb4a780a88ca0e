package reach.plan.check;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Problem;
import reach.plan.Ranking;
import reach.plan.SegmentLists;
import reach.plan.pick.Draft;
import reach.plan.pick.Sample;
import reach.plan.pick.Shortlist;

/// Names the segments that are nearly as large in the target as a draft's large picks. For one
/// plan.
///
/// Later sketches drop the likes that lost to a pick. So it keeps the plan's *widest* sketch, which
/// is its last sample of rows or else its first list, and reads only if that cannot tell.
public final class Likes {
  /// A segment is like a pick if it has this share of its size. A family's later members may be
  /// smaller than its first, as they lose nothing to them.
  public static final double LIKE = 0.7;

  /// A pick is large if its likes show in this many rows, or in rows with this many pairs. That
  /// costs a few milliseconds, and the likes of such picks are few.
  private static final double CHEAP_ROWS = 500;

  private static final double CHEAP_PAIRS = 100_000;

  /// Large picks with less than this share of the reach in all cannot cost the promise.
  private static final double MATERIAL = 0.1;

  /// Where sizes do not tell, a segment that is like a large pick shows this often in a sample.
  private static final double HITS = 10;

  /// So few columns cost less than the rows that would tell which of them are likes.
  private static final int FEW = 20;

  /// The next draft's large picks seldom have under this share of the last one's least size.
  private static final double SHRINKS = 0.8;

  private final Context context;
  private final Problem problem;

  private @Nullable Shortlist widest;

  /// Every candidate that shows this often in the widest sketch's sample is on its list.
  private double listedFrom = Double.POSITIVE_INFINITY;

  /// The draft that the next sketch will follow.
  private @Nullable Draft last;

  /// Whether a sketch has outgrown its budget. Likes would then keep the sample from growing.
  private boolean full;

  public Likes(Context context) {
    this.context = context;
    problem = context.problem;
  }

  /// Call it with each draft.
  ///
  /// @param fromRows whether its list came of the sample's rows
  public void observe(Draft draft, boolean fromRows) {
    Shortlist list = draft.list();
    Sample sample = list.sample;
    full |= sample.cutShort();
    // The rows of a whole target give a list of only what each pick adds.
    if (sample.staged() || (fromRows && sample.isWhole())) {
      last = null;
      return;
    }
    if ((widest == null || fromRows) && (double) list.pairs() <= Guard.SMALL_PAIRS) {
      context.memory.hold(Memory.Use.WIDEST_SAMPLE, list.bytes() / 2);
      widest = list;
      listedFrom = fromRows && sample.capped() == 0 ? list.shortest() : Double.POSITIVE_INFINITY;
    }
    last = draft;
  }

  /// The likes and the crowd that a challenge of the next draft will probably want. If its sketch
  /// has them, that need not be read again.
  public int[] foreseen() {
    if (last == null || full) {
      return new int[0];
    }
    Draft draft = last;
    Optional<Double> ofCrowd =
        Optional.of(new Ties(draft, problem.audience().isEveryone()))
            .filter(ties -> ties.stake() >= Challenge.AT_STAKE)
            .map(Ties::leastLike);
    return Stream.concat(ofCrowd.stream(), leastSize(draft, _ -> true).stream())
        .min(Double::compare)
        .filter(_ -> !Guard.seemsBounded(context, draft))
        .map(least -> shown(SHRINKS * least).best(room()))
        .orElse(new int[0]);
  }

  /// All the candidates that may have so many households, in no order, unless it takes a read to
  /// name them.
  Optional<int[]> largerThan(double least) {
    return unseen(least).map(unseen -> SegmentLists.join(shown(least).all(), unseen));
  }

  /// Some segments' columns on at least this share of the target, if they need no read.
  Optional<Shortlist> held(Draft draft, int[] segments, double rate) {
    return Stream.concat(Stream.of(draft.list()), Stream.ofNullable(widest))
        .filter(list -> list.sample.rate() >= rate && list.unlisted(segments).length == 0)
        .findFirst()
        .map(list -> list.only(segments));
  }

  /// The size from which a segment is like a large pick at some steps. Empty if those do not
  /// matter.
  Optional<Double> leastSize(Draft draft, IntPredicate steps) {
    double cheap = Math.max(CHEAP_ROWS, CHEAP_PAIRS / Math.max(1, problem.meanDegree()));
    double large = HITS * draft.sample().households() / (cheap * LIKE);
    double least = Double.POSITIVE_INFINITY;
    double gain = 0;
    for (int step = 0; step < draft.steps().size(); step++) {
      double size = draft.list().gain(draft.steps().get(step).column());
      if (size >= large && steps.test(step)) {
        least = Math.min(least, size);
        gain += draft.gain(step);
      }
    }
    return gain > MATERIAL * draft.value()
        ? Optional.of(LIKE * least / draft.sample().rate())
        : Optional.empty();
  }

  /// The largest segments of about this size or more. It may leave out any that are on the draft's
  /// list.
  int[] named(double least, Draft draft) {
    Optional<int[]> unseen = unseen(least).map(draft.list()::unlisted);
    if (unseen.isPresent() && problem.audience().isEveryone()) {
      return largestOf(context, draft.list().unlisted(largerThan(least).orElseThrow()), room());
    }
    if (unseen.isPresent() && unseen.get().length <= FEW) {
      return SegmentLists.join(shown(least).best(room()), unseen.get());
    }
    double households = draft.sample().households() / draft.sample().rate();
    double needed = Math.min(households, HITS * households / least);
    SampledRows rows = new SampledRows(context, this, least, new int[0], needed);
    double wanted = Math.min(needed, rows.affordable());
    rows.read(problem.audience(), context.circle.atRate(wanted / households), wanted);
    return rows.shownAtLeast(LIKE * least * wanted / households).best(room());
  }

  /// The candidates that may have so many households, and of which the widest sketch says nothing.
  /// Empty if sizes cannot name them.
  private Optional<int[]> unseen(double least) {
    if (widest == null || least * widest.sample.rate() < HITS) {
      return problem.pool().largerThan(least);
    }
    return Math.ceil(leastShown(least * widest.sample.rate())) >= listedFrom
        ? Optional.of(new int[0])
        : problem.pool().largerThan(least).map(widest::unlisted);
  }

  /// The segments that the widest sketch shows to have about so many households, or more.
  private Ranking shown(double least) {
    Ranking ranking = context.ranking();
    if (widest == null || least * widest.sample.rate() < SHRINKS * HITS) {
      return ranking;
    }
    double bar = leastShown(least * widest.sample.rate());
    for (int place = 0; place < widest.size(); place++) {
      int segment = widest.segments[place];
      if (widest.gain(place) >= bar && context.sizeAtMost(segment) > least) {
        ranking.add(segment, widest.gain(place), 0);
      }
    }
    return ranking;
  }

  /// How often a like must show, if so many hits are expected.
  private static double leastShown(double hits) {
    return Math.max(LIKE * hits, hits - 2 * Math.sqrt(hits));
  }

  private int room() {
    return Candidates.ranked(problem.slots());
  }

  public static int[] largestOf(Context context, int[] segments, int count) {
    Ranking bySize = context.ranking();
    Arrays.stream(segments).forEach(segment -> bySize.add(segment, context.sizeAtMost(segment), 0));
    return bySize.best(count);
  }
}
