package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Finds where a near tie at a large step may have led a plan astray.
///
/// Exact greedy can turn on a few households, which no sample shows. But a sample does show where
/// each choice leads. So the plan is finished from each segment in such a race, and the best path
/// is kept. Whichever of them exact greedy takes, it then reaches little more.
final class Detours {
  /// A step is large if it has this share of the reach.
  private static final double LARGE_STEP = 0.03;

  /// A path must cover this many times the plan's households, which noise alone seldom gives.
  private static final double WORTH_TAKING = 1.015;

  /// A try may walk the whole shortlist. Together they may pass this many times over the pairs that
  /// a shortlist can hold.
  private static final int PASSES = 3;

  private static final int MIN_TRIES = 8;
  static final int MAX_TRIES = 200;

  /// A listed segment that may truly lead at a step.
  ///
  /// @param rank among those at its step
  private record Turn(int step, int place, int rank) {}

  private Detours() {}

  /// How many of a plan's first steps have races that are worth trying. The last never has.
  static int largeSteps(Plan plan) {
    if (plan.sample().threshold.isWhole() || plan.hasSpareSlots()) {
      return 0;
    }
    double large = LARGE_STEP * plan.value();
    long steps = plan.steps().stream().takeWhile(step -> step.gain() >= large).count();
    return (int) Math.min(steps, Math.max(0, plan.slots() - 1));
  }

  /// Whether [#better] has anything to try.
  static boolean hasRaces(Plan plan) {
    return Calibration.races(plan, largeSteps(plan)).stream()
        .anyMatch(race -> !race.elsewhere.isEmpty());
  }

  /// The segments that [#better] would try, which a later shortlist should keep.
  static int[] racers(Context context, Plan plan) {
    return turns(context, plan).stream().mapToInt(turn -> plan.list().wanted[turn.place]).toArray();
  }

  /// The first picks of the best other path, if it covers clearly more sampled households.
  static Optional<int[]> better(Context context, Plan plan, long covered) {
    List<Turn> turns = turns(context, plan);
    if (turns.isEmpty()) {
      return Optional.empty();
    }
    context.memory.hold(Memory.Use.RACE, Walk.bytesFor(plan.list()));
    long[] found = coveredBy(turns, context, plan);
    context.memory.hold(Memory.Use.RACE, 0);
    Optional<Turn> best = Optional.empty();
    double most = WORTH_TAKING * (double) covered;
    for (int i = 0; i < found.length; i++) {
      if ((double) found[i] > most) {
        most = (double) found[i];
        best = Optional.of(turns.get(i));
      }
    }
    return best.map(
        turn ->
            SegmentLists.join(
                SegmentLists.first(plan.picks(), plan.sample().fixed.length + turn.step),
                new int[] {plan.list().wanted[turn.place]}));
  }

  /// The sampled households that greedy covers if it must take each turn.
  private static long[] coveredBy(List<Turn> turns, Context context, Plan plan) {
    Shortlist list = plan.list();
    Walk walk = new Walk(context, list);
    long[] found = new long[turns.size()];
    int last = turns.stream().mapToInt(Turn::step).max().orElse(-1);
    for (int step = 0; step <= last; step++) {
      Runnable goBack = walk.mark();
      for (int i = 0; i < found.length; i++) {
        if (turns.get(i).step == step) {
          walk.take(turns.get(i).place);
          walk.finish(plan.slots(), place -> list.column(place).weight() * walk.open[place]);
          found[i] = walk.covered();
          goBack.run();
        }
      }
      walk.take(plan.steps().get(step).column());
    }
    return found;
  }

  /// Whether a segment may lead elsewhere than a pick that took some of its `open` households. Even
  /// a look-alike may, if the rest of it would be a large step.
  static boolean leadsElsewhere(int taken, int open, double planValue) {
    return Calibration.isUnlike(taken, open) || open - taken >= LARGE_STEP * planValue;
  }

  /// If they are too many, every step has an equal share of the tries, for its most promising.
  private static List<Turn> turns(Context context, Plan plan) {
    List<Calibration.Race> races = Calibration.races(plan, largeSteps(plan));
    long affordable = (long) PASSES * context.budgets.heldPairs() / (plan.list().pairs() + 1);
    int tries = Math.clamp(affordable, MIN_TRIES, MAX_TRIES);
    boolean crowded = races.stream().mapToInt(race -> race.elsewhere.size()).sum() > tries;
    int[] wanted = plan.list().wanted;
    List<Turn> turns = new ArrayList<>();
    for (int step = 0; step < races.size(); step++) {
      IntList places = races.get(step).elsewhere;
      int[] scores =
          crowded && places.size() > tries / races.size()
              ? Lookahead.scores(context, plan, step, places, races.size())
              : new int[places.size()];
      // A list's order may follow the segments' numbers, which must decide nothing.
      int[] order = IntStream.range(0, places.size()).toArray();
      IntArrays.quickSort(
          order,
          (a, b) ->
              scores[a] != scores[b]
                  ? Integer.compare(scores[b], scores[a])
                  : context
                      .problem
                      .byName()
                      .compare(wanted[places.getInt(a)], wanted[places.getInt(b)]));
      for (int rank = 0; rank < order.length; rank++) {
        turns.add(new Turn(step, places.getInt(order[rank]), rank));
      }
    }
    return turns.stream().sorted(Comparator.comparingInt(Turn::rank)).limit(tries).toList();
  }
}
