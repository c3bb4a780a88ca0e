package reach.plan;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/// A pool that is cheaper to apply to whole rows than to send to hundreds of groups. A sketch of it
/// costs its households' whole rows, however few of their pairs it keeps.
///
/// @param rowPairs the mean household's pairs in all segments
/// @param allowance how many times the usual pairs its samples may have
record HugePool(double rowPairs, int allowance) {
  private static final int MIN_SEGMENTS = 200_000;

  /// If a pool has under one pair in this many, the usual rows would hold too few of them.
  private static final int SPARSE = 50;

  private static final int SPARSE_ALLOWANCE = 8;

  /// Whether [#of] may read the size of every segment, and not only the pool's.
  static boolean mayBe(RoaringBitmap pool) {
    return pool.cardinalityExceeds(MIN_SEGMENTS);
  }

  /// Null if the pool is not huge. Only segments with households count, as the names of others may
  /// be newer than the snapshot.
  static @Nullable HugePool of(RoaringBitmap pool, SizeTable sizes) {
    if (!sizes.presentOver(pool, MIN_SEGMENTS)) {
      return null;
    }
    long least = sizes.pairs() / SPARSE;
    return new HugePool(
        (double) sizes.pairs() / sizes.population(),
        sizes.pairsUpTo(pool, least) > least ? 1 : SPARSE_ALLOWANCE);
  }
}
