package reach.store.engine;

import static reach.store.HouseholdNumbers.bucket;
import static reach.store.HouseholdNumbers.slot;

import java.util.Optional;
import reach.store.record.Records;

/// Adds up the changes to the degrees of some households that lie close together. It passes over
/// all the records between the lowest and the highest, which then costs less than a search for
/// each.
final class DegreeWindow {
  /// The most cells that it may have for each household that is wanted.
  private static final int MOST_WASTE = 8;

  private static final int FEWEST_HOUSEHOLDS = 64;

  private final int lowest;
  private final int highest;
  private final int firstSlot;

  /// A bucket's cells. The last is for all the slots that are not wanted.
  private final int width;

  private final int[] sums;

  private DegreeWindow(int lowest, int highest, int firstSlot, int width, int cells) {
    this.lowest = lowest;
    this.highest = highest;
    this.firstSlot = firstSlot;
    this.width = width;
    sums = new int[cells];
  }

  /// Empty if the households are too few or too far apart.
  static Optional<DegreeWindow> over(int[] households) {
    if (households.length < FEWEST_HOUSEHOLDS) {
      return Optional.empty();
    }
    int lowest = Integer.MAX_VALUE;
    int highest = 0;
    int firstSlot = Integer.MAX_VALUE;
    int lastSlot = 0;
    for (int household : households) {
      lowest = Math.min(lowest, household);
      highest = Math.max(highest, household);
      firstSlot = Math.min(firstSlot, slot(household));
      lastSlot = Math.max(lastSlot, slot(household));
    }
    int width = lastSlot - firstSlot + 2;
    long cells = (bucket(highest) - bucket(lowest) + 1L) * width;
    return cells <= (long) MOST_WASTE * households.length
        ? Optional.of(new DegreeWindow(lowest, highest, firstSlot, width, (int) cells))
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
    int place = Math.min((slot(household) - firstSlot) & Integer.MAX_VALUE, width - 1);
    return (bucket(household) - bucket(lowest)) * width + place;
  }
}
