package reach.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/// Pairs over numbered households and segments. Segment numbers follow the order of their IDs.
public interface PairSource {
  int households();

  /// How many segment IDs there are. Some may have no pair.
  int segments();

  String name(int segment);

  /// Replaces the contents of `out` with the household's segments, each once, in no set order.
  void segmentsOf(int household, IntArrayList out);

  /// The first segment whose ID is not below `text`, or [#segments()] if there is none.
  default int firstFrom(String text) {
    int low = 0;
    int high = segments();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (name(middle).compareTo(text) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /// The first segment after those whose ID starts with `prefix`.
  default int endOf(String prefix) {
    return firstFrom(prefix + Character.MAX_VALUE);
  }

  /// The number of the segment with this ID, or -1.
  default int find(String id) {
    int segment = firstFrom(id);
    return segment < segments() && name(segment).equals(id) ? segment : -1;
  }
}
