package reach.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import reach.generate.market.PairSink;

/// One segment after another, in ID order. A large segment spans several chunks.
final class SegmentChunks implements Chunks {
  /// About a quarter of cells are empty.
  private static final double CELLS_PER_ROW = 1.3;

  private static final int COUNTED_AT_ONCE = 1 << 20;

  private final LayeredGenerator data;

  /// The segment at which each chunk starts, and its cell there. One more marks the end.
  private final IntArrayList firstSegments = IntArrayList.of(0);

  private final IntArrayList firstCells = IntArrayList.of(0);

  SegmentChunks(LayeredGenerator data, int rows) {
    this.data = data;
    int cellsEach = (int) (rows * CELLS_PER_ROW);
    long nextStart = cellsEach;
    for (int first = 0; first < data.segments(); first += COUNTED_AT_ONCE) {
      int end = Math.min(data.segments(), first + COUNTED_AT_ONCE);
      int[] cells = IntStream.range(first, end).parallel().map(data::cells).toArray();
      for (int i = 0; i < cells.length; i++) {
        for (; nextStart < cells[i]; nextStart += cellsEach) {
          firstSegments.add(first + i);
          firstCells.add((int) nextStart);
        }
        nextStart -= cells[i];
      }
    }
    firstSegments.add(data.segments() - 1);
    firstCells.add(Integer.MAX_VALUE);
  }

  @Override
  public int count() {
    return firstSegments.size() - 1;
  }

  @Override
  public void write(long chunk, PairSink sink) {
    int index = Math.toIntExact(chunk);
    int first = firstSegments.getInt(index);
    int last = firstSegments.getInt(index + 1);
    for (int segment = first; segment <= last; segment++) {
      int from = segment == first ? firstCells.getInt(index) : 0;
      int to = segment == last ? firstCells.getInt(index + 1) : Integer.MAX_VALUE;
      data.write(segment, from, to, sink);
    }
  }
}
