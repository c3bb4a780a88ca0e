package reach.plan.pick;

import java.util.Arrays;
import java.util.List;
import reach.sketch.Lists;

/// Puts rows' pairs in buckets by the high bits of their segment. There may be 100M segments, and
/// what is counted for one bucket's then fits the processor's cache.
///
/// An entry is a row's place among all the rows, and then the low bits of a segment. A bucket's
/// entries are in the order of their rows.
public final class RowBuckets {
  /// Rows with this many pairs for each bucket are copied in runs.
  private static final int LONG_RUN = 8;

  /// The lists from `from` up to `to`.
  public record Rows(Lists lists, int from, int to) {
    int start() {
      return lists.start(from);
    }

    int end() {
      return lists.start(to);
    }
  }

  private final int lowBits;
  private final int[] entries;

  /// Where each bucket goes on.
  private final int[] next;

  private RowBuckets(Lists buckets, int lowBits) {
    this.lowBits = lowBits;
    entries = buckets.entries();
    next = buckets.starts().clone();
  }

  public static Lists of(List<Rows> parts, int lowBits) {
    int any = parts.stream().mapToInt(RowBuckets::anyBits).max().orElse(0);
    int[] fours = new int[4 * (any >>> lowBits) + 4];
    parts.forEach(part -> count(part, lowBits, fours));
    int[] lengths = new int[fours.length / 4];
    Arrays.setAll(
        lengths, b -> fours[4 * b] + fours[4 * b + 1] + fours[4 * b + 2] + fours[4 * b + 3]);
    long longRow = LONG_RUN * Arrays.stream(lengths).filter(length -> length > 0).count();
    Lists buckets = Lists.ofLengths(lengths);
    var filling = new RowBuckets(buckets, lowBits);
    int place = 0;
    for (Rows part : parts) {
      Lists rows = part.lists;
      for (int row = part.from; row < part.to; row++, place++) {
        if (rows.length(row) < longRow) {
          filling.scatter(rows.entries(), rows.start(row), rows.end(row), place << lowBits);
        } else {
          filling.copyRuns(rows.entries(), rows.start(row), rows.end(row), place << lowBits);
        }
      }
    }
    return buckets;
  }

  private static int anyBits(Rows part) {
    int[] segments = part.lists.entries();
    int any = 0;
    for (int i = part.start(), end = part.end(); i < end; i++) {
      any |= segments[i];
    }
    return any;
  }

  /// A row's neighbours share a bucket, so each has four counters and none waits for the last.
  private static void count(Rows part, int lowBits, int[] fours) {
    int[] segments = part.lists.entries();
    for (int i = part.start(), end = part.end(); i < end; i++) {
      fours[4 * (segments[i] >>> lowBits) + (i & 3)]++;
    }
  }

  private void scatter(int[] segments, int from, int to, int high) {
    int mask = (1 << lowBits) - 1;
    for (int i = from; i < to; i++) {
      entries[next[segments[i] >>> lowBits]++] = high | (segments[i] & mask);
    }
  }

  /// The same, but a pair does not wait for the last one to write where their bucket goes on.
  private void copyRuns(int[] segments, int from, int to, int high) {
    int mask = (1 << lowBits) - 1;
    int bucket = 0;
    int at = next[bucket];
    for (int i = from; i < to; i++) {
      int segment = segments[i];
      if (segment >>> lowBits != bucket) {
        next[bucket] = at;
        bucket = segment >>> lowBits;
        at = next[bucket];
      }
      entries[at++] = high | (segment & mask);
    }
    next[bucket] = at;
  }
}
