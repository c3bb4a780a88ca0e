package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import reach.base.Radix;
import reach.base.WireReader;
import reach.sketch.HouseholdOrder;

/// Turns consecutive slices into a run in memory that holds only the pairs that are new.
final class SliceIndexer {
  private final RowReader[] earlier;
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList placements = new IntArrayList();
  private final IntArrayList starts = IntArrayList.of(0);
  private final LongArrayList pairs;
  private final int snapshots;
  private int households;

  /// Reads slices that follow the `earlier` runs.
  SliceIndexer(List<byte[]> slices, List<Run> earlier) {
    this.earlier = earlier.stream().map(RowReader::new).toArray(RowReader[]::new);
    households = Run.householdsOf(earlier);
    snapshots = slices.size();
    pairs = new LongArrayList(slices.stream().mapToInt(slice -> slice.length / 4).sum());
    for (int tag = 0; tag < snapshots; tag++) {
      WireReader in = new WireReader(slices.get(tag));
      if (in.hasMore()) {
        in.expectVersion("a slice", PairBatch.SLICE_VERSION);
      }
      while (in.hasMore()) {
        positions.add(in.readLong());
        placements.add(in.readInt());
        for (int left = in.readCount(4); left > 0; left--) {
          pairs.add(RunWriter.pack(in.readInt(), tag));
        }
        starts.add(pairs.size());
      }
    }
  }

  /// Builds the run of the snapshots after `from`.
  Run index(long from) throws IOException {
    int householdsBefore = households;
    RunWriter writer =
        new RunWriter(PageWriter.inMemory(pairs.size()), pairs.size(), positions.size());
    long[] position = positions.elements();
    int[] placement = placements.elements();
    int[] order = HouseholdOrder.of(position, placement, positions.size());
    long[] postings = new long[pairs.size()];
    int posted = 0;
    long[] row = new long[256];
    for (int next = 0; next < order.length; ) {
      int first = order[next];
      int count = 0;
      do {
        int start = starts.getInt(order[next]);
        int length = starts.getInt(order[next++] + 1) - start;
        row = LongArrays.grow(row, count + length, count);
        pairs.getElements(start, row, count, length);
        count += length;
      } while (next < order.length
          && position[order[next]] == position[first]
          && placement[order[next]] == placement[first]);
      int ordinal = writer.rows();
      count = addRow(writer, position[first], placement[first], row, firstOfEach(row, count));
      for (int i = 0; i < count; i++) {
        postings[posted++] = RunWriter.pack((int) (row[i] >>> 32), ordinal);
      }
    }
    addPostings(writer, Radix.sortByHighHalf(postings, posted), posted);
    return writer.finish(
        new Run.Span(from, from + 1, from + snapshots, householdsBefore, households));
  }

  /// Sorts a row, and keeps each segment once, with its earliest tag.
  private static int firstOfEach(long[] row, int count) {
    Arrays.sort(row, 0, count);
    int kept = Math.min(1, count);
    for (int i = 1; i < count; i++) {
      if (row[i] >>> 32 != row[kept - 1] >>> 32) {
        row[kept++] = row[i];
      }
    }
    return kept;
  }

  private int addRow(RunWriter writer, long position, int placement, long[] row, int count)
      throws IOException {
    int household = -1;
    int fresh = count;
    for (RowReader known : earlier) {
      if (fresh > 0 && known.find(position, placement)) {
        household = known.household();
        known.open();
        fresh = known.removeKnown(row, fresh);
      }
    }
    if (fresh > 0) {
      writer.addRow(position, placement, household < 0 ? households++ : household, row, fresh);
    }
    return fresh;
  }

  private static void addPostings(RunWriter writer, long[] postings, int count) throws IOException {
    int[] ordinals = new int[256];
    for (int next = 0; next < count; ) {
      int segment = (int) (postings[next] >>> 32);
      int length = 0;
      for (; next < count && (int) (postings[next] >>> 32) == segment; next++) {
        ordinals = IntArrays.grow(ordinals, length + 1, length);
        ordinals[length++] = (int) postings[next];
      }
      writer.addPostings(segment, ordinals, length);
    }
  }
}
