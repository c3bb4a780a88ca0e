package reach.plan;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reach.sketch.Arc;

/// The sample for a count: equal arcs, its *teeth*, that are spread evenly over some of the circle.
///
/// A plan's picks have too many households on the arc that chose them, and too few elsewhere. Any
/// segment may have been made from such picks, so no single arc is sure to be fair to it. A comb
/// weighs every long stretch rightly, to within half the gap between two teeth.
///
/// @param over the households that it stands for
/// @param rate the share of those that it has
record Comb(Arc over, double rate, int teeth) {
  /// A count of this many households hardly notices all that any plan was lucky in.
  private static final double AMPLE = 24_000_000;

  private static final int MOST_TEETH = 16;

  /// Every tooth brings its own counts from every group.
  private static final int MOST_LABELS = 48_000;

  static Comb all(Arc over) {
    return new Comb(over, 1, 1);
  }

  /// @param guess at the households to be counted
  /// @param labels how many counts the question has
  static Comb of(Arc over, double rate, double guess, int labels) {
    int most = Math.clamp(MOST_LABELS / Math.max(1, labels), 4, MOST_TEETH);
    return new Comb(over, rate, (int) Math.clamp(Math.ceil(AMPLE / guess), 1, most));
  }

  boolean isAll() {
    return rate == 1;
  }

  /// Each tooth is in the middle of its part. A lone one is at the end, which plans reach last.
  List<Arc> arcs() {
    if (isAll()) {
      return List.of(over);
    }
    return IntStream.range(0, teeth)
        .mapToObj(
            tooth -> {
              Arc part = over.part(tooth, teeth);
              long length = Math.min(part.length(), (long) (rate * (double) part.length()) + 1);
              return part.turned((part.length() - length) / (teeth == 1 ? 1 : 2))
                  .withLength(length);
            })
        .toList();
  }

  /// Asks about every tooth in the next round, and adds up the answers.
  Supplier<long[]> sum(Function<Arc, Supplier<long[]>> question) {
    List<Supplier<long[]>> answers = arcs().stream().map(question).toList();
    return () -> {
      long[] sums = new long[answers.getFirst().get().length];
      for (Supplier<long[]> answer : answers) {
        long[] counts = answer.get();
        for (int label = 0; label < sums.length; label++) {
          sums[label] += counts[label];
        }
      }
      return sums;
    };
  }
}
