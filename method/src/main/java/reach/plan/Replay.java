package reach.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Greedy;

/// Follows exact greedy through a shortlist, by having the shards count what a sample cannot call.
///
/// Each turn drafts the rest of the plan and counts the draft exactly. It keeps the steps up to the
/// first that a racer may still have won, and counts the racers from there on. A count stays good
/// until a pick takes some of that segment, so one turn settles any number of separate ties.
final class Replay {
  private static final int MAX_TURNS = 24;

  /// Among many like segments, nearly every step has a race with a slight overlap. The first ones
  /// set the plan's course, so only this many turns follow such races.
  private static final int LOOSE_TURNS = 4;

  /// Dense data has large stakes at every step, and yet reaches the same whoever wins. So it ends
  /// once this many turns together have not [moved][#moves] the reach.
  private static final int QUIET_TURNS = 3;

  private static final double MOVE = 0.005;

  /// Picks after the sample's fixed ones.
  ///
  /// @param places on the shortlist
  /// @param gains the exact gains of the fixed picks, and then of these
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Path(int[] places, long[] gains) {
    long reach() {
      return Arrays.stream(gains).sum();
    }

    /// The same steps for a screen, which needs gains that never rise.
    Plan asPlan(Shortlist list, int slots) {
      List<Greedy.Pick> steps = new ArrayList<>();
      BitSet covered = new BitSet();
      long gain = Long.MAX_VALUE;
      for (int place : places) {
        int[] households =
            Arrays.stream(list.column(place).households()).filter(h -> !covered.get(h)).toArray();
        Arrays.stream(households).forEach(covered::set);
        gain = Math.min(gain, gains[list.sample.fixed.length + steps.size()]);
        steps.add(new Greedy.Pick(place, (float) ((double) gain * list.sample.rate()), households));
      }
      return new Plan(list, slots, steps);
    }
  }

  private final Context context;
  private final Shortlist list;
  private final Sample sample;
  private final Allowance allowance;
  private final Walk walk;

  /// Each segment's exact gain when it was last counted, or at first its size, and its open sampled
  /// households then. The latter is 0 if there is neither.
  private final long[] counted;

  private final int[] openWhenCounted;

  /// The places of the steps that are settled.
  private int[] kept = new int[0];

  private Replay(Context context, Shortlist list, Allowance allowance) {
    this.context = context;
    this.list = list;
    this.allowance = allowance;
    sample = list.sample;
    context.memory.hold(Memory.Use.SCREEN, Walk.bytesFor(list));
    walk = new Walk(context, list);
    boolean sized = context.problem.audience().isEveryone() && sample.fixed.length == 0;
    counted = sized ? context.sizes(list.segments()) : new long[list.size()];
    openWhenCounted = sized ? walk.open.clone() : new int[list.size()];
    for (int place = 0; !sized && place < list.size(); place++) {
      int size = context.problem.pool().sizeOf(list.wanted[place]);
      if (mayBeAllOpen(size, walk.open[place])) {
        counted[place] = size;
        openWhenCounted[place] = walk.open[place];
      }
    }
  }

  /// Whether a segment may add its whole size, by the sample. The size then stands in for a count.
  /// It is never too low, so a pick that proves to add it all has beaten every smaller racer.
  private boolean mayBeAllOpen(int size, int open) {
    double expected = size * sample.rate();
    return size > 0
        && size < Integer.MAX_VALUE
        && open >= expected - Stakes.DEVIATIONS * Math.sqrt(expected * (1 - sample.rate()));
  }

  /// The last draft that the allowance paid for, if any.
  ///
  /// @param loose whether races with nothing at [stake][Stakes] are followed too
  static Optional<Path> of(Context context, Shortlist list, Allowance allowance, boolean loose) {
    return new Replay(context, list, allowance).run(loose ? LOOSE_TURNS : 0);
  }

  /// Whether two reaches differ enough to show that the ties matter. A fall shows it too, as exact
  /// greedy's path may go on with segments that are not listed yet.
  static boolean moves(long from, long to) {
    return (double) Math.abs(to - from) > MOVE * (double) from;
  }

  private Optional<Path> run(int looseTurns) {
    Optional<Path> last = Optional.empty();
    long reach = 0;
    int movedAt = 0;
    for (int turn = 0; turn < MAX_TURNS; turn++) {
      int[] draft = draft();
      int[] picks = picks(draft);
      long before = allowance.left();
      if (!allowance.spend(picks, list.pairs())) {
        break;
      }
      Audience audience = context.problem.audience();
      Path path =
          new Path(
              draft, context.source.count(audience, new Segments.Ranked(picks), context.circle));
      BitSet doubted = new BitSet();
      int[] stakes = stakes(path, turn < looseTurns, doubted);
      long atStake = Arrays.stream(stakes).asLongStream().sum();
      boolean settled =
          turn < looseTurns
              ? atStake == 0
              : (double) atStake <= Stakes.TOLERATED * sample.rate() * (double) path.reach();
      int[] racers = doubted.stream().toArray();
      last = Optional.of(path);
      if (moves(reach, path.reach())) {
        reach = path.reach();
        movedAt = turn;
      }
      if (settled
          || turn == Math.min(movedAt + QUIET_TURNS, MAX_TURNS - 1)
          || !allowance.spend(SegmentLists.join(picks, segments(racers)), 0)) {
        break;
      }
      // If the ties outnumber the turns, each turn lets its share of them pass.
      long turnsLeft =
          Math.min(MAX_TURNS - turn, 1 + allowance.left() / (before - allowance.left()));
      long passing = turn < Math.max(1, looseTurns) ? 0 : atStake / turnsLeft;
      int steps = 0;
      for (; steps < draft.length && stakes[steps] <= passing; steps++) {
        passing -= stakes[steps];
      }
      kept = Arrays.copyOf(draft, steps);
      // A later pick that was left uncounted could lead the next draft by chance alone.
      count(SegmentLists.join(racers, Arrays.copyOfRange(draft, steps, draft.length)));
    }
    return last;
  }

  /// The kept steps, and lazy greedy on the estimates after them.
  private int[] draft() {
    walk.restartWith(kept);
    return walk.finish(context.problem.slots(), this::estimate);
  }

  /// What is at stake at each step that is not kept yet. The last step leads nowhere.
  ///
  /// @param loose whether any racer that shares a household has a stake
  /// @param doubted receives the picks of the steps with a stake, and their racers
  private int[] stakes(Path path, boolean loose, BitSet doubted) {
    walk.restartWith(kept);
    int[] stakes = new int[path.places.length];
    int end = Math.min(stakes.length, context.problem.slots() - 1);
    for (int step = kept.length; step < end; step++) {
      int pick = path.places[step];
      long gain = path.gains[sample.fixed.length + step];
      double density = Stakes.density(sample, walk.covered(), walk.open[pick]);
      for (int racer : walk.take(pick)) {
        int open = walk.open[racer] + walk.shared[racer];
        int least = loose && walk.open[racer] > 0 ? 1 : 0;
        int stake = Math.max(least, Stakes.of(walk.shared[racer], open, density));
        if (stake > 0
            && mostGain(racer, open) + (walk.ranks[racer] < walk.ranks[pick] ? 1 : 0) > gain) {
          stakes[step] = Math.max(stakes[step], stake);
          doubted.set(pick);
          doubted.set(racer);
        }
      }
    }
    return stakes;
  }

  /// The most that a segment may add while this many of its sampled households are open.
  private long mostGain(int place, int open) {
    double unsampled = 1 - sample.rate();
    int then = openWhenCounted[place];
    if (then == 0) {
      double most = open + Stakes.DEVIATIONS * Math.sqrt(open * unsampled);
      return (long) Math.min(context.sizeAtMost(list.wanted[place]), most / sample.rate());
    }
    double most = open + Stakes.DEVIATIONS * Math.sqrt(unsampled * open * (then - open) / then);
    return Math.round((double) counted[place] * Math.min(1, most / then));
  }

  /// Counts what some segments add to the kept steps.
  private void count(int[] places) {
    Audience open = context.problem.audience().without(picks(kept));
    long[] gains = context.source.lengths(open, segments(places), context.circle);
    walk.restartWith(kept);
    for (int i = 0; i < places.length; i++) {
      counted[places[i]] = gains[i];
      openWhenCounted[places[i]] = walk.open[places[i]];
    }
  }

  private int[] segments(int[] places) {
    return Arrays.stream(places).map(place -> list.wanted[place]).toArray();
  }

  private int[] picks(int[] places) {
    return SegmentLists.join(sample.fixed, segments(places));
  }

  /// A segment's gain, which is exact while the sample shows no loss since it was counted.
  private double estimate(int place) {
    return openWhenCounted[place] == 0
        ? (double) walk.open[place] * list.column(place).weight() / sample.rate()
        : (double) counted[place] * ((double) walk.open[place] / openWhenCounted[place]);
  }
}
