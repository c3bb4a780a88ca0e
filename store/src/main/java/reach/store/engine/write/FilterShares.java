package reach.store.engine.write;

import static reach.store.record.BloomFilter.HALVING_BITS;
import static reach.store.record.BloomFilter.MOST_BITS_PER_RECORD;

import java.util.Arrays;

/// Divides a budget among runs' Bloom filters so that a look-up reads the fewest blocks in vain.
///
/// Each bit a record cuts a filter's false positives by the same factor, and costs in proportion to
/// its run. So at best a run that is twice as large has a fixed number of bits a record fewer.
///
/// @param level the bits that a run of one record would get, if there were no limit
record FilterShares(double level) {
  /// A smaller filter would hardly repay its own cache miss.
  private static final double FEWEST_BITS = 1;

  private static final double HIGHEST_LEVEL = MOST_BITS_PER_RECORD + HALVING_BITS * Long.SIZE;
  private static final double PRECISION = 0.01;

  /// @param runs the records in each
  static FilterShares within(long budgetBits, long[] runs) {
    double level = 0;
    for (double step = HIGHEST_LEVEL / 2; step > PRECISION; step /= 2) {
      var higher = new FilterShares(level + step);
      level += Arrays.stream(runs).map(higher::bitsFor).sum() <= budgetBits ? step : 0;
    }
    return new FilterShares(level);
  }

  /// The size of the filter of a run with so many records, or 0 for none.
  long bitsFor(long records) {
    double each = level - HALVING_BITS * Math.log((double) records) / Math.log(2);
    return each < FEWEST_BITS
        ? 0
        : (long) (Math.min(each, MOST_BITS_PER_RECORD) * (double) records);
  }
}
