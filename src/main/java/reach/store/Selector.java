package reach.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Radix;
import reach.question.Segments;
import reach.sketch.NumberFilter;
import reach.sketch.Ranks;

/// A question's [Segments], made ready for either way through a run: a test for each segment of a
/// row, or the places of their posting lists. Each is built when first needed. For one thread.
final class Selector {
  /// A larger pool's filter would no longer fit the processor's cache.
  private static final int MAX_FILTERED = 50_000;

  /// The posting lists that a run has for the selected segments, in the order of their labels.
  ///
  /// @param starts each list's [ListFormat#start]
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Lists(long[] starts, int[] labels, int[] counts, int size, long pairs) {}

  private interface Labeller {
    int label(int[] row, int count);
  }

  private final Segments segments;
  private final long size;
  private final int limit;
  private final Map<Run, Lists> listsByRun = new HashMap<>();
  private final Map<Run, Double> rowCosts = new HashMap<>();
  private long @Nullable [] ascending;
  private @Nullable Labeller labeller;

  Selector(Segments segments) {
    this.segments = segments;
    switch (segments) {
      case Segments.Ranked(int[] numbers) -> {
        size = numbers.length;
        limit = Arrays.stream(numbers).max().orElse(-1) + 1;
      }
      case Segments.Pool(RoaringBitmap numbers) -> {
        size = numbers.getLongCardinality();
        limit = size == 0 ? 0 : numbers.last() + 1;
      }
      case Segments.All() -> {
        size = Long.MAX_VALUE;
        limit = Integer.MAX_VALUE;
      }
    }
  }

  /// How many segments are selected; [Long#MAX_VALUE] for all.
  long size() {
    return size;
  }

  /// No segment from this number up is selected. Large segments tend to have low numbers, so a
  /// shortlist often needs only the front of a row.
  int limit() {
    return limit;
  }

  /// Adds to what reading a run's rows has cost for these segments, and returns the sum.
  double chargeRows(Run run, double cost) {
    return rowCosts.merge(run, cost, Double::sum);
  }

  boolean hasLists(Run run) {
    return listsByRun.containsKey(run);
  }

  /// Replaces a row's ascending segments with the labels of the selected ones, and counts those.
  int label(int[] row, int count) {
    if (labeller == null) {
      labeller =
          switch (segments) {
            case Segments.Ranked(int[] numbers) -> new Ranks(numbers)::replace;
            case Segments.Pool(RoaringBitmap numbers) -> keeping(numbers);
            case Segments.All() -> (_, all) -> all;
          };
    }
    return labeller.label(row, count);
  }

  private Labeller keeping(RoaringBitmap pool) {
    if (size > MAX_FILTERED) {
      long[] bits = BitSetUtil.toLongArray(pool);
      return (row, count) -> keep(bits, row, count);
    }
    int[] numbers = pool.toArray();
    NumberFilter filter = new NumberFilter(numbers);
    long[] bits = new long[limit / 64 + 1];
    for (int number : numbers) {
      bits[number >>> 6] |= 1L << number;
    }
    return (row, count) -> keep(bits, row, filter.keepLikely(row, count));
  }

  private static int keep(long[] bits, int[] row, int count) {
    int kept = 0;
    for (int i = 0; i < count && row[i] >>> 6 < bits.length; i++) {
      int segment = row[i];
      row[kept] = segment;
      kept += (int) (bits[segment >>> 6] >>> segment) & 1;
    }
    return kept;
  }

  /// Finds the selected segments' lists in a run. Not for [Segments.All].
  Lists listsIn(Run run) {
    return listsByRun.computeIfAbsent(run, this::locate);
  }

  private Lists locate(Run run) {
    long[] wanted = ascending();
    long[] starts = new long[wanted.length];
    int[] labels = new int[wanted.length];
    int[] counts = new int[wanted.length];
    PostingReader reader = new PostingReader(run);
    int[] entries = new int[wanted.length];
    for (int i = 0; i < wanted.length; i++) {
      entries[i] = reader.entryOf((int) (wanted[i] >>> 32), i == 0 ? -1 : entries[i - 1]);
    }
    for (int i = 0; i < wanted.length; i++) {
      if (i % Cursor.BATCH == 0) {
        for (int ahead = i; ahead < Math.min(wanted.length, i + Cursor.BATCH); ahead++) {
          reader.prefetchEntry(entries[ahead]);
        }
      }
      if (reader.advanceTo((int) (wanted[i] >>> 32), entries[i])) {
        int place = segments instanceof Segments.Ranked ? (int) wanted[i] : i;
        starts[place] = reader.list.start();
        labels[place] = (int) wanted[i];
        counts[place] = reader.list.count;
      }
    }
    int found = 0;
    long pairs = 0;
    for (int place = 0; place < wanted.length; place++) {
      starts[found] = starts[place];
      labels[found] = labels[place];
      counts[found] = counts[place];
      pairs += counts[place];
      found += Integer.signum(counts[place]);
    }
    return new Lists(starts, labels, counts, found, pairs);
  }

  /// Each segment packed with its label, in segment order.
  private long[] ascending() {
    if (ascending == null) {
      int[] numbers =
          switch (segments) {
            case Segments.Ranked(int[] ranked) -> ranked;
            case Segments.Pool(RoaringBitmap pool) -> pool.toArray();
            case Segments.All() -> throw new IllegalStateException("all segments are not a list");
          };
      boolean ranked = segments instanceof Segments.Ranked;
      long[] packed = new long[numbers.length];
      Arrays.setAll(packed, i -> RunWriter.pack(numbers[i], ranked ? i : numbers[i]));
      ascending = ranked ? Radix.sortByHighHalf(packed, packed.length) : packed;
    }
    return ascending;
  }
}
