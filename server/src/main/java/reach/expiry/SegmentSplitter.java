package reach.expiry;

import java.util.function.ToLongFunction;
import reach.sketch.Arc;

/// Cuts one segment's due pairs into parts, by their households' positions. Every replica of a
/// group has the same pairs in such a part, however it numbers them. Not thread-safe.
final class SegmentSplitter {
  /// Where an earlier sweep has left nothing due, each part is so many times as long as the last.
  private static final int MOST_GROWTH = 16;

  /// The length of arc that the next part is likely to have.
  private long stride = Arc.CIRCLE;

  /// @param from the position at which the part starts
  /// @param due counts the segment's pairs that would change in an arc
  SweepBlock partOf(int segment, long from, long mostPairs, ToLongFunction<Arc> due) {
    stride = from == 0 ? Arc.CIRCLE : stride;
    while (true) {
      var arc = new Arc(from, Math.min(stride, Arc.CIRCLE - from));
      long pairs = due.applyAsLong(arc);
      double growth = pairs == 0 ? MOST_GROWTH : Math.min(MOST_GROWTH, 0.75 * mostPairs / pairs);
      stride = Math.clamp((long) (growth * arc.length()), 1, Arc.CIRCLE);
      if (pairs <= mostPairs || arc.length() == 1) {
        return SweepBlock.part(segment, arc, pairs);
      }
    }
  }
}
