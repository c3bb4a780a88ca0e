package reach.plan;

import java.util.stream.IntStream;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Sketch;

/// An uncapped sample of a draft's picks and some other segments, labelled by place in `entrants`.
///
/// The cap or the shortlist can hide that a segment holds all that a pick adds, and more. It would
/// add little to the picks, so a [Probe] passes it over.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Rematch(Problem problem, Draft draft, int[] entrants, Sketch sketch) {
  /// The share by which greedy on the entrants surely beats the picks. It chooses on one half of
  /// the sample and is measured on the other, unless the sample holds every household.
  double improvement() {
    boolean whole = sketch.arc().isWhole();
    Sketch measure = whole ? sketch : sketch.half(false);
    int picks = covered(measure, IntStream.range(0, draft.picks().length));
    int winners = covered(measure, winningLabels(whole ? sketch : sketch.half(true)));
    double noise = whole ? 0 : Math.sqrt(picks + winners);
    return (winners - picks - noise) / Math.max(1, picks);
  }

  /// The segments that greedy picks from the entrants.
  int[] winners() {
    return winningLabels(sketch).map(label -> entrants[label]).toArray();
  }

  private IntStream winningLabels(Sketch sample) {
    Coverage coverage = new Coverage(sample);
    IntStream.range(0, problem.include().length).forEach(coverage::take);
    return IntStream.concat(
        IntStream.range(0, problem.include().length),
        new Greedy(coverage, Integer::compare)
            .take(problem.slots()).stream().mapToInt(Greedy.Pick::label));
  }

  private static int covered(Sketch sample, IntStream labels) {
    return IntStream.of(sample.gainsOf(labels.toArray())).sum();
  }
}
