package reach.plan.like;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SeedShare;
import reach.plan.Best;
import reach.plan.SegmentOrder;

/// The segments that are like a seed, with what each holds of it.
final class Matches {
  /// Sixteen bytes, in lists that grow by half.
  static final int BYTES_EACH = 24;

  final SeedSample sample;

  private final IntArrayList segments = new IntArrayList();
  private final IntArrayList held = new IntArrayList();
  private final LongArrayList sizes = new LongArrayList();

  Matches(SeedSample sample) {
    this.sample = sample;
  }

  /// Takes segments by rising number.
  void add(int segment, int sampledHouseholds, long size) {
    segments.add(segment);
    held.add(sampledHouseholds);
    sizes.add(size);
  }

  int count() {
    return segments.size();
  }

  long pairs() {
    return sizes.longStream().sum();
  }

  RoaringBitmap all() {
    RoaringBitmap all = new RoaringBitmap();
    all.addN(segments.elements(), 0, count());
    return all;
  }

  long sizeOf(int segment) {
    return sizes.getLong(placeOf(segment));
  }

  SeedShare shareOf(int segment) {
    return sample.share(held.getInt(placeOf(segment)), sizeOf(segment));
  }

  private int placeOf(int segment) {
    return Arrays.binarySearch(segments.elements(), 0, count(), segment);
  }

  /// The first so many by falling index.
  int[] highest(int most, SegmentOrder byName) {
    var best =
        new Best(
            most,
            (left, right) -> {
              int byIndex = Double.compare(indexAt(right), indexAt(left));
              return byIndex != 0
                  ? byIndex
                  : byName.compare(segments.getInt(left), segments.getInt(right));
            });
    for (int place = 0; place < count(); place++) {
      best.offer(place);
    }
    return Arrays.stream(best.take()).map(segments::getInt).toArray();
  }

  private double indexAt(int place) {
    return sample.index(held.getInt(place), sizes.getLong(place));
  }
}
