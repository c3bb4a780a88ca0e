package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;

/// Operations on ordered lists of segment numbers.
final class SegmentLists {
  private SegmentLists() {}

  /// The lists one after another, without repeats.
  static int[] join(int[]... lists) {
    var joined = new IntLinkedOpenHashSet(Arrays.stream(lists).mapToInt(list -> list.length).sum());
    for (int[] list : lists) {
      joined.addAll(IntArrayList.wrap(list));
    }
    return joined.toIntArray();
  }

  static int[] first(int[] list, int count) {
    return Arrays.copyOf(list, Math.min(list.length, count));
  }
}
