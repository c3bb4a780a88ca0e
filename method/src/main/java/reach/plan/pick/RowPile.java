package reach.plan.pick;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import reach.plan.Memory;
import reach.sketch.Lists;
import reach.sketch.Marked;

/// A sample's rows, ready to be turned into columns. For one thread.
///
/// There may be 100M segments, so pairs are kept in buckets by the high bits of their segment. One
/// bucket's counts then fit the processor's cache.
///
/// A plan makes one pile or none, so each pass over pairs is a small method of its own. Those are
/// called often enough to be optimised within the first plans.
public final class RowPile {
  /// A pair is in a bucket, and in the columns while those grow.
  private static final int BYTES_PER_PAIR = 12;

  /// A segment's number and start in growing lists, and what greedy keeps of it.
  private static final int BYTES_PER_COLUMN = 32;

  private static final int MAX_LOW_BITS = 14;

  /// Segments in no order, and their rows' numbers.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Turned(int[] segments, Lists columns) {}

  private final Memory memory;
  private final int rows;

  /// An entry is a row's number, and then this many low bits of a segment.
  private final int lowBits;

  private final Lists buckets;

  public RowPile(Memory memory, List<Marked> parts) {
    this.memory = memory;
    rows = parts.stream().mapToInt(part -> part.marks().length).sum();
    lowBits = Math.min(MAX_LOW_BITS, Integer.numberOfLeadingZeros(rows) - 1);
    memory.hold(
        Memory.Use.SCREEN,
        Integer.BYTES * parts.stream().mapToLong(part -> part.lists().entries().length).sum());
    buckets =
        RowBuckets.of(
            parts.stream().map(p -> new RowBuckets.Rows(p.lists(), 0, p.marks().length)).toList(),
            lowBits);
  }

  public int pairs() {
    return buckets.start(buckets.size());
  }

  /// How many rows have any of some segments.
  public int rowsInAny(int[] segments) {
    int[] ascending = segments.clone();
    Arrays.sort(ascending);
    byte[] lows = new byte[1 << lowBits];
    byte[] found = new byte[rows];
    for (int next = 0; next < ascending.length && ascending[next] >>> lowBits < buckets.size(); ) {
      int bucket = ascending[next] >>> lowBits;
      Arrays.fill(lows, (byte) 0);
      for (; next < ascending.length && ascending[next] >>> lowBits == bucket; next++) {
        lows[ascending[next] & (lows.length - 1)] = 1;
      }
      markRows(bucket, lows, found);
    }
    int count = 0;
    for (byte mark : found) {
      count += mark;
    }
    return count;
  }

  /// Marks the rows that have any of a bucket's marked segments.
  private void markRows(int bucket, byte[] lows, byte[] found) {
    int[] entries = buckets.entries();
    for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
      found[entries[i] >>> lowBits] |= lows[entries[i] & (lows.length - 1)];
    }
  }

  /// Forgets the rows that are marked with a 1.
  void drop(byte[] dropped) {
    int[] starts = buckets.starts();
    for (int bucket = 0, from = 0; bucket < buckets.size(); bucket++) {
      int to = starts[bucket + 1];
      starts[bucket + 1] = moveOthers(dropped, from, to, starts[bucket]);
      from = to;
    }
  }

  /// Moves a stretch of entries back to a place, but for the dropped rows. Returns their new end.
  private int moveOthers(byte[] dropped, int from, int to, int place) {
    int[] entries = buckets.entries();
    int end = place;
    for (int i = from; i < to; i++) {
      int entry = entries[i];
      entries[end] = entry;
      end += 1 - dropped[entry >>> lowBits];
    }
    return end;
  }

  /// The wanted segments that are in at least so many rows.
  public Turned turned(int least, IntPredicate wanted) {
    int[] counts = new int[1 << lowBits];
    int[] lows = new int[counts.length + 1];
    // Place 0 takes the pairs of the other segments, which spares a branch.
    int[] columns = new int[1];
    IntArrayList segments = new IntArrayList();
    IntArrayList starts = IntArrayList.of(1);
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      int found = count(bucket, counts, least, lows);
      int kept = 0;
      int first = segments.size();
      for (int i = 0; i < found; i++) {
        if (wanted.test(bucket << lowBits | lows[i])) {
          segments.add(bucket << lowBits | lows[i]);
          starts.add(starts.topInt() + counts[lows[i]]);
          lows[kept++] = lows[i];
        }
      }
      clear(bucket, counts);
      memory.hold(
          Memory.Use.SCREEN,
          (long) BYTES_PER_PAIR * buckets.entries().length
              + (long) BYTES_PER_COLUMN * segments.size());
      if (starts.topInt() > columns.length) {
        columns = Arrays.copyOf(columns, Math.min(pairs() + 1, 2 * starts.topInt()));
      }
      // From here on each count is where its column goes on.
      for (int i = 0; i < kept; i++) {
        counts[lows[i]] = starts.getInt(first + i);
      }
      if (kept > 0) {
        fill(bucket, counts, columns);
      }
      for (int i = 0; i < kept; i++) {
        counts[lows[i]] = 0;
      }
    }
    return new Turned(segments.toIntArray(), new Lists(starts.toIntArray(), columns));
  }

  /// Counts the rows of a bucket's segments. Lists those that reach `least`, and says how many.
  private int count(int bucket, int[] counts, int least, int[] lows) {
    int[] entries = buckets.entries();
    int found = 0;
    for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
      int low = entries[i] & (counts.length - 1);
      lows[found] = low;
      // It adds 1 if they are equal. A comparison would become a branch that is hard to predict.
      found += ((++counts[low] ^ least) - 1) >>> 31;
    }
    return found;
  }

  private void clear(int bucket, int[] counts) {
    int[] entries = buckets.entries();
    for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
      counts[entries[i] & (counts.length - 1)] = 0;
    }
  }

  /// @param next where each segment's column goes on; a 0 stays 0
  private void fill(int bucket, int[] next, int[] columns) {
    int[] entries = buckets.entries();
    for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
      int entry = entries[i];
      int at = next[entry & (next.length - 1)];
      columns[at] = entry >>> lowBits;
      next[entry & (next.length - 1)] = at + (-at >>> 31);
    }
  }
}
