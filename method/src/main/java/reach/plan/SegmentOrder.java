package reach.plan;

import it.unimi.dsi.fastutil.ints.IntComparator;
import org.roaringbitmap.RoaringBitmap;

/// An order of segments, which may know the first of many without comparing each.
@FunctionalInterface
public interface SegmentOrder extends IntComparator {
  /// The first `count` of some segments, in order.
  default int[] first(int count, RoaringBitmap segments) {
    Best best = new Best(count, this);
    segments.forEach((int segment) -> best.offer(segment));
    return best.take();
  }
}
