package reach.plan;

import reach.sketch.SketchSpec;

/// How much a plan samples, reads and holds. A spec can raise these, but not take them below what
/// the checks need.
///
/// @param leastCovered the sampled households that any plan's picks should cover
/// @param coveredPerPick the same for each pick, where that comes to more
/// @param leastCap rows this long are never capped
/// @param cheapPairs reading this many pairs costs about as much as a round to the shards
/// @param heldPairs the most pairs that a shortlist holds
/// @param maxCovered the sampled households that picks are meant to cover at most
/// @param pageWeight half of the heaviest sketch that is fetched at once, unless it is one row
/// @param leaders how many of a huge pool's largest segments have their sizes noted
/// @param hugePool a pool with more segments than this is not sent to the shards
/// @param trialPairs what one count of the contenders may cost, if a plan is to follow greedy
public record Budgets(
    int leastCovered,
    double coveredPerPick,
    int leastCap,
    int cheapPairs,
    int heldPairs,
    int maxCovered,
    int pageWeight,
    int leaders,
    int hugePool,
    long trialPairs) {
  /// The longest row that a plan will read.
  public static final int MAX_ROW = 4_000_000;

  private static final long CHEAP_READS_IN_A_TRIAL = 50;

  /// With trials in proportion to `cheapPairs`.
  public Budgets(
      int leastCovered,
      double coveredPerPick,
      int leastCap,
      int cheapPairs,
      int heldPairs,
      int maxCovered,
      int pageWeight,
      int leaders,
      int hugePool) {
    this(
        leastCovered,
        coveredPerPick,
        leastCap,
        cheapPairs,
        heldPairs,
        maxCovered,
        pageWeight,
        leaders,
        hugePool,
        CHEAP_READS_IN_A_TRIAL * cheapPairs);
  }

  /// Makes a study of little data plan as if following greedy could not be afforded.
  public Budgets withoutTrials() {
    return withTrialPairs(0);
  }

  public Budgets withTrialPairs(long pairs) {
    return new Budgets(
        leastCovered,
        coveredPerPick,
        leastCap,
        cheapPairs,
        heldPairs,
        maxCovered,
        pageWeight,
        leaders,
        hugePool,
        pairs);
  }

  public static Budgets of(SketchSpec spec) {
    return new Budgets(
        Math.max(20_000, spec.coveredHouseholds() / 2),
        spec.coveredHouseholds() / 300.0,
        Math.max(1_024, spec.degreeCap()),
        Math.max(600_000, spec.sketchPairs()),
        16_000_000,
        1_800_000,
        3_000_000,
        30_000,
        200_000);
  }

  /// The sampled households that `k` picks should cover.
  public double aim(int k) {
    return Math.min(Math.max(coveredPerPick * k, leastCovered), maxCovered);
  }
}
