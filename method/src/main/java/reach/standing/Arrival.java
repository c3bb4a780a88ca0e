package reach.standing;

import java.util.Arrays;
import java.util.BitSet;
import reach.question.Step;
import reach.sketch.Arc;
import reach.sketch.Lists;

/// A step, with what every sketch needs to know of it worked out once. Immutable.
final class Arrival {
  /// A filter of targets' segments has a bit for each value of a segment's low bits.
  static final int FILTER_MASK = (1 << 19) - 1;

  /// This many pairs are a fair sample of all.
  private static final int ENOUGH_PAIRS = 100;

  final Step step;

  /// The depth to which its pairs are complete.
  final long depth;

  private final Arc circle;

  Arrival(Step step, Arc circle) {
    this.step = step;
    this.circle = circle;
    depth = step.arc().start() == circle.start() ? Depths.atMost(step.arc().length()) : 0;
  }

  /// About how many pairs changed on the whole circle.
  long changedPairs() {
    long[] net = {0};
    long listed = step.added().entries().length + (long) step.removed().entries().length;
    if (listed >= ENOUGH_PAIRS) {
      return (long) ((double) listed / step.arc().rate());
    }
    // Any one part is a fair sample too.
    step.parts().getFirst().forEach((_, change) -> net[0] += Math.max(1, Math.abs(change)));
    return net[0] * step.parts().size();
  }

  /// The hash of the step's household at this place.
  long hash(int place) {
    return circle.hashOf(step.households().positions()[place]);
  }

  /// How many of its households have a hash below this one.
  int below(long hash) {
    int low = 0;
    for (int high = step.households().size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (hash(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /// A household's place in the step, or -1.
  int find(long position, int placement) {
    long[] positions = step.households().positions();
    for (int place = below(circle.hashOf(position));
        place < positions.length && positions[place] == position;
        place++) {
      if (step.households().placements()[place] == placement) {
        return place;
      }
    }
    return -1;
  }

  /// For each household, 1 if it has a change in some segment that passes a filter.
  byte[] touching(BitSet filter) {
    byte[] places = new byte[step.households().size()];
    for (Lists lists : Arrays.asList(step.added(), step.removed())) {
      int[] segments = lists.entries();
      int place = 0;
      for (int i = 0, end = lists.start(lists.size()); i < end; i++) {
        if (filter.get(segments[i] & FILTER_MASK)) {
          while (lists.end(place) <= i) {
            place++;
          }
          places[place] = 1;
        }
      }
    }
    return places;
  }
}
