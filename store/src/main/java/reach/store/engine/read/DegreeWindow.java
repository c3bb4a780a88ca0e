package reach.store.engine.read;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.HouseholdNumbers.bucket;
import static reach.store.HouseholdNumbers.ordinal;

import java.util.Optional;
import reach.store.record.Records;

/// Adds up the changes to the degrees of some households that lie close together. It passes over
/// all the records between the lowest and the highest, which then costs less than a search for
/// each.
final class DegreeWindow {
  /// The most cells that it may have for each household that is wanted.
  private static final int MOST_WASTE = 100;

  /// A search takes as long as passing over this many records.
  private static final int RECORDS_PER_SEARCH = 24;

  /// Passing over a record takes as long as making this many cells.
  private static final int CELLS_PER_RECORD = 4;

  private static final int FEWEST_HOUSEHOLDS = 64;

  private final int lowest;
  private final int highest;
  private final int firstOrdinal;

  /// A bucket's cells. The last is for all the ordinals that are not wanted.
  private final int width;

  private final int[] sums;

  private DegreeWindow(int lowest, int highest, int firstOrdinal, int width, int cells) {
    this.lowest = lowest;
    this.highest = highest;
    this.firstOrdinal = firstOrdinal;
    this.width = width;
    sums = new int[cells];
  }

  /// Empty if the households are too few or too far apart.
  ///
  /// @param arrays how many arrays the later changes are in
  /// @param records how many those have in all
  static Optional<DegreeWindow> over(int[] households, int arrays, long records) {
    if (households.length < FEWEST_HOUSEHOLDS) {
      return Optional.empty();
    }
    int lowest = Integer.MAX_VALUE;
    int highest = 0;
    int firstOrdinal = Integer.MAX_VALUE;
    int lastOrdinal = 0;
    for (int household : households) {
      lowest = Math.min(lowest, household);
      highest = Math.max(highest, household);
      firstOrdinal = Math.min(firstOrdinal, ordinal(household));
      lastOrdinal = Math.max(lastOrdinal, ordinal(household));
    }
    int width = lastOrdinal - firstOrdinal + 2;
    long buckets = bucket(highest) - bucket(lowest) + 1L;
    long cells = buckets * width;
    long cost = cells / CELLS_PER_RECORD + records * buckets / BUCKETS;
    return cells <= (long) MOST_WASTE * households.length
            && cost <= (long) RECORDS_PER_SEARCH * arrays * households.length
        ? Optional.of(new DegreeWindow(lowest, highest, firstOrdinal, width, (int) cells))
        : Optional.empty();
  }

  /// @param rows ascending records
  void add(long[] rows) {
    int from = Records.search(rows, 0, rows.length, Records.of(lowest, 0));
    long limit = Records.of(highest + 1, 0);
    for (int at = from; at < rows.length && rows[at] < limit; at++) {
      sums[cellOf(Records.major(rows[at]))] += Records.sign(rows[at]);
    }
  }

  /// The sum of the signs for one of the households.
  int sumOf(int household) {
    return sums[cellOf(household)];
  }

  private int cellOf(int household) {
    int place = Math.min((ordinal(household) - firstOrdinal) & Integer.MAX_VALUE, width - 1);
    return (bucket(household) - bucket(lowest)) * width + place;
  }
}
