package reach.bench.exact;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import reach.generate.LayeredGenerator;
import reach.generate.PairSource;

/// Every segment's households, ascending. It takes 4 bytes a pair, and twice that to build from a
/// source that can only be read by household.
public final class PairIndex {
  private static final int[] NO_HOUSEHOLDS = {};
  private static final int HOUSEHOLD_BITS = 32 - Buckets.SEGMENT_BITS;
  private static final int CHUNKS = 512;

  private final PairSource source;
  private final int[][] members;

  /// Reads all of `source`, on every core.
  public PairIndex(PairSource source) {
    this.source = source;
    members = new int[source.segments()][];
    Arrays.fill(members, NO_HOUSEHOLDS);
    if (source instanceof LayeredGenerator layered) {
      Arrays.parallelSetAll(members, segment -> orShared(layered.householdsOf(segment)));
    } else {
      transpose();
    }
  }

  private static int[] orShared(int[] households) {
    return households.length == 0 ? NO_HOUSEHOLDS : households;
  }

  private void transpose() {
    int chunkSize = Math.clamp(Math.ceilDiv(source.households(), CHUNKS), 1, 1 << HOUSEHOLD_BITS);
    Buckets[] chunks =
        IntStream.range(0, Math.ceilDiv(source.households(), chunkSize))
            .parallel()
            .mapToObj(chunk -> read(source, chunk * chunkSize, chunkSize))
            .toArray(Buckets[]::new);
    IntStream.range(0, Buckets.count(members.length))
        .parallel()
        .forEach(bucket -> fill(bucket, chunks, chunkSize));
  }

  private static Buckets read(PairSource source, int first, int count) {
    IntArrayList segments = new IntArrayList();
    IntArrayList offsets = new IntArrayList();
    IntArrayList row = new IntArrayList();
    for (int offset = 0; offset < Math.min(count, source.households() - first); offset++) {
      source.segmentsOf(first + offset, row);
      for (int i = 0; i < row.size(); i++) {
        segments.add(row.getInt(i));
        offsets.add(offset);
      }
    }
    return new Buckets(source.segments(), segments, offsets);
  }

  private void fill(int bucket, Buckets[] chunks, int chunkSize) {
    int first = bucket << Buckets.SEGMENT_BITS;
    int[] sizes = Buckets.sizes(chunks, bucket);
    for (int local = 0; local < sizes.length; local++) {
      if (sizes[local] > 0) {
        members[first + local] = new int[sizes[local]];
      }
    }
    int[] filled = new int[sizes.length];
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      int firstHousehold = chunk * chunkSize;
      chunks[chunk].forEach(
          bucket,
          (local, offset) -> members[first + local][filled[local]++] = firstHousehold + offset);
    }
  }

  public PairSource source() {
    return source;
  }

  /// The caller must not change the array.
  public int[] members(int segment) {
    return members[segment];
  }
}
