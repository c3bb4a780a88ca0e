package reach.plan;

import reach.sketch.Arc;

/// Splits the circle into three groups of households: a quarter to pick on, a quarter to validate
/// on and a half to report from. A sample that outgrows its part is replaced by an exact count.
final class Samples {
  private static final double PICKING_RATE = 0.25;

  /// Covered households to validate on, whatever the spec: enough to measure reach to 0.5%.
  private static final double VALIDATING = 40_000;

  private final Arc whole;

  Samples(long seed) {
    whole = Arc.whole(seed);
  }

  Arc whole() {
    return whole;
  }

  /// Picking may spill over the other groups, up to the whole circle.
  Arc picking(double rate) {
    return whole.atRate(rate > 0.7 ? 1 : rate);
  }

  /// It holds the probing sample, whose luck the report must allow for.
  Arc validating(Arc picking, Arc probing, double reach) {
    double rate = Math.max(rateFor(VALIDATING, reach), probing.rate());
    return spills(picking) || rate > PICKING_RATE ? whole : beforeReporting(rate);
  }

  /// Households on which to look for better segments, and as far as possible not those picked on.
  Arc probing(Arc picking, double rate) {
    if (spills(picking) || rate > PICKING_RATE) {
      return whole.turned(Math.max(picking.length(), Arc.CIRCLE / 4)).atRate(rate);
    }
    return beforeReporting(rate);
  }

  /// The validating quarter is sampled from its end, so that its samples and the reporting one lie
  /// together in each list on disk.
  private Arc beforeReporting(double rate) {
    Arc sample = whole.atRate(rate);
    return sample.turned(Arc.CIRCLE / 2 - sample.length());
  }

  /// A sample in which about `reach` households should give a [Counts#reliable] count.
  Arc reporting(double reach) {
    double rate = rateFor(1.2 * Counts.RELIABLE, reach);
    return rate > 0.5 ? whole : whole.turned(Arc.CIRCLE / 2).atRate(rate);
  }

  /// The rate that measures `reach` as well as `households` sampled from an endless supply.
  private static double rateFor(double households, double reach) {
    return households / (households + reach);
  }

  /// Whether a sample that chooses segments has outgrown its quarter.
  private static boolean spills(Arc choosing) {
    return choosing.rate() > PICKING_RATE;
  }
}
