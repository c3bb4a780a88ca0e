package reach.plan.pick;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import reach.plan.Memory;
import reach.sketch.Lists;
import reach.sketch.Marked;

/// A sample's rows, ready to be turned into columns. For one thread.
///
/// There may be 100M segments, so pairs are kept in buckets by the high bits of their segment. One
/// bucket's counts then fit the processor's cache.
public final class RowPile {
  /// A pair is in a bucket, and in the columns while those grow.
  private static final int BYTES_PER_PAIR = 12;

  /// A segment's number and start in growing lists, and what greedy keeps of it.
  private static final int BYTES_PER_COLUMN = 32;

  private static final int MAX_LOW_BITS = 14;

  /// Segments in no order, and their rows' numbers.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Turned(int[] segments, Lists columns) {}

  private final Memory memory;

  /// An entry is a row's number, and then this many low bits of a segment.
  private final int lowBits;

  private final Lists buckets;

  RowPile(Memory memory, List<Marked> parts) {
    this.memory = memory;
    int rows = parts.stream().mapToInt(part -> part.marks().length).sum();
    lowBits = Math.min(MAX_LOW_BITS, Integer.numberOfLeadingZeros(rows) - 1);
    int any = 0;
    for (Marked part : parts) {
      for (int segment : part.lists().entries()) {
        any |= segment;
      }
    }
    // A row's neighbours share a bucket, so each has four counters and none waits for the last.
    int[] fours = new int[4 * (any >>> lowBits) + 4];
    for (Marked part : parts) {
      int[] segments = part.lists().entries();
      for (int i = 0; i < segments.length; i++) {
        fours[4 * (segments[i] >>> lowBits) + (i & 3)]++;
      }
    }
    int[] lengths = new int[fours.length / 4];
    Arrays.setAll(
        lengths, b -> fours[4 * b] + fours[4 * b + 1] + fours[4 * b + 2] + fours[4 * b + 3]);
    memory.hold(Memory.Use.SCREEN, Integer.BYTES * Arrays.stream(lengths).asLongStream().sum());
    buckets = Lists.ofLengths(lengths);
    int[] next = buckets.starts().clone();
    int number = 0;
    for (Marked part : parts) {
      for (int row = 0; row < part.marks().length; row++) {
        scatter(part.lists(), row, number++ << lowBits, next);
      }
    }
  }

  private void scatter(Lists rows, int row, int high, int[] next) {
    int[] entries = buckets.entries();
    int[] segments = rows.entries();
    int mask = (1 << lowBits) - 1;
    for (int i = rows.start(row), end = rows.end(row); i < end; i++) {
      entries[next[segments[i] >>> lowBits]++] = high | (segments[i] & mask);
    }
  }

  int pairs() {
    return buckets.start(buckets.size());
  }

  /// How many rows have any of some segments.
  public int rowsInAny(int[] segments) {
    int[] ascending = segments.clone();
    Arrays.sort(ascending);
    int mask = (1 << lowBits) - 1;
    int[] entries = buckets.entries();
    BitSet rows = new BitSet();
    for (int next = 0; next < ascending.length && ascending[next] >>> lowBits < buckets.size(); ) {
      int bucket = ascending[next] >>> lowBits;
      BitSet lows = new BitSet(mask + 1);
      for (; next < ascending.length && ascending[next] >>> lowBits == bucket; next++) {
        lows.set(ascending[next] & mask);
      }
      for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
        if (lows.get(entries[i] & mask)) {
          rows.set(entries[i] >>> lowBits);
        }
      }
    }
    return rows.cardinality();
  }

  /// Forgets the rows that are marked with a 1.
  void drop(byte[] rows) {
    int[] entries = buckets.entries();
    int kept = 0;
    for (int bucket = 0, i = 0; bucket < buckets.size(); bucket++) {
      for (int end = buckets.end(bucket); i < end; i++) {
        int entry = entries[i];
        entries[kept] = entry;
        kept += 1 - rows[entry >>> lowBits];
      }
      buckets.starts()[bucket + 1] = kept;
    }
  }

  /// The wanted segments that are in at least so many rows.
  Turned turned(int least, IntPredicate wanted) {
    int mask = (1 << lowBits) - 1;
    int[] entries = buckets.entries();
    int[] counts = new int[mask + 1];
    int[] lows = new int[mask + 2];
    // Place 0 takes the pairs of the other segments, which spares a branch.
    int[] columns = new int[1];
    IntArrayList segments = new IntArrayList();
    IntArrayList starts = IntArrayList.of(1);
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      int from = buckets.start(bucket);
      int to = buckets.end(bucket);
      int found = 0;
      for (int i = from; i < to; i++) {
        int low = entries[i] & mask;
        lows[found] = low;
        found += ++counts[low] == least ? 1 : 0;
      }
      int kept = 0;
      int first = segments.size();
      for (int i = 0; i < found; i++) {
        if (wanted.test(bucket << lowBits | lows[i])) {
          segments.add(bucket << lowBits | lows[i]);
          starts.add(starts.topInt() + counts[lows[i]]);
          lows[kept++] = lows[i];
        }
      }
      for (int i = from; i < to; i++) {
        counts[entries[i] & mask] = 0;
      }
      memory.hold(
          Memory.Use.SCREEN,
          (long) BYTES_PER_PAIR * entries.length + (long) BYTES_PER_COLUMN * segments.size());
      if (starts.topInt() > columns.length) {
        columns = Arrays.copyOf(columns, Math.min(pairs() + 1, 2 * starts.topInt()));
      }
      // From here on each count is where its column goes on.
      for (int i = 0; i < kept; i++) {
        counts[lows[i]] = starts.getInt(first + i);
      }
      for (int i = from; i < to && kept > 0; i++) {
        int at = counts[entries[i] & mask];
        columns[at] = entries[i] >>> lowBits;
        counts[entries[i] & mask] = at + (-at >>> 31);
      }
      for (int i = 0; i < kept; i++) {
        counts[lows[i]] = 0;
      }
    }
    return new Turned(segments.toIntArray(), new Lists(starts.toIntArray(), columns));
  }
}
