package reach.plan;

import it.unimi.dsi.fastutil.ints.IntComparator;
import reach.question.Audience;

/// A plan request in segment numbers, with what the size table says of it.
///
/// @param include the segments that the plan starts with
/// @param pool the segments that may be picked after those
/// @param population the households in any segment
/// @param targetBound the most households that the audience can have
/// @param targetGuess how many it would have if its segments were unrelated
/// @param byName the order that breaks ties
/// @param mindsPrices whether a needless pick may cost money
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Problem(
    int k,
    int[] include,
    int[] includeSizes,
    Candidates pool,
    Audience audience,
    long population,
    double targetBound,
    double targetGuess,
    IntComparator byName,
    boolean mindsPrices) {

  /// How many segments are left to pick.
  public int slots() {
    return k - include.length;
  }

  /// What the plan would be if it were filled with the largest segments.
  public int[] largest() {
    return SegmentLists.first(SegmentLists.join(include, SegmentLists.first(pool.largest(), k)), k);
  }

  /// The length of the mean household's row, once it is cut to [Candidates#filter].
  public double meanDegree() {
    return (double) pool.filterPairs() / (double) Math.max(1, population);
  }

  /// A guess at the audience's households. Segments of one target tend to go together, so it is
  /// never far under the bound.
  public double guessHouseholds() {
    return Math.max(targetGuess, targetBound / 16);
  }

  public Problem withPool(Candidates other) {
    return new Problem(
        k,
        include,
        includeSizes,
        other,
        audience,
        population,
        targetBound,
        targetGuess,
        byName,
        mindsPrices);
  }

  /// The same, among only the households of the included segments.
  public Problem withinIncluded() {
    return new Problem(
        k,
        include,
        includeSizes,
        pool,
        audience.within(include),
        population,
        targetBound,
        targetGuess,
        byName,
        mindsPrices);
  }
}
