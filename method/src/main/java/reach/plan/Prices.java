package reach.plan;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/// Segments' prices at one snapshot, in thousandths of a CPM. Immutable.
public interface Prices {
  int NONE = -1;

  /// Fetches prices for one query.
  @FunctionalInterface
  interface Finder {
    /// For a snapshot that has no details.
    Finder UNPRICED = _ -> new PriceTable();

    /// The prices of at least these segments.
    Prices find(RoaringBitmap segments);
  }

  /// A segment's price, or [#NONE].
  int of(int segment);

  /// The segments that have one. The caller must not change it.
  RoaringBitmap priced();

  /// Those of some segments that have a price of at most so much, as a new set.
  default RoaringBitmap atMost(int most, RoaringBitmap segments) {
    RoaringBitmap priced = RoaringBitmap.and(segments, priced());
    if (most >= Tariff.MAX_PRICE) {
      return priced;
    }
    var kept = RoaringBitmapWriter.writer().constantMemory().get();
    int[] batch = new int[1_024];
    for (var each = priced.getBatchIterator(); each.hasNext(); ) {
      for (int i = 0, count = each.nextBatch(batch); i < count; i++) {
        if (of(batch[i]) <= most) {
          kept.add(batch[i]);
        }
      }
    }
    return kept.get();
  }

  /// The prices of a few segments.
  record Listed(Int2IntMap bySegment, RoaringBitmap priced) implements Prices {
    public Listed(Int2IntMap bySegment) {
      this(bySegment, RoaringBitmap.bitmapOfUnordered(bySegment.keySet().toIntArray()));
    }

    @Override
    public int of(int segment) {
      return bySegment.getOrDefault(segment, NONE);
    }
  }
}
