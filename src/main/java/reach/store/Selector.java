package reach.store;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Segments;

/// A question's [Segments], made ready for either way through a run: a test for each segment of a
/// row, or the places of their posting lists. Each is built when first needed. For one thread.
final class Selector {
  private static final int FILTER_BITS_PER_SEGMENT = 32;

  /// A larger pool is tested in a bitmap of all segments.
  private static final int MAX_HASHED = 50_000;

  /// The posting lists that a run has for the selected segments.
  record Lists(LongArrayList offsets, IntArrayList labels, IntArrayList counts, long pairs) {}

  private final Segments segments;
  private final long size;
  private final Map<Run, Lists> listsByRun = new HashMap<>();
  private final Map<Run, Double> rowCosts = new HashMap<>();
  private long @Nullable [] ascending;
  private long @Nullable [] filter;
  private final Int2IntOpenHashMap ranks = new Int2IntOpenHashMap();

  Selector(Segments segments) {
    this.segments = segments;
    size =
        switch (segments) {
          case Segments.Ranked(int[] numbers) -> numbers.length;
          case Segments.Pool(RoaringBitmap numbers) -> numbers.getLongCardinality();
          case Segments.All() -> Long.MAX_VALUE;
        };
  }

  /// How many segments are selected; [Long#MAX_VALUE] for all.
  long size() {
    return size;
  }

  /// Adds to what reading a run's rows has cost for these segments, and returns the sum.
  double chargeRows(Run run, double cost) {
    return rowCosts.merge(run, cost, Double::sum);
  }

  boolean hasLists(Run run) {
    return listsByRun.containsKey(run);
  }

  /// Replaces a row's segments with the labels of the selected ones, and counts those.
  int label(int[] row, int count) {
    return switch (segments) {
      case Segments.Pool(RoaringBitmap numbers) when size > MAX_HASHED -> keep(numbers, row, count);
      case Segments.Ranked _, Segments.Pool _ -> rank(row, count);
      case Segments.All() -> count;
    };
  }

  private int keep(RoaringBitmap numbers, int[] row, int count) {
    if (filter == null) {
      filter = BitSetUtil.toLongArray(numbers);
    }
    long[] bits = filter;
    int kept = 0;
    for (int i = 0; i < count && row[i] >>> 6 < bits.length; i++) {
      int segment = row[i];
      row[kept] = segment;
      kept += (int) (bits[segment >>> 6] >>> segment) & 1;
    }
    return kept;
  }

  private int rank(int[] row, int count) {
    if (filter == null) {
      // A small filter on the low bits stays in cache, and spares the map nearly every miss.
      filter = new long[Integer.highestOneBit((int) size + 32) * FILTER_BITS_PER_SEGMENT / 32];
      ranks.defaultReturnValue(-1);
      ranks.ensureCapacity(2 * (int) size);
      for (long entry : ascending()) {
        int segment = (int) (entry >>> 32);
        filter[(segment >>> 6) & (filter.length - 1)] |= 1L << segment;
        ranks.put(segment, (int) entry);
      }
    }
    long[] bits = filter;
    int likely = 0;
    for (int i = 0; i < count; i++) {
      int segment = row[i];
      row[likely] = segment;
      likely += (int) (bits[(segment >>> 6) & (bits.length - 1)] >>> segment) & 1;
    }
    int kept = 0;
    for (int i = 0; i < likely; i++) {
      int rank = ranks.get(row[i]);
      row[kept] = rank;
      kept += ~rank >>> 31;
    }
    return kept;
  }

  /// Finds the selected segments' lists in a run. Not for [Segments.All].
  Lists listsIn(Run run) {
    return listsByRun.computeIfAbsent(run, this::locate);
  }

  private Lists locate(Run run) {
    LongArrayList offsets = new LongArrayList();
    IntArrayList labels = new IntArrayList();
    IntArrayList counts = new IntArrayList();
    long pairs = 0;
    PostingReader reader = new PostingReader(run);
    long[] wanted = ascending();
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
        offsets.add(reader.listOffset());
        labels.add((int) wanted[i]);
        counts.add(reader.list.count);
        pairs += reader.list.count;
      }
    }
    return new Lists(offsets, labels, counts, pairs);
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
      ascending = new long[numbers.length];
      Arrays.setAll(ascending, i -> RunWriter.pack(numbers[i], ranked ? i : numbers[i]));
      Arrays.sort(ascending);
    }
    return ascending;
  }
}
