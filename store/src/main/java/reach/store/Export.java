package reach.store;

import reach.sketch.Sharding;

/// Asks a store for the next page of what it had at a snapshot, and one group of another sharding
/// is to keep. A page does not depend on the replica, so each may come from another.
///
/// @param group its [index][Sharding#indexOf] in `sharding`
/// @param records about how many pairs, households or segments the store should look at
public record Export(long snapshot, Sharding sharding, int group, int records, Cursor cursor) {
  /// In order.
  public enum Stage {
    ERASURES,
    PAIRS,
    DETAILS,
    DONE
  }

  /// Where a page begins.
  ///
  /// @param bucket of the households, within that segment or among the erased
  /// @param endSegment the one after the stage's last, or 0 until its first page has found that
  public record Cursor(Stage stage, int segment, int bucket, int endSegment) {
    public static Cursor startOf(Stage stage) {
      return new Cursor(stage, 0, 0, 0);
    }
  }

  /// @param slice ordinary changes, which only erase, add and describe
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Page(byte[] slice, Cursor next) {}

  public boolean takesHousehold(int placement) {
    return sharding.groupOf(placement) == group;
  }

  public boolean takesDetailsOf(int segment) {
    return segment % sharding.groups() == group;
  }

  public Export from(Cursor next) {
    return new Export(snapshot, sharding, group, records, next);
  }
}
