package reach.expiry;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.SliceFormat;

/// Writes the slices of one batch with its day. Not thread-safe.
final class DatedSlices {
  private final RoaringBitmap covered;
  private final IntPredicate isDue;
  private final int day;
  private int expired;

  /// @param today the date by which pairs expire
  DatedSlices(Coverage coverage, int day, int today) {
    covered = coverage.all();
    isDue = coverage.dueAt(today - day);
    this.day = day;
  }

  /// All the rows of a pair go into one record, so they keep their order. A load's rows all get the
  /// day, since a rule may cover them by its commit.
  byte[] write(Change.Pairs pairs) {
    var dated = new BitSet();
    var undated = new BitSet();
    for (int row = 0; row < pairs.entries().length; row++) {
      int segment = pairs.segment(row);
      if (!covered.contains(segment)) {
        (pairs.load() == Change.Pairs.LIVE ? undated : dated).set(row);
      } else if (!pairs.removes(row) && isDue.test(segment)) {
        expired++;
      } else {
        dated.set(row);
      }
    }
    return SliceFormat.write(
        Stream.of(pairs.select(undated), pairs.select(dated).on(day))
            .filter(some -> some.entries().length > 0)
            .toArray(Change[]::new));
  }

  /// How many rows it has dropped.
  int expired() {
    return expired;
  }
}
