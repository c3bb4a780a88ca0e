package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/// Operations on ordered lists of segment numbers.
public final class SegmentLists {
  private SegmentLists() {}

  /// The lists one after another, without repeats.
  public static int[] join(int[]... lists) {
    int most = Arrays.stream(lists).mapToInt(list -> list.length).sum();
    IntOpenHashSet seen = new IntOpenHashSet(most);
    IntArrayList joined = new IntArrayList(most);
    for (int[] list : lists) {
      for (int segment : list) {
        if (seen.add(segment)) {
          joined.add(segment);
        }
      }
    }
    return joined.toIntArray();
  }

  /// A list without some segments.
  public static int[] without(int[] list, int[] segments) {
    if (segments.length == 0) {
      return list;
    }
    IntOpenHashSet dropped = new IntOpenHashSet(segments);
    IntArrayList kept = new IntArrayList(list.length);
    for (int segment : list) {
      if (!dropped.contains(segment)) {
        kept.add(segment);
      }
    }
    return kept.toIntArray();
  }

  public static int[] first(int[] list, int count) {
    return Arrays.copyOf(list, Math.min(list.length, count));
  }
}
