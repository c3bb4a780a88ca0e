package reach.store.record;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Searches an array of ascending records that never changes. Thread-safe.
///
/// Once bisecting the array has cost as much as a *directory* would, one is built. That says where
/// the records with each value of their top bits start, so a search misses the processor's cache
/// about twice.
public final class RecordIndex {
  /// The most values in one search.
  public static final int STAGE = 128;

  /// A bisection takes as long as putting this many records in a directory.
  private static final int RECORDS_PER_SEARCH = reach.store.Tried.or("dir", 32);

  /// A cell has about two to this power of records.
  private static final int CELL_BITS = 2;

  /// @param mask has every bit that any record has. The others are dropped before the shift.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Directory(long mask, int shift, int[] starts) {

    static Directory of(long[] records) {
      long mask = Records.maskOf(records);
      long highest = Long.compress(records[records.length - 1], mask);
      int wantedBits = Integer.SIZE - Integer.numberOfLeadingZeros(records.length >>> CELL_BITS);
      int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(highest) - wantedBits);
      // An empty cell follows the last, for the values above every record.
      int[] starts = new int[(int) (highest >>> shift) + 3];
      for (int i = 0; i < records.length; i++) {
        starts[(int) (Long.compress(records[i], mask) >>> shift) + 1] = i + 1;
      }
      for (int cell = 1, start = 0; cell < starts.length; cell++) {
        start = Math.max(start, starts[cell]);
        starts[cell] = start;
      }
      return new Directory(mask, shift, starts);
    }

    int cellOf(long value) {
      long cell = (Records.ceilingIn(mask, value) >>> shift) - (starts.length - 2);
      return (int) (cell & (cell >> 63)) + starts.length - 2;
    }
  }

  /// One thread's room for a stage of searches.
  public static final class Search {
    public final long[] wanted = new long[STAGE];

    /// For each wanted value, the first index whose record is at least that, or else the length.
    public final int[] places = new int[STAGE];

    private final int[] lengths = new int[STAGE];
    private final int[] open = new int[STAGE];

    /// After a search, selects the values that have a record less than `span` above them, and
    /// counts them. It does so without branches, since many have none.
    public int selectFilled(long[] records, int count, long span) {
      int last = records.length - 1;
      if (last < 0) {
        return 0;
      }
      for (int i = 0; i < count; i++) {
        int past = (last - places[i]) >> 31;
        long distance = records[places[i] + past] - wanted[i];
        lengths[i] = (int) ((~distance & (distance - span)) >>> 63);
      }
      int filled = 0;
      for (int i = 0; i < count; i++) {
        open[filled] = i;
        filled += lengths[i];
      }
      return filled;
    }

    /// The index of a value that [#selectFilled] selected.
    public int selected(int selection) {
      return open[selection];
    }
  }

  private final long[] records;
  private volatile @Nullable Directory directory;

  /// Threads may lose each other's counts, which only delays the directory.
  private int searches;

  public RecordIndex(long[] records) {
    this.records = records;
  }

  public long[] records() {
    return records;
  }

  /// Finds the places of the first `count` wanted values, which may be in any order.
  public void search(Search search, int count) {
    Directory known = directory;
    if (known == null && records.length > 0) {
      searches += count;
      if (searches > records.length / RECORDS_PER_SEARCH) {
        known = Directory.of(records);
        directory = known;
      }
    }
    if (known != null) {
      searchCells(known, search, count);
    } else if (records.length > 0) {
      Records.searchAll(records, 0, records.length, search.wanted, count, search.places);
    } else {
      Arrays.fill(search.places, 0);
    }
  }

  /// Bisects the values' cells in step, so that their cache misses overlap.
  private void searchCells(Directory known, Search search, int count) {
    long[] wanted = search.wanted;
    int[] places = search.places;
    int[] lengths = search.lengths;
    int[] open = search.open;
    for (int i = 0; i < count; i++) {
      open[i] = known.cellOf(wanted[i]);
    }
    int[] starts = known.starts;
    for (int i = 0; i < count; i++) {
      places[i] = starts[open[i]];
      lengths[i] = starts[open[i] + 1] - places[i];
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      open[left] = i;
      left += -lengths[i] >>> 31;
    }
    while (left > 0) {
      for (int next = 0; next < left; next++) {
        int i = open[next];
        int length = lengths[i];
        int half = length >>> 1;
        int below = (int) ((records[places[i] + half] - wanted[i]) >> 63);
        places[i] += (half + 1) & below;
        lengths[i] = (length + below) >>> 1;
      }
      int still = 0;
      for (int next = 0; next < left; next++) {
        int i = open[next];
        open[still] = i;
        still += -lengths[i] >>> 31;
      }
      left = still;
    }
  }
}
