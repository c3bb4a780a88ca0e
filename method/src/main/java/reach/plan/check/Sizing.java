package reach.plan.check;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.pick.Shortlist;

/// Takes the luck out of columns' lengths, as far as the segments' sizes can.
///
/// Among many like segments, a draft's picks are those that chance made longest. On their own
/// sample that hides a family's lead. If the target holds about the same share of each segment, its
/// size says more than its column does. This is James and Stein's shrinkage, so it changes next to
/// nothing where the shares differ by far more than chance explains.
final class Sizing {
  /// The median square of a standard normal variable.
  private static final double MEDIAN_SQUARE = 0.455;

  /// No length moves by more deviations than this, as one segment may be unlike all the others.
  private static final double MOST_DEVIATIONS = 3;

  private Sizing() {}

  static Shortlist of(Context context, Shortlist list) {
    if (list.sample.isWhole() || Shortlist.isSized(context, list.sample)) {
      return list;
    }
    IntToDoubleFunction size = place -> Math.max(1, context.sizeAtMost(list.segments[place]));
    IntToDoubleFunction length = place -> Math.max(1, list.column(place).length);
    double share = median(list, p -> length.applyAsDouble(p) / size.applyAsDouble(p));
    double[] luck = new double[list.size()];
    double[] variance = new double[list.size()];
    for (int place = 0; place < list.size(); place++) {
      luck[place] = length.applyAsDouble(place) - share * size.applyAsDouble(place);
      variance[place] = length.applyAsDouble(place) * (1 - list.sample.rate());
    }
    double byChance =
        Math.min(1, MEDIAN_SQUARE / median(list, p -> luck[p] * luck[p] / variance[p]));
    float[] weights = new float[list.size()];
    for (int place = 0; place < list.size(); place++) {
      double most = MOST_DEVIATIONS * Math.sqrt(variance[place]);
      double taken = byChance * Math.clamp(luck[place], -most, most);
      weights[place] = (float) (1 - taken / length.applyAsDouble(place));
    }
    return list.withWeights(weights);
  }

  private static double median(Shortlist list, IntToDoubleFunction ofPlace) {
    return IntStream.range(0, list.size())
        .mapToDouble(ofPlace)
        .sorted()
        .skip(list.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
