package reach.plan;

import java.util.Arrays;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;

/// Counts an audience's households in some segments: on the reporting sample where that is
/// reliable, and otherwise exactly.
record ReachCounter(Shards shards, Samples samples, Audience audience) {
  /// A first guess at the reach of segments with these sizes. A poor one costs only time.
  static double guess(int[] sizes, int population) {
    double overlapping = Arrays.stream(sizes).asDoubleStream().sum() / 3;
    return Math.max(Arrays.stream(sizes).max().orElse(0), Math.min(overlapping, 0.9 * population));
  }

  Counts count(Segments segments, double guess) {
    return deepened(segments, countOn(segments, samples.reporting(guess)));
  }

  Counts exactly(Segments segments) {
    return countOn(segments, samples.whole());
  }

  /// A count that was made on the reporting sample, made again until it is reliable.
  Counts deepened(Segments segments, Counts first) {
    Counts counts = first;
    while (!counts.reliable()) {
      double reach = Math.max((double) counts.low(), 3 / counts.arc().rate());
      counts = countOn(segments, samples.reporting(reach));
    }
    return counts;
  }

  private Counts countOn(Segments segments, Arc arc) {
    return new Round(shards).count(audience, segments, arc).get();
  }
}
