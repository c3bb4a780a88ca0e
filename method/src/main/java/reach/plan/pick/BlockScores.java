package reach.plan.pick;

import java.util.Arrays;

/// By how many deviations a column passes the bar of any of some [Blocks]. For one thread.
final class BlockScores {
  private final double[] bars;
  private final double[] perDeviation;

  /// By household.
  private final byte[] blockOf;

  /// A column's households by block. All are 0 between columns.
  private final int[] counts;

  /// `lowest[to][from]` is the block with the lowest bar among those.
  private final int[][] lowest;

  BlockScores(double[] bars, byte[] blockOf) {
    this.bars = bars;
    this.blockOf = blockOf;
    perDeviation = Arrays.stream(bars).map(bar -> 1 / Math.sqrt(bar)).toArray();
    counts = new int[bars.length];
    lowest = new int[bars.length][bars.length];
    for (int to = 0; to < bars.length; to++) {
      for (int from = to, found = to; from >= 0; from--) {
        found = bars[from] < bars[found] ? from : found;
        lowest[to][from] = found;
      }
    }
  }

  double of(float gain, int block) {
    return (gain - bars[block]) * perDeviation[block];
  }

  /// The highest at any block where it adds a household.
  double best(int[] column, float weight) {
    return column.length < bars.length && bars.length <= Long.SIZE
        ? bestOfShort(column, weight)
        : bestOfLong(column, weight);
  }

  private double bestOfLong(int[] column, float weight) {
    for (int household : column) {
      counts[blockOf[household]]++;
    }
    double best = Double.NEGATIVE_INFINITY;
    for (int block = bars.length - 1, open = 0; block >= 0; counts[block--] = 0) {
      open += counts[block];
      double score = of(open * weight, block);
      best = score > best && open > 0 ? score : best;
    }
    return best;
  }

  /// Its gain is the same from one block that has a household of it to the next, so only the lowest
  /// bar between them is tried.
  private double bestOfShort(int[] column, float weight) {
    long left = 0;
    for (int household : column) {
      counts[blockOf[household]]++;
      left |= 1L << blockOf[household];
    }
    double best = Double.NEGATIVE_INFINITY;
    for (int open = 0; left != 0; ) {
      int block = bitLength(left) - 1;
      open += counts[block];
      counts[block] = 0;
      left ^= 1L << block;
      best = Math.max(best, of(open * weight, lowest[block][bitLength(left)]));
    }
    return best;
  }

  private static int bitLength(long bits) {
    return Long.SIZE - Long.numberOfLeadingZeros(bits);
  }
}
