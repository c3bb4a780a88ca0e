package reach.generate.market;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import reach.generate.random.Permutation;

/// The 300 giant households, such as shared devices and bots, which hold about 4% of all pairs.
///
/// The providers' segments are shuffled into a ring, and the giants take one stretch of it after
/// another. So a segment has at most one giant for each lap of the ring.
public final class Giants implements Cells {
  private static final int MOST = 300;
  private static final int MOST_SEGMENTS = 2_000_000;

  /// The largest giant's share of all pairs.
  private static final double LARGEST = 0.002;

  private final List<Listing> categories;
  private final int places;
  private final int ringSize;
  private final Permutation ring;

  /// The distance between the giants' household numbers.
  private final int spacing;

  /// Where each giant's stretch starts, and where the last ends.
  private final long[] starts;

  public Giants(long pairs, int households, List<Listing> categories, long key) {
    this.categories = categories;
    places = categories.getFirst().families();
    ringSize = categories.size() * places * Market.FAMILY;
    ring = new Permutation(ringSize, key);
    int bare = households / Profiles.BARE_PERIOD;
    int count = Math.min(MOST, bare);
    spacing = Profiles.BARE_PERIOD * Math.max(1, bare / MOST);
    starts = new long[count + 1];
    for (int giant = 0; giant < count; giant++) {
      long size = 1 + (long) (pairs * LARGEST * StrictMath.pow(giant + 1, -0.6));
      starts[giant + 1] = starts[giant] + Math.min(size, Math.min(MOST_SEGMENTS, ringSize / 2));
    }
  }

  public boolean contains(int household) {
    return household % spacing == Profiles.FIRST_BARE && household / spacing < starts.length - 1;
  }

  public void addSegments(int household, IntArrayList out) {
    if (contains(household)) {
      int giant = household / spacing;
      for (long cell = starts[giant]; cell < starts[giant + 1]; cell++) {
        out.add(segmentAt(cell));
      }
    }
  }

  /// The most giants in one segment.
  public int laps() {
    return (int) Math.ceilDiv(cells(), ringSize);
  }

  /// Writes the pairs of one segment.
  public void write(int category, int place, int member, PairSink sink) {
    int segment = categories.get(category).segment(place, member);
    int index = (category * places + place) * Market.FAMILY + member;
    for (long cell = ring.invert(index); cell < cells(); cell += ringSize) {
      sink.add(segment, householdAt(cell));
    }
  }

  @Override
  public long cells() {
    return starts[starts.length - 1];
  }

  @Override
  public void write(long cell, PairSink sink) {
    sink.add(segmentAt(cell), householdAt(cell));
  }

  private int segmentAt(long cell) {
    int index = ring.apply((int) (cell % ringSize));
    int family = index / Market.FAMILY;
    return categories.get(family / places).segment(family % places, index % Market.FAMILY);
  }

  private int householdAt(long cell) {
    int found = Arrays.binarySearch(starts, cell);
    return (found < 0 ? -found - 2 : found) * spacing + Profiles.FIRST_BARE;
  }
}
