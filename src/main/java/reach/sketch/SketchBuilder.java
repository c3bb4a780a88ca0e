package reach.sketch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/// Samples, unites and caps pairs that arrive in any order. Not thread-safe.
public final class SketchBuilder {
  private final Sketch.Terms terms;
  private final LowestLabels lowest;
  private final LongArrayList hashes;
  private final IntArrayList placements;
  private final IntArrayList starts;
  private final IntArrayList labels;

  public SketchBuilder(Sketch.Terms terms) {
    this(terms, 0, 0);
  }

  /// A builder with room for this many rows and pairs. It grows if there are more.
  public SketchBuilder(Sketch.Terms terms, int rows, int pairs) {
    this.terms = terms;
    lowest = new LowestLabels(terms.cap());
    hashes = new LongArrayList(rows);
    placements = new IntArrayList(rows);
    starts = new IntArrayList(rows + 1);
    labels = new IntArrayList(pairs);
    starts.add(0);
  }

  /// A builder with the rows of sketches that start where its own does, and are no longer.
  static SketchBuilder holding(Sketch.Terms terms, List<Sketch> parts) {
    SketchBuilder all =
        new SketchBuilder(
            terms,
            parts.stream().mapToInt(Sketch::households).sum(),
            parts.stream().mapToInt(Sketch::pairs).sum());
    parts.forEach(all::addAll);
    return all;
  }

  /// Adds some of a household's segments, if the household is sampled. May reorder `row`.
  public void add(long position, int placement, int[] row, int from, int to) {
    long hash = terms.arc().hashOf(position);
    if (hash < terms.arc().length() && to > from) {
      append(hash, placement, row, from, lowest.keep(row, from, to));
    }
  }

  private void addAll(Sketch part) {
    int base = labels.size();
    hashes.addElements(hashes.size(), part.hashes, 0, part.households());
    placements.addElements(placements.size(), part.placements, 0, part.households());
    labels.addElements(base, part.labels, 0, part.pairs());
    for (int row = 1; row <= part.households(); row++) {
      starts.add(base + part.starts[row]);
    }
  }

  void addRow(Sketch part, int row) {
    append(part.hashes[row], part.placements[row], part.labels, part.starts[row], part.degree(row));
  }

  /// Builds from rows that came from sketches, each household once and in order.
  Sketch buildInOrder() {
    return new Sketch(
        terms,
        hashes.size(),
        hashes.elements(),
        placements.elements(),
        starts.elements(),
        labels.elements());
  }

  public Sketch build() {
    long[] hash = hashes.elements();
    int[] placement = placements.elements();
    int[] start = starts.elements();
    int[] order = HouseholdOrder.of(hash, placement, hashes.size());
    long[] rowHashes = new long[order.length];
    int[] rowPlacements = new int[order.length];
    int[] rowStarts = new int[order.length + 1];
    int[] rowLabels = new int[labels.size()];
    int rows = 0;
    for (int next = 0; next < order.length; rows++) {
      rowHashes[rows] = hash[order[next]];
      rowPlacements[rows] = placement[order[next]];
      int end = rowStarts[rows];
      int first = next;
      do {
        int piece = order[next++];
        int count = start[piece + 1] - start[piece];
        System.arraycopy(labels.elements(), start[piece], rowLabels, end, count);
        end += count;
      } while (next < order.length
          && hash[order[next]] == rowHashes[rows]
          && placement[order[next]] == rowPlacements[rows]);
      rowStarts[rows + 1] =
          next == first + 1 ? end : rowStarts[rows] + lowest.keep(rowLabels, rowStarts[rows], end);
    }
    return new Sketch(terms, rows, rowHashes, rowPlacements, rowStarts, rowLabels);
  }

  void append(long hash, int placement, int[] row, int from, int count) {
    hashes.add(hash);
    placements.add(placement);
    labels.addElements(labels.size(), row, from, count);
    starts.add(labels.size());
  }
}
