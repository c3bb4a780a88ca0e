package reach.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.sketch.Lists;
import reach.sketch.Sketch;
import reach.store.PairBuffer;

/// Builds a sketch from lists. Once that is over its weight, it only goes on weighing.
final class ColumnCollector implements Scanner.ListVisitor {
  private final int maxWeight;
  private final int[] lengths;
  private final HouseholdSet seen;

  /// The lists' pieces as they came, and each one's end and the place of its list.
  private PairBuffer pieces = BufferPool.take();

  private final IntArrayList ends = new IntArrayList();
  private final IntArrayList owners = new IntArrayList();

  private long pairs;

  ColumnCollector(int columns, Buckets buckets, int maxWeight) {
    this.maxWeight = maxWeight;
    lengths = new int[columns];
    seen = new HouseholdSet(buckets);
  }

  @Override
  public void visit(int place, int[] piece, int from, int to) {
    for (int i = from; i < to; i++) {
      seen.add(piece[i]);
    }
    pairs += to - from;
    if (pairs <= maxWeight) {
      lengths[place] += to - from;
      pieces.reserve(to - from);
      System.arraycopy(piece, from, pieces.values, pieces.size, to - from);
      pieces.size += to - from;
      ends.add(pieces.size);
      owners.add(place);
    }
  }

  long weight() {
    return Sketch.weightOf(pairs, seen.size());
  }

  /// The households in any of the columns.
  HouseholdSet seen() {
    return seen;
  }

  int[] households() {
    return seen.toArray();
  }

  /// Each column's places in [#households], ascending. It can be asked only once.
  Lists columns() {
    Lists columns = Lists.ofLengths(lengths);
    int[] next = columns.starts().clone();
    HouseholdSet.Places places = seen.places();
    for (int i = 0, from = 0; i < ends.size(); from = ends.getInt(i++)) {
      int owner = owners.getInt(i);
      places.write(pieces.values, from, ends.getInt(i), columns.entries(), next[owner]);
      next[owner] += ends.getInt(i) - from;
    }
    BufferPool.giveBack(pieces);
    pieces = new PairBuffer();
    return columns;
  }
}
