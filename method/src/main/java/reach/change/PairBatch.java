package reach.change;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Slicing;

/// Pairs to add and remove, on their way into a block. It keeps the order of its rows. Not
/// thread-safe.
public final class PairBatch {
  // Consecutive rows of one household share one place in these three lists.
  private final LongArrayList positions;
  private final IntArrayList placements;
  private final IntArrayList starts;

  /// As in [Change.Pairs].
  private final IntArrayList entries;

  public PairBatch() {
    this(0);
  }

  /// Makes room for this many rows at once, which saves copying them as it grows.
  public PairBatch(int expectedRows) {
    positions = new LongArrayList(expectedRows);
    placements = new IntArrayList(expectedRows);
    starts = new IntArrayList(expectedRows);
    entries = new IntArrayList(expectedRows);
  }

  public void add(Household household, int segment) {
    append(household, segment);
  }

  public void remove(Household household, int segment) {
    append(household, ~segment);
  }

  /// Takes a record's rows, whatever its load and day.
  void addAll(Change.Pairs pairs) {
    positions.addElements(positions.size(), pairs.households().positions());
    placements.addElements(placements.size(), pairs.households().placements());
    for (int i = 0; i < pairs.households().size(); i++) {
      starts.add(entries.size() + pairs.starts()[i]);
    }
    entries.addElements(entries.size(), pairs.entries());
  }

  private void append(Household household, int entry) {
    int last = positions.size() - 1;
    if (last < 0
        || positions.getLong(last) != household.position()
        || placements.getInt(last) != household.placement()) {
      positions.add(household.position());
      placements.add(household.placement());
      starts.add(entries.size());
    }
    entries.add(entry);
  }

  public int size() {
    return entries.size();
  }

  /// The segments that its rows add to.
  public RoaringBitmap segments() {
    return RoaringBitmap.bitmapOfUnordered(
        entries.intStream().filter(entry -> entry >= 0).toArray());
  }

  /// The pairs that its rows name.
  public DistinctPairs distinctPairs() {
    var distinct = new DistinctPairs();
    for (int household = 0; household < positions.size(); household++) {
      for (int row = starts.getInt(household), end = end(household); row < end; row++) {
        distinct.add(positions.getLong(household), entries.getInt(row));
      }
    }
    return distinct;
  }

  /// Replaces the segment of each row from `firstRow` on, for a caller who added rows before it
  /// knew their numbers.
  public void renumber(int firstRow, IntUnaryOperator segments) {
    int[] all = entries.elements();
    for (int row = firstRow; row < entries.size(); row++) {
      // All ones for a removal, whose segment is complemented.
      int sign = all[row] >> 31;
      all[row] = segments.applyAsInt(all[row] ^ sign) ^ sign;
    }
  }

  /// One slice of live pairs for each group. A group without pairs gets an empty array.
  public byte[][] slices(Slicing slicing) {
    return slices(slicing, Change.Pairs.LIVE);
  }

  /// The same, for pairs that wait under a load.
  public byte[][] slices(Slicing slicing, long load) {
    return slices(slicing, load, Days.NONE);
  }

  /// The same, with a [day][Change.Pairs#day].
  public byte[][] slices(Slicing slicing, long load, int day) {
    int[] groupOf = new int[positions.size()];
    int[] households = new int[slicing.slices()];
    int[] pairs = new int[slicing.slices()];
    for (int i = 0; i < groupOf.length; i++) {
      groupOf[i] = slicing.sliceOf(placements.getInt(i));
      households[groupOf[i]]++;
      pairs[groupOf[i]] += end(i) - starts.getInt(i);
    }
    var shares = new Share[slicing.slices()];
    for (int group = 0; group < shares.length; group++) {
      shares[group] = new Share(households[group], pairs[group]);
    }
    for (int i = 0; i < groupOf.length; i++) {
      shares[groupOf[i]].take(i);
    }
    byte[][] slices = new byte[shares.length][];
    for (int group = 0; group < slices.length; group++) {
      slices[group] = shares[group].slice(load, day);
    }
    return slices;
  }

  private int end(int household) {
    return household + 1 < starts.size() ? starts.getInt(household + 1) : entries.size();
  }

  /// One group's households, copied in order into arrays of the right size.
  private final class Share {
    private final Households households;
    private final int[] ownStarts;
    private final int[] ownEntries;
    private int taken;

    Share(int householdCount, int pairs) {
      households = new Households(new long[householdCount], new int[householdCount]);
      ownStarts = new int[householdCount + 1];
      ownEntries = new int[pairs];
    }

    void take(int household) {
      households.positions()[taken] = positions.getLong(household);
      households.placements()[taken] = placements.getInt(household);
      int next = ownStarts[taken];
      for (int i = starts.getInt(household), end = end(household); i < end; i++) {
        ownEntries[next++] = entries.getInt(i);
      }
      ownStarts[++taken] = next;
    }

    byte[] slice(long load, int day) {
      return taken == 0
          ? SliceFormat.write()
          : SliceFormat.write(new Change.Pairs(load, households, ownStarts, ownEntries, day));
    }
  }
}
