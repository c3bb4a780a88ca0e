package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import reach.sketch.Coverage;

/// Builds the ordered lists of contenders that sketches are limited to. The order is the cap's.
final class Shortlist {
  private Shortlist() {}

  /// The lists one after another, each segment at its first place.
  static int[] join(int[]... lists) {
    IntLinkedOpenHashSet joined = new IntLinkedOpenHashSet();
    for (int[] list : lists) {
      joined.addAll(IntArrayList.wrap(list));
    }
    return joined.toIntArray();
  }

  /// Ascending numbers travel in fewer bytes. They must not order a cap.
  static int[] ascending(int[] list) {
    int[] sorted = list.clone();
    Arrays.sort(sorted);
    return sorted;
  }

  static int[] first(int[] list, int count) {
    return Arrays.copyOf(list, Math.min(count, list.length));
  }

  /// Up to `count` of the segments that a sketch labelled by number holds most often, commonest
  /// first. Segments that tie at the boundary are all left out, as are those seen only once.
  static int[] commonest(Coverage sketch, int count, IntComparator byName) {
    int[] frequencies = new int[1024];
    for (int column = 0; column < sketch.columns(); column++) {
      frequencies[Math.min(sketch.size(column), frequencies.length - 1)]++;
    }
    int floor = frequencies.length - 1;
    for (int kept = frequencies[floor]; floor > 2 && kept + frequencies[floor - 1] <= count; ) {
      kept += frequencies[--floor];
    }
    IntArrayList columns = new IntArrayList();
    for (int column = 0; column < sketch.columns(); column++) {
      if (sketch.size(column) >= floor) {
        columns.add(column);
      }
    }
    int[] order = columns.toIntArray();
    IntArrays.quickSort(
        order,
        (a, b) ->
            sketch.size(a) != sketch.size(b)
                ? Integer.compare(sketch.size(b), sketch.size(a))
                : byName.compare(sketch.label(a), sketch.label(b)));
    return Arrays.stream(first(order, count)).map(sketch::label).toArray();
  }
}
