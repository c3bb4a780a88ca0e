package reach.store.query;

import static reach.store.HouseholdNumbers.BUCKETS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import reach.store.SnapshotReader;

/// Rough nanoseconds for reading lists and rows, for choosing between them. The figures are from
/// journal/live-reads.md.
final class Costs {
  /// For looking up one list.
  static final double LIST = 800;

  static final double PAIR = 8;

  /// For a segment that is asked for, even if it is empty here.
  static final double SEGMENT = 20;

  /// About how many of a plan's rounds use a target's lists or rows, once they are cached.
  static final double ROUNDS = 3;

  private static final double ROW = 1_200;

  /// For a list or row that is cached.
  private static final double CACHED_LOOK_UP = 200;

  private static final double CACHED_PAIR = 3;

  /// Many lists or rows are judged by about this many of them.
  private static final int SAMPLED = 64;

  /// What some segments hold in the whole store.
  ///
  /// @param lists those that are not empty
  /// @param cached the share of those that are in the cache
  record Extent(double lists, double pairs, double cached) {
    static Extent of(SnapshotReader reader, int[] segments) {
      IntArrayList sample = new IntArrayList();
      IntArrayList strides = new IntArrayList();
      // Segments often come largest first, so the stride grows only slowly.
      for (int i = 0; i < segments.length; i += strides.topInt()) {
        strides.add(Math.min(1 + i / (SAMPLED / 4), segments.length - i));
        sample.add(segments[i + strides.topInt() / 2]);
      }
      int[] sizes = reader.approximateSizes(sample.toIntArray());
      double lists = 0;
      double pairs = 0;
      int filled = 0;
      for (int i = 0; i < sizes.length; i++) {
        lists += sizes[i] > 0 ? strides.getInt(i) : 0;
        filled += Integer.signum(sizes[i]);
        pairs += (double) strides.getInt(i) * sizes[i];
      }
      int cached = reader.cachedLists(sample.toIntArray());
      return new Extent(lists, pairs, Math.min(1, (double) cached / Math.max(1, filled)));
    }

    double costIn(BitSet buckets) {
      double list = cached * CACHED_LOOK_UP + (1 - cached) * LIST;
      double pair = cached * CACHED_PAIR + (1 - cached) * PAIR;
      return buckets.isEmpty() ? 0 : list * lists + pair * pairs * buckets.cardinality() / BUCKETS;
    }
  }

  private Costs() {}

  /// @param uses how many rounds will share the cost of reading them, if they can be cached
  static double ofRows(Scanner scanner, HouseholdSet households, double uses) {
    int size = households.size();
    int[] sample = households.everyNth(1 + size / SAMPLED);
    double degree = 0;
    for (int each : scanner.reader.approximateDegrees(sample)) {
      degree += (double) each / sample.length;
    }
    double unread = 1 - (double) scanner.reader.cachedRows(sample) / Math.max(1, sample.length);
    double share = size * degree <= scanner.reader.cacheablePairs() ? unread / uses : unread;
    return size * (CACHED_LOOK_UP + CACHED_PAIR * degree + share * (ROW + PAIR * degree));
  }

  static boolean rowsAreCheaper(
      Scanner scanner, HouseholdSet households, int[] segments, double uses) {
    double lists = Extent.of(scanner.reader, segments).costIn(households.buckets.chosen());
    // The least that the rows could cost often spares sampling them.
    return households.size() * CACHED_LOOK_UP <= lists
        && ofRows(scanner, households, uses) <= lists;
  }
}
