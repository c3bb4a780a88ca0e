package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import reach.plan.pick.Shortlist;

/// Tells segments from their near copies, by their columns. It reads nothing.
final class Copies {
  /// Two columns are copies if they share more than this part of the longer.
  private static final double SHARED = 2 / 3.0;

  private static final int END = -1;

  /// The lengths of the columns that were kept as originals.
  private final IntArrayList lengths = new IntArrayList();

  /// For each household, a linked list of the originals that hold it.
  private final int[] heads;

  private final IntArrayList originals = new IntArrayList();
  private final IntArrayList links = new IntArrayList();

  private Copies(int households) {
    heads = new int[households];
    Arrays.fill(heads, END);
  }

  /// Whether some listed segments are at least this many, counting copies once. They are taken by
  /// name, so no numbering matters.
  static boolean areAtLeast(Shortlist list, int[] segments, int wanted) {
    if (segments.length < wanted) {
      return false;
    }
    int[] places = Arrays.stream(segments).map(list::placeOf).toArray();
    IntArrays.quickSort(places, list.byName);
    var copies = new Copies(list.sample.numbered());
    for (int i = 0; i < places.length && copies.lengths.size() < wanted; i++) {
      if (!copies.isCopy(list.column(places[i]))) {
        copies.keep(list.column(places[i]));
      }
    }
    return copies.lengths.size() >= wanted;
  }

  private boolean isCopy(int[] column) {
    int[] shared = new int[lengths.size()];
    for (int household : column) {
      for (int at = heads[household]; at != END; at = links.getInt(at)) {
        int original = originals.getInt(at);
        if (++shared[original] > SHARED * Math.max(column.length, lengths.getInt(original))) {
          return true;
        }
      }
    }
    return false;
  }

  private void keep(int[] column) {
    for (int household : column) {
      links.add(heads[household]);
      heads[household] = originals.size();
      originals.add(lengths.size());
    }
    lengths.add(column.length);
  }
}
