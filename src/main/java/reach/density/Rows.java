package reach.density;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import reach.base.WireReader;
import reach.base.WireWriter;
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// Prototype: a sketch as plain arrays, with two other kinds of greedy.
final class Rows {
  final Sketch.Terms terms;
  final long[] hashes;
  final int[] placements;
  final int[] starts;
  final int[] labels;

  Rows(Sketch sketch) {
    WireWriter out = new WireWriter();
    sketch.write(out);
    WireReader in = new WireReader(out.toBytes());
    terms = new Sketch.Terms(reach.sketch.Arc.read(in), in.readInt(), in.readLong());
    hashes = in.readLongs();
    placements = in.readInts();
    starts = new int[hashes.length + 1];
    labels = new int[(int) in.readVarint()];
    for (int row = 0, pair = 0; row < hashes.length; row++) {
      for (int left = (int) in.readVarint(), label = 0; left > 0; left--) {
        label += (int) in.readVarint();
        labels[pair++] = label;
      }
      starts[row + 1] = pair;
    }
  }

  /// The sketches that this many groups would have sent.
  Sketch[] split(int groups) {
    SketchBuilder[] parts = new SketchBuilder[groups];
    Arrays.setAll(parts, _ -> new SketchBuilder(terms));
    for (int row = 0; row < hashes.length; row++) {
      int[] own = Arrays.copyOfRange(labels, starts[row], starts[row + 1]);
      parts[placements[row] % groups].add(
          terms.arc().turned(hashes[row]).start(), placements[row], own, own.length);
    }
    return Arrays.stream(parts).map(SketchBuilder::build).toArray(Sketch[]::new);
  }

  /// Each distinct label's rows.
  final class Columns {
    private final int[] from;
    private final int[] rows = new int[labels.length];
    private final byte[] open = new byte[hashes.length];
    private final int count;

    Columns() {
      int[] columns = labels;
      int limit = Arrays.stream(labels).max().orElse(0) + 1;
      if (limit > 1 << 16) {
        Int2IntOpenHashMap numbers = new Int2IntOpenHashMap();
        numbers.defaultReturnValue(-1);
        columns = new int[labels.length];
        for (int pair = 0; pair < labels.length; pair++) {
          int known = numbers.putIfAbsent(labels[pair], numbers.size());
          columns[pair] = known < 0 ? numbers.size() - 1 : known;
        }
        limit = numbers.size();
      }
      count = limit;
      from = new int[count + 2];
      for (int column : columns) {
        from[column + 2]++;
      }
      for (int column = 2; column < from.length; column++) {
        from[column] += from[column - 1];
      }
      for (int row = 0; row < hashes.length; row++) {
        for (int pair = starts[row]; pair < starts[row + 1]; pair++) {
          rows[from[columns[pair] + 1]++] = row;
        }
      }
      Arrays.fill(open, (byte) 1);
    }

    private int gain(int column) {
      int gain = 0;
      for (int i = from[column]; i < from[column + 1]; i++) {
        gain += open[rows[i]];
      }
      return gain;
    }

    private void take(int column) {
      for (int i = from[column]; i < from[column + 1]; i++) {
        open[rows[i]] = 0;
      }
    }

    /// Lazy greedy on a heap of stale gains. Returns the households covered.
    int lazy(int k) {
      long[] entries = new long[count];
      Arrays.setAll(entries, c -> -((long) (from[c + 1] - from[c]) << 32 | c));
      LongHeapPriorityQueue heap = new LongHeapPriorityQueue(entries);
      int covered = 0;
      for (int taken = 0; taken < k && !heap.isEmpty(); ) {
        int column = (int) -heap.dequeueLong();
        int gain = gain(column);
        if (gain > 0 && (heap.isEmpty() || gain >= -heap.firstLong() >>> 32)) {
          take(column);
          covered += gain;
          taken++;
        } else if (gain > 0) {
          heap.enqueue(-((long) gain << 32 | column));
        }
      }
      return covered;
    }

    /// Threshold greedy, which skips a column whose last gain is below the bar.
    int threshold(int k, double step) {
      int[] bounds = new int[count];
      Arrays.setAll(bounds, c -> from[c + 1] - from[c]);
      IntArrayList taken = new IntArrayList();
      int covered = 0;
      for (int bar = Arrays.stream(bounds).max().orElse(0); bar > 0 && taken.size() < k; ) {
        for (int column = 0; column < count && taken.size() < k; column++) {
          if (bounds[column] >= bar && (bounds[column] = gain(column)) >= bar) {
            take(column);
            taken.add(column);
            covered += bounds[column];
          }
        }
        bar = (int) (bar * (1 - step));
      }
      return covered;
    }
  }
}
