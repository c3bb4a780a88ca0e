package reach.plan;

/// What a plan may lose, in sampled households, at a step whose race it cannot call.
///
/// A racer that shares nobody with the pick can be taken after it, so their order does not matter.
/// Nor does the choice between two copies. Only a racer that shares some of its households, and not
/// all, puts anything at stake.
final class Stakes {
  /// Races are left uncalled while they put this share of the reach at stake in all.
  static final double TOLERATED = 0.035;

  /// At a step with this share of the reach, one tie can cost 5%.
  static final double DECISIVE = 0.08;

  /// A segment may truly lead if it is within this many deviations of the pick.
  static final double DEVIATIONS = 3;

  /// If a racer has this share both inside the pick and outside it, the two can lead to different
  /// plans, and the whole step is at stake.
  private static final double PARTING = 1 / 8.0;

  /// Unrelated segments share households too. That counts only where a pick covers more than this
  /// share of those that are left.
  private static final double DENSE = 1 / 16.0;

  private Stakes() {}

  /// @param shared how many of the racer's `open` households the pick takes
  /// @param density the share of all open households that the pick takes
  static int of(int shared, int open, double density) {
    double unrelated = Math.min(density, DENSE) * open;
    if (shared <= unrelated + 4 * Math.sqrt(unrelated) + 2) {
      return 0;
    }
    int lesser = Math.min(shared, open - shared);
    return lesser >= PARTING * open ? open : lesser;
  }

  /// The share of a sample's open households that a pick takes.
  static double density(Sample sample, long coveredBefore, int taken) {
    return taken / Math.max(sample.households() - (double) coveredBefore, taken + 1.0);
  }
}
