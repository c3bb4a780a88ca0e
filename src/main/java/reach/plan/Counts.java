package reach.plan;

import java.util.Arrays;
import reach.sketch.Arc;

/// Sampled households by label, and what they say of all households.
final class Counts {
  /// With this many at a low rate, an estimate is over 2% out less than once in a billion times.
  /// The variance, and so the number needed, falls with the share that is not sampled.
  static final long RELIABLE = 95_000;

  /// Standard deviations for 99.9% confidence.
  private static final double Z = 3.29;

  private final long[] sampled;
  private final long total;
  private final Arc arc;

  /// The households of the samples that chose the segments, and their share of all; or none.
  private final long[] chosen;

  private final double chosenRate;

  Counts(long[] sampled, Arc arc) {
    this(sampled, arc, new long[sampled.length], 0);
  }

  private Counts(long[] sampled, Arc arc, long[] chosen, double chosenRate) {
    this.sampled = sampled;
    this.arc = arc;
    this.chosen = chosen;
    this.chosenRate = chosenRate;
    total = Arrays.stream(sampled).sum();
  }

  /// These counts, for segments that were chosen on another sample, apart from any before.
  ///
  /// Chosen segments have more than their share of households in that sample, and so fewer outside
  /// it. So its households count once each, and these are scaled up to the rest of the circle only.
  Counts besides(Counts choosing) {
    if (exact()) {
      return this;
    }
    long[] both = new long[sampled.length];
    Arrays.setAll(both, label -> chosen[label] + choosing.sampled[label]);
    return new Counts(sampled, arc, both, chosenRate + choosing.arc.rate());
  }

  Arc arc() {
    return arc;
  }

  boolean exact() {
    return arc.isWhole();
  }

  boolean reliable() {
    return exact() || total >= RELIABLE * (1 - arc.rate());
  }

  long reach() {
    return Arrays.stream(chosen).sum() + scaled(total);
  }

  /// The standard deviation of [#reach], or a little more.
  double deviation() {
    return Math.sqrt(total * (1 - arc.rate())) / arc.rate();
  }

  long low() {
    return reach() - Math.round(Z * deviation());
  }

  long high() {
    return reach() + Math.round(Z * deviation());
  }

  /// Each label's households, rounded so that they sum to [#reach].
  long[] gains() {
    long[] gains = new long[sampled.length];
    long sum = 0;
    for (int label = 0; label < gains.length; label++) {
      gains[label] = chosen[label] + scaled(sum + sampled[label]) - scaled(sum);
      sum += sampled[label];
    }
    return gains;
  }

  /// [#gains], with none above its segment's size. Dropping the excess would bias the sum, so the
  /// other gains share it, as far as they have room.
  long[] gainsWithin(long[] sizes) {
    long[] gains = gains();
    while (true) {
      long excess = 0;
      long open = 0;
      for (int label = 0; label < gains.length; label++) {
        excess += Math.max(0, gains[label] - sizes[label]);
        gains[label] = Math.min(gains[label], sizes[label]);
        open += gains[label] < sizes[label] ? gains[label] : 0;
      }
      if (excess == 0 || open == 0) {
        return gains;
      }
      for (int label = 0; open > 0; label++) {
        if (gains[label] < sizes[label]) {
          long share = Math.round((double) excess * gains[label] / open);
          open -= gains[label];
          excess -= share;
          gains[label] += share;
        }
      }
    }
  }

  private long scaled(long count) {
    return Math.round(count * (1 - chosenRate) / arc.rate());
  }
}
