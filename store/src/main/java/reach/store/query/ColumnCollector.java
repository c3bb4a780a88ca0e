package reach.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.sketch.Lists;
import reach.sketch.Sketch;

/// Builds a sketch from lists. Once that is over its weight, it only goes on weighing.
final class ColumnCollector implements Scanner.ListVisitor {
  private final int maxWeight;
  private final QueryMemory.Account memory;
  private final int[] lengths;
  private final HouseholdSet seen;

  /// The lists' pieces as they came, and the place of each one's list.
  private final List<int[]> pieces = new ArrayList<>();

  private final IntArrayList owners = new IntArrayList();

  private long pairs;

  ColumnCollector(int columns, Buckets buckets, int maxWeight, QueryMemory.Account memory) {
    this.memory = memory;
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
      memory.keep((long) Footprints.BYTES_A_WEIGHT * (to - from));
      lengths[place] += to - from;
      pieces.add(Arrays.copyOfRange(piece, from, to));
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
    memory.keep(Footprints.BYTES_A_WEIGHT * Sketch.weightOf(0, seen.size()));
    return seen.toArray();
  }

  /// Each column's places in [#households], ascending.
  Lists columns() {
    Lists columns = Lists.ofLengths(lengths);
    int[] next = columns.starts().clone();
    HouseholdSet.Places places = seen.places();
    for (int i = 0; i < pieces.size(); i++) {
      int owner = owners.getInt(i);
      places.write(pieces.get(i), columns.entries(), next[owner]);
      next[owner] += pieces.get(i).length;
    }
    return columns;
  }
}
