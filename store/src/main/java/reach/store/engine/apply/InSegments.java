package reach.store.engine.apply;

import java.util.function.LongPredicate;
import org.roaringbitmap.RoaringBitmap;
import reach.store.record.Records;

/// Whether a record of a list is in some segments. It asks the bitmap once for each list.
final class InSegments implements LongPredicate {
  private final RoaringBitmap segments;
  private int last = -1;
  private boolean holdsLast;

  InSegments(RoaringBitmap segments) {
    this.segments = segments;
  }

  @Override
  public boolean test(long record) {
    if (Records.major(record) != last) {
      last = Records.major(record);
      holdsLast = segments.contains(last);
    }
    return holdsLast;
  }
}
