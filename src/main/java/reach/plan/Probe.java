package reach.plan;

import java.util.List;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Sketch;

/// An uncapped sample of the households that a draft leaves uncovered, labelled by number. It shows
/// what the cap or the shortlist hid, which no recount of the picks can.
record Probe(Problem problem, Sketch uncovered) {
  /// The households that swapping the last picks for the probe's best would surely add.
  ///
  /// Among millions of segments some look good by luck, so the rivals are chosen on one half of the
  /// probe and measured on the other, unless it holds every uncovered household.
  ///
  /// @param gains the picks' gains, counted on households that did not choose them
  double improvement(long[] gains) {
    if (uncovered.arc().isWhole()) {
      return improvement(gains, uncovered, uncovered, 1, 0);
    }
    Sketch first = uncovered.half(true);
    Sketch second = uncovered.half(false);
    return improvement(gains, first, second, uncovered.arc().rate() / 2, 1);
  }

  private double improvement(long[] gains, Sketch choose, Sketch measure, double rate, double z) {
    Coverage measured = new Coverage(measure);
    double best = 0;
    long sampled = 0;
    long lost = 0;
    int slot = problem.k();
    for (Greedy.Pick rival : rivals(new Coverage(choose))) {
      sampled += measured.take(rival.label());
      lost += --slot < gains.length ? gains[slot] : 0;
      best = Math.max(best, (sampled - z * Math.sqrt((double) sampled)) / rate - lost);
    }
    return best;
  }

  /// An upper bound on the uncovered households that some candidate holds.
  double coverable() {
    int sampled = uncovered.households();
    double rate = uncovered.arc().rate();
    return (sampled + 2 * Math.sqrt(sampled * (1 - rate))) / rate;
  }

  /// The segments that greedy would add, in order.
  int[] additions() {
    return labels(rivals(new Coverage(uncovered)));
  }

  /// Those additions, and then up to `count` of the commonest segments.
  int[] contenders(int count) {
    Coverage coverage = new Coverage(uncovered);
    return Shortlist.join(
        labels(rivals(coverage)), Shortlist.commonest(coverage, count, problem.byName()));
  }

  private List<Greedy.Pick> rivals(Coverage coverage) {
    return new Greedy(coverage, problem.byName()).take(problem.slots());
  }

  private static int[] labels(List<Greedy.Pick> picks) {
    return picks.stream().mapToInt(Greedy.Pick::label).toArray();
  }
}
