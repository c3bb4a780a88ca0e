package reach.plan.check;

import reach.plan.Context;
import reach.sketch.Arc;

/// What a racer's count on a sample shows of its true gain, by Chernoff's bound.
record Margins(double deviations, double rate) {
  /// Greedy's path does not depend on the sample, so the counts that could mislead are fixed: one
  /// for each racer, step and rate. About one plan in ten million has any that is this far out.
  private static final double DEVIATIONS = 8;

  Margins(Context context, Arc sample) {
    this(context.source.hindsight().deviations(DEVIATIONS), sample.rate());
  }

  /// The most households that a count stands for.
  long atMost(long count) {
    double root = deviations / 2 + Math.sqrt((double) count + deviations * deviations / 4);
    return (long) Math.ceil(root * root / rate);
  }

  /// The same for the fewest.
  long atLeast(long count) {
    return (long) (Math.max(0, (double) count - deviations * Math.sqrt((double) count)) / rate);
  }
}
