package reach.bench.exact;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.generate.market.PairSink;

/// A chunk of pairs, grouped by ranges of 4,096 segments. Turning pairs from household order into
/// segment order a range at a time needs no locks, and stays in the processor's cache.
final class Buckets {
  static final int SEGMENT_BITS = 12;

  private static final int SEGMENT_MASK = (1 << SEGMENT_BITS) - 1;

  private final int[] starts;

  /// A 20-bit value above the segment's place in its range.
  private final int[] entries;

  /// Keeps the order of the pairs within a range.
  Buckets(int segmentCount, IntArrayList segments, IntArrayList values) {
    starts = new int[count(segmentCount) + 2];
    for (int i = 0; i < segments.size(); i++) {
      starts[(segments.getInt(i) >>> SEGMENT_BITS) + 2]++;
    }
    for (int bucket = 2; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    entries = new int[segments.size()];
    for (int i = 0; i < segments.size(); i++) {
      int segment = segments.getInt(i);
      entries[starts[(segment >>> SEGMENT_BITS) + 1]++] =
          (values.getInt(i) << SEGMENT_BITS) | (segment & SEGMENT_MASK);
    }
  }

  static int count(int segments) {
    return Math.ceilDiv(segments, 1 << SEGMENT_BITS);
  }

  /// How many pairs each segment of one range has, over all chunks.
  static int[] sizes(Buckets[] chunks, int bucket) {
    int[] sizes = new int[1 << SEGMENT_BITS];
    for (Buckets chunk : chunks) {
      for (int i = chunk.starts[bucket]; i < chunk.starts[bucket + 1]; i++) {
        sizes[chunk.entries[i] & SEGMENT_MASK]++;
      }
    }
    return sizes;
  }

  /// Gives each pair of a range as its segment's place in the range, and its value.
  void forEach(int bucket, PairSink sink) {
    for (int i = starts[bucket]; i < starts[bucket + 1]; i++) {
      sink.add(entries[i] & SEGMENT_MASK, entries[i] >>> SEGMENT_BITS);
    }
  }
}
