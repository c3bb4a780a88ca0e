package reach.plan;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import reach.sketch.Arc;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Ranks;
import reach.sketch.Sketch;

/// Picks, and what the sketch that chose them expects of them.
///
/// @param gains each pick's expected gain among all households; inflated by luck in the sample and
///   deflated by the cap
/// @param sampled the households that each pick added in the sketch; fillings have none
/// @param runnersUp the segments that greedy would take next, as many again
/// @param sawPool whether the sketch held every candidate that greedy could take
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Draft(
    int[] picks,
    double[] gains,
    long[] sampled,
    int[] runnersUp,
    Arc arc,
    boolean capped,
    boolean sawPool,
    int households,
    int pairs) {

  /// Greedy on a sketch of the whole pool, labelled by number.
  static Draft ofPool(Problem problem, Sketch sketch, Coverage coverage) {
    List<Greedy.Pick> picks =
        pick(problem, coverage, problem.include(), problem.byName(), _ -> 1, false);
    return of(problem, picks, label -> label, sketch, true);
  }

  /// Greedy on a sketch of a shortlist, which has the included segments.
  ///
  /// Where the sketch holds each segment's whole sample, its exact size says how lucky it was, and
  /// gains are corrected for that. Only the share that is already covered is then left to chance.
  static Draft ofShortlist(Problem problem, Sketch sketch, int[] shortlist) {
    Coverage coverage = new Coverage(sketch);
    boolean correctable = problem.audience().isEveryone() && !sketch.capped();
    IntToDoubleFunction weight =
        label -> {
          int size = correctable ? problem.sizes().get(shortlist[label]) : 0;
          return size == 0
              ? 1
              : size * sketch.arc().rate() / Math.max(1, coverage.sizeOfLabel(label));
        };
    int[] included = problem.include().clone();
    new Ranks(shortlist).replace(included, included.length);
    IntComparator byName = (a, b) -> problem.byName().compare(shortlist[a], shortlist[b]);
    List<Greedy.Pick> picks =
        pick(problem, coverage, included, byName, weight, !sketch.arc().isWhole());
    boolean trueGains = sketch.arc().isWhole() && !sketch.capped();
    int lastGain = trueGains && picks.size() >= problem.k() ? picks.get(problem.k() - 1).gain() : 0;
    // No segment adds more than its size.
    boolean sawPool = problem.ranking().beyondHead() < Math.max(1, lastGain);
    return of(problem, picks, label -> shortlist[label], sketch, sawPool);
  }

  private static List<Greedy.Pick> pick(
      Problem problem,
      Coverage coverage,
      int[] included,
      IntComparator tieOrder,
      IntToDoubleFunction weight,
      boolean retake) {
    List<Greedy.Pick> picks = new ArrayList<>();
    for (int label : included) {
      int gain = coverage.take(label);
      picks.add(new Greedy.Pick(label, gain, gain * weight.applyAsDouble(label)));
    }
    Greedy greedy = new Greedy(coverage, tieOrder, weight);
    if (retake) {
      picks.addAll(greedy.takeAndRetake(problem.slots()));
    }
    picks.addAll(greedy.take(problem.k() + problem.slots() - picks.size()));
    return picks;
  }

  private static Draft of(
      Problem problem,
      List<Greedy.Pick> taken,
      IntUnaryOperator segmentOf,
      Sketch sketch,
      boolean sawPool) {
    int[] segments = taken.stream().mapToInt(Greedy.Pick::label).map(segmentOf).toArray();
    int count = Math.min(problem.k(), segments.length);
    return new Draft(
        Arrays.copyOf(segments, count),
        taken.stream()
            .limit(count)
            .mapToDouble(pick -> pick.value() / sketch.arc().rate())
            .toArray(),
        taken.stream().limit(count).mapToLong(Greedy.Pick::gain).toArray(),
        Arrays.copyOfRange(segments, count, segments.length),
        sketch.arc(),
        sketch.capped(),
        sawPool,
        sketch.households(),
        sketch.pairs());
  }

  /// The expected reach, and at least one sampled household's worth.
  double reach() {
    return Math.max(Arrays.stream(gains).sum(), 1 / arc.rate());
  }

  /// Whether this is exact greedy on all the pairs that matter, so that its gains are true.
  boolean isExact() {
    return arc.isWhole() && sawPool && !capped;
  }

  /// The most that the plan could gain from segments that each add at most `size`.
  double roomFor(int size, Problem problem) {
    double room = (double) size * (problem.k() - picks.length);
    for (int i = problem.include().length; i < picks.length; i++) {
      room += Math.max(0, size - gains[i]);
    }
    return room;
  }

  /// This draft with more picks at its end.
  Draft filledWith(int[] more, int k) {
    int[] filled = Shortlist.first(Shortlist.join(picks, more), k);
    return new Draft(
        filled,
        Arrays.copyOf(gains, filled.length),
        sampled,
        runnersUp,
        arc,
        capped,
        sawPool,
        households,
        pairs);
  }
}
