package reach.plan.pick;

import reach.sketch.Arc;

/// A hash threshold. There are four for each doubling, so that plans ask for the same samples.
///
/// @param level 0 keeps every household, and each 4 more keep half as many
record Threshold(int level) {

  private static final int LEVELS = 160;

  /// The lowest threshold that keeps at least this share of the households.
  static Threshold atLeast(double rate) {
    double level = -4 * StrictMath.log(rate) / StrictMath.log(2) + 1e-9;
    return new Threshold((int) Math.clamp(level, 0, LEVELS - 1));
  }

  double rate() {
    return StrictMath.pow(2, -level / 4.0);
  }

  Arc on(Arc circle) {
    return circle.atRate(rate());
  }
}
