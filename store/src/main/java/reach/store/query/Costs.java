package reach.store.query;

import static reach.store.HouseholdNumbers.BUCKETS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import reach.store.SnapshotReader;

/// Rough nanoseconds for reading lists and rows, for choosing between them. The figures are from
/// journal/live-reads.md, and those of the disk from journal/costs-on-a-disk.md. No answer depends
/// on the choice.
final class Costs {
  /// For looking up one list.
  private static final double LIST = 800;

  private static final double PAIR = 8;

  /// For a segment that is asked for, even if it is empty here.
  static final double SEGMENT = 20;

  /// About how many of a plan's rounds use a target's lists or rows, once they are cached.
  static final double ROUNDS = 3;

  private static final double ROW = 1_200;

  /// For reading a page from the disk, together with many others.
  private static final double PAGE = 10_000;

  /// A row has a page in most of the runs. Most of a list is in one.
  private static final double PAGES_A_ROW = 4;

  /// For a list or row that is cached.
  private static final double CACHED_LOOK_UP = 200;

  private static final double CACHED_PAIR = 3;

  /// Many lists or rows are judged by about this many of them.
  private static final int SAMPLED = 64;

  /// What some segments hold in the whole store.
  ///
  /// @param lists those that are not empty
  /// @param cached the share of those that are in the cache
  /// @param lookUp the cost of finding one that is not
  record Extent(double lists, double pairs, double cached, double lookUp) {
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
      double cached = (double) reader.cachedLists(sample.toIntArray()) / Math.max(1, filled);
      return new Extent(lists, pairs, Math.min(1, cached), LIST + PAGE * reader.shareOnDisk());
    }

    /// The share of the lists' pairs that costs as much to read as looking the lists up.
    double shareWorthALookUp() {
      return Math.min(1, lookUp * lists / (PAIR * pairs + 1));
    }

    double costIn(BitSet buckets) {
      double list = cached * CACHED_LOOK_UP + (1 - cached) * lookUp;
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
    double lookUp = ROW + PAGES_A_ROW * PAGE * scanner.reader.shareOnDisk();
    return size * (CACHED_LOOK_UP + CACHED_PAIR * degree + share * (lookUp + PAIR * degree));
  }

  static boolean rowsAreCheaper(
      Scanner scanner, HouseholdSet households, int[] segments, double uses) {
    double lists = Extent.of(scanner.reader, segments).costIn(households.buckets.chosen());
    // The least that the rows could cost often spares sampling them.
    return households.size() * CACHED_LOOK_UP <= lists
        && ofRows(scanner, households, uses) <= lists;
  }
}
