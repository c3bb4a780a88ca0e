package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.plan.Context;
import reach.plan.Ranking;
import reach.plan.pick.Draft;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;
import reach.sketch.Arc;

/// Settles a close race for one of a draft's first picks on far more households than its sample
/// has, and drafts again from the true leader.
///
/// Greedy's first picks decide which segments are good later. If noise starts it on a look-alike
/// model and not on a slightly larger age band, it never takes the other bands, and no later step
/// shows the loss.
final class Calibration {
  /// A segment that shares this much with the leader would start the plan the same way.
  private static final double SAME_START = 0.8;

  /// How many times the sample is measured. Less than the least would not be worth a round.
  private static final double MIN_FACTOR = 4;

  private static final double MAX_FACTOR = 64;

  /// A race matters only at a step with this share of the reach, as have all before it.
  private static final double LARGE_STEP = 0.05;

  /// One after the first step matters only if this many are in it.
  private static final int CROWD = 8;

  private static final double DEVIATIONS = 3;

  /// The listed segments that may truly lead at one step, and how many are no copy of its pick.
  private static final class Race {
    final IntArrayList places = new IntArrayList();
    int unlike;
  }

  private Calibration() {}

  /// Empty if there is no such race, or the draft's pick won it. Its question goes with the next
  /// round.
  static Supplier<Optional<Draft>> of(Context context, Draft draft) {
    int large = 0;
    while (large < draft.steps().size() - 1 && draft.gain(large) >= LARGE_STEP * draft.value()) {
      large++;
    }
    if (large == 0 || draft.sample().isWhole()) {
      return Optional::empty;
    }
    List<Race> races = races(draft, Math.min(large + 1, draft.steps().size() - 1));
    // With no target, exact sizes have settled the first.
    for (int step = Shortlist.isSized(context, draft.sample()) ? 1 : 0;
        step < races.size();
        step++) {
      if (races.get(step).unlike >= (step == 0 ? 1 : CROWD)) {
        return settle(context, draft, step, races.get(step).places.toIntArray());
      }
    }
    return Optional::empty;
  }

  private static Supplier<Optional<Draft>> settle(
      Context context, Draft draft, int step, int[] places) {
    Shortlist list = draft.list();
    double sampled = draft.sample().rate();
    int[] segments = Arrays.stream(places).map(place -> list.segments[place]).toArray();
    double stored = Arrays.stream(segments).mapToDouble(context::sizeAtMost).sum() * sampled;
    double factor = Math.min(MAX_FACTOR, 16.0 * context.budgets.cheapPairs() / stored);
    double rate = factor * sampled;
    if (factor < MIN_FACTOR && rate < 1) {
      return Optional::empty;
    }
    // The end of the circle is furthest from the households that count a plan.
    Arc arc = context.circle.atRate(rate > 0.5 ? 1 : rate);
    arc = arc.turned(Arc.CIRCLE - arc.length());
    Supplier<long[]> lengths =
        context.source.lengths(Sampler.after(context, draft, step).audience(), segments, arc);
    return () -> withLeader(context, draft, step, segments, lengths.get());
  }

  private static Optional<Draft> withLeader(
      Context context, Draft draft, int step, int[] segments, long[] lengths) {
    Shortlist list = draft.list();
    Ranking ranking = context.ranking();
    IntStream.range(0, lengths.length)
        .forEach(i -> ranking.add(segments[i], (double) lengths[i], 0));
    int leader = ranking.best(1)[0];
    int[] first = IntStream.rangeClosed(0, step).map(s -> draft.steps().get(s).column()).toArray();
    first[step] = list.placeOf(leader);
    return leader == draft.pick(step) ? Optional.empty() : Optional.of(list.greedyAfter(first));
  }

  /// The races at a draft's first steps.
  private static List<Race> races(Draft draft, int steps) {
    List<Race> races = Stream.generate(Race::new).limit(steps).toList();
    double[] least = new double[steps];
    byte[] stepOf = new byte[draft.sample().numbered()];
    Arrays.fill(stepOf, (byte) steps);
    for (int step = 0; step < steps; step++) {
      double gain = draft.gain(step);
      least[step] = gain - DEVIATIONS * Math.sqrt(2 * gain * (1 - draft.sample().rate()));
      for (int household : draft.steps().get(step).households()) {
        stepOf[household] = (byte) step;
      }
    }
    Shortlist list = draft.list();
    for (int place = 0; place < list.size(); place++) {
      if (list.gain(place) > least[steps - 1]) {
        int[] taken = new int[steps + 1];
        Arrays.stream(list.column(place)).forEach(household -> taken[stepOf[household]]++);
        int open = list.column(place).length;
        for (int step = 0; step < steps; open -= taken[step++]) {
          if (open * list.weight(place) > least[step]) {
            races.get(step).places.add(place);
            races.get(step).unlike += taken[step] < SAME_START * open ? 1 : 0;
          }
        }
      }
    }
    return races;
  }
}
