package reach.plan.screen;

/// How a shortlist was chosen, which says what leaving the rest of the pool off it may have cost.
public sealed interface Field {
  /// It has the largest segments, and none off it has more households than `unlisted`.
  record Largest(double unlisted) implements Field {}

  /// It came from the sample's rows, which show the whole pool but for those over the cap.
  record Rows() implements Field {}

  /// It has an earlier draft's picks, and then what a look at the whole pool named, likeliest
  /// first.
  ///
  /// @param earlier those picks
  /// @param stronger those and the likelier part of the rest
  /// @param hidden the share of the reach whose rows were over the cap
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Screened(int[] earlier, int[] stronger, Sight sight, double hidden) implements Field {}

  /// It has the contenders of a list that had cost no more than this share of the reach.
  ///
  /// @param leastGains for each step, the gain in households under which segments were dropped
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Settled(double loss, double[] leastGains) implements Field {}
}
