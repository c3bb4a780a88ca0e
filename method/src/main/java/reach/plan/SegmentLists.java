package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/// Operations on ordered lists of segment numbers.
public final class SegmentLists {
  private SegmentLists() {}

  /// The lists one after another, without repeats.
  public static int[] join(int[]... lists) {
    var joined = new IntLinkedOpenHashSet(Arrays.stream(lists).mapToInt(list -> list.length).sum());
    for (int[] list : lists) {
      joined.addAll(IntArrayList.wrap(list));
    }
    return joined.toIntArray();
  }

  /// A list without some segments.
  public static int[] without(int[] list, int[] segments) {
    if (segments.length == 0) {
      return list;
    }
    IntOpenHashSet dropped = new IntOpenHashSet(segments);
    return Arrays.stream(list).filter(segment -> !dropped.contains(segment)).toArray();
  }

  public static int[] first(int[] list, int count) {
    return Arrays.copyOf(list, Math.min(list.length, count));
  }
}
