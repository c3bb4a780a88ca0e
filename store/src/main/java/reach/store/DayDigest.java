package reach.store;

import java.util.Comparator;

/// Sums over some segments' pairs and days. They are equal in copies that hold the same.
///
/// @param undated how many of the pairs have no day
/// @param days the sum of the others' days
/// @param hash the sum of a hash of each pair's segment, [bucket][HouseholdNumbers] and day
public record DayDigest(long pairs, long undated, long days, long hash) {
  public static final DayDigest EMPTY = new DayDigest(0, 0, 0, 0);

  /// Release 0.7.0 could take a pair's day away. A sweep then gave it a later one, and the pair
  /// outlived its rule. So the copy that has suffered least from that comes first.
  public static final Comparator<DayDigest> SOUNDEST_FIRST =
      Comparator.comparingLong(DayDigest::pairs)
          .thenComparingLong(DayDigest::undated)
          .thenComparingLong(DayDigest::days)
          .thenComparingLong(DayDigest::hash);

  public DayDigest plus(DayDigest other) {
    return new DayDigest(
        pairs + other.pairs, undated + other.undated, days + other.days, hash + other.hash);
  }
}
