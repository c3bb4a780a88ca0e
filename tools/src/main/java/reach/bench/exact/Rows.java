package reach.bench.exact;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import reach.generate.PairSource;
import reach.generate.market.PairSink;

/// Each household's segments: the loaded ones, which are made again, and those of every live batch.
/// When few households are open, their rows bound all gains for less than a pass over all pairs.
final class Rows {
  private static final int SAMPLED = 100;

  /// The live rows are kept in this many ranges of households, which are made at the same time.
  private static final int RANGES = 16;

  /// Household `first + i` has the segments from `starts[i]` to `starts[i + 1]`.
  @SuppressWarnings("ArrayRecordComponent")
  private record Range(int[] starts, int[] segments) {}

  private final PairSource source;
  private final int rangeSize;
  private final Range[] ranges = new Range[RANGES];

  Rows(PairSource source, LivePairs live) {
    this.source = source;
    rangeSize = Math.ceilDiv(live.households(), RANGES);
    int[] grown =
        IntStream.range(0, source.segments()).filter(s -> live.entries(s).length > 0).toArray();
    Arrays.parallelSetAll(ranges, range -> transpose(live, grown, range * rangeSize));
  }

  private Range transpose(LivePairs live, int[] grown, int first) {
    int[] starts = new int[rangeSize + 1];
    forEachInRange(live, grown, first, (_, offset) -> starts[offset]++);
    // Each household's count becomes its end, and filling from the back leaves its start.
    Arrays.parallelPrefix(starts, Math::addExact);
    int[] segments = new int[starts[rangeSize]];
    forEachInRange(live, grown, first, (segment, offset) -> segments[--starts[offset]] = segment);
    return new Range(starts, segments);
  }

  private void forEachInRange(LivePairs live, int[] grown, int first, PairSink sink) {
    for (int segment : grown) {
      long[] entries = live.entries(segment);
      // No batch has the number that this key gives it, so it is not found.
      int next = -1 - Arrays.binarySearch(entries, ((long) first << 32) - 1);
      for (;
          next < entries.length && LivePairs.household(entries[next]) - first < rangeSize;
          next++) {
        sink.add(segment, LivePairs.household(entries[next]) - first);
      }
    }
  }

  /// About how many pairs these households have, from the first few.
  double estimatePairs(BitSet households) {
    IntArrayList row = new IntArrayList();
    int[] lengths = households.stream().limit(SAMPLED).map(h -> read(h, row).size()).toArray();
    // The median, since one giant among them would spoil a mean.
    Arrays.sort(lengths);
    return lengths.length == 0
        ? 0
        : (double) lengths[lengths.length / 2] * households.cardinality();
  }

  /// For each segment, at least the number of these households that it holds at any snapshot.
  int[] bounds(BitSet households) {
    int[] counts = new int[source.segments()];
    IntArrayList row = new IntArrayList();
    households.stream().forEach(h -> read(h, row).forEach((int segment) -> counts[segment]++));
    return counts;
  }

  private IntArrayList read(int household, IntArrayList row) {
    row.clear();
    if (household < source.households()) {
      source.segmentsOf(household, row);
    }
    Range range = ranges[household / rangeSize];
    int offset = household % rangeSize;
    int start = range.starts[offset];
    row.addElements(row.size(), range.segments, start, range.starts[offset + 1] - start);
    return row;
  }
}
