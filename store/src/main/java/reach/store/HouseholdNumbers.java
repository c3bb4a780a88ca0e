package reach.store;

import reach.sketch.Arc;

/// The layout of a store's own household numbers: a *bucket*, which is the top bits of the
/// household's position, and then an *ordinal*, which is the lowest that was free in that bucket.
/// So a range of positions is a range of numbers, but for the two buckets at its ends.
public final class HouseholdNumbers {
  public static final int BUCKET_BITS = 10;
  public static final int ORDINAL_BITS = 21;
  public static final int BUCKETS = 1 << BUCKET_BITS;

  private static final int POSITION_SHIFT = 62 - BUCKET_BITS;

  private HouseholdNumbers() {}

  public static int of(int bucket, int ordinal) {
    return bucket << ORDINAL_BITS | ordinal;
  }

  public static int bucket(int number) {
    return number >>> ORDINAL_BITS;
  }

  public static int ordinal(int number) {
    return number & (1 << ORDINAL_BITS) - 1;
  }

  public static int bucketAt(long position) {
    return (int) (position >>> POSITION_SHIFT);
  }

  /// The bucket after the last that an arc reaches, if that ends by the circle's end.
  public static int endBucketOf(Arc arc) {
    return bucketAt(arc.start() + Math.max(0, arc.length() - 1)) + 1;
  }

  /// The lowest position in a bucket.
  public static long startOf(int bucket) {
    return (long) bucket << POSITION_SHIFT;
  }
}
