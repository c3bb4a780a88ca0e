package reach.plan;

import java.util.Arrays;
import java.util.stream.LongStream;

/// Sampled households by label, and what they say of all households.
///
/// Picks have more than their share of households in the sample that chose them, and so fewer
/// outside it. So that sample's households count once each, and only a second sample, of the rest
/// of the circle, is scaled up.
///
/// @param known the counts on the start of the circle, which may be empty
/// @param sampled the counts on a sample of the rest
/// @param rate that sample's share of the rest
/// @param hindsight the question's, which widens its bounds
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Counts(long[] known, long[] sampled, double rate, Hindsight hindsight) {
  /// The share by which an estimate may be out.
  static final double MAX_ERROR = 0.02;

  /// Standard deviations for 99.9% confidence on a fair sample.
  private static final double Z = 3.29;

  public static Counts exact(long[] counts) {
    return new Counts(counts, new long[counts.length], 1, Hindsight.NONE);
  }

  public boolean exact() {
    return rate == 1;
  }

  /// Whether it is precise enough to report. The variance falls with the share that is not sampled.
  boolean isReliable() {
    return (double) total() >= hindsight.reliableSample() * (1 - rate);
  }

  /// The standard deviations between an estimate and each of its bounds.
  double margin() {
    return hindsight.ofACount().deviations(Z);
  }

  private long total() {
    return Arrays.stream(sampled).sum();
  }

  public long reach() {
    return Arrays.stream(known).sum() + scaled(total());
  }

  /// The standard deviation of [#reach].
  public double deviation() {
    return Math.sqrt((double) total() * (1 - rate)) / rate;
  }

  public long low() {
    return reach() - Math.round(margin() * deviation());
  }

  public long high() {
    return reach() + Math.round(margin() * deviation());
  }

  /// Each label's households, rounded so that they sum to [#reach].
  public long[] gains() {
    long[] gains = new long[sampled.length];
    long sum = 0;
    for (int label = 0; label < gains.length; label++) {
      gains[label] = known[label] + scaled(sum + sampled[label]) - scaled(sum);
      sum += sampled[label];
    }
    return gains;
  }

  /// [#gains], with none above its segment's size. Dropping the excess would bias the sum, so the
  /// other gains share it, as far as they have room. They share by their deviations, so that none
  /// moves further than chance could have moved it.
  long[] gainsWithin(long[] sizes) {
    long[] gains = gains();
    while (true) {
      long excess = 0;
      long open = 0;
      for (int label = 0; label < gains.length; label++) {
        excess += Math.max(0, gains[label] - sizes[label]);
        gains[label] = Math.min(gains[label], sizes[label]);
        open += gains[label] < sizes[label] ? deviation(gains[label]) : 0;
      }
      if (excess == 0 || open == 0) {
        return gains;
      }
      for (int label = 0; open > 0; label++) {
        if (gains[label] < sizes[label]) {
          long share = Math.round((double) excess * deviation(gains[label]) / open);
          open -= deviation(gains[label]);
          excess -= share;
          gains[label] += share;
        }
      }
    }
  }

  /// In proportion to a gain's standard deviation.
  private static long deviation(long gain) {
    return (long) Math.sqrt((double) gain);
  }

  /// With only some of its labels.
  Counts only(int[] labels) {
    return new Counts(
        Arrays.stream(labels).mapToLong(label -> known[label]).toArray(),
        Arrays.stream(labels).mapToLong(label -> sampled[label]).toArray(),
        rate,
        hindsight);
  }

  /// With more labels, whose households are all known.
  public Counts followedBy(long[] exact) {
    return new Counts(
        LongStream.concat(Arrays.stream(known), Arrays.stream(exact)).toArray(),
        Arrays.copyOf(sampled, sampled.length + exact.length),
        rate,
        hindsight);
  }

  /// [#gainsWithin], all lowered in proportion if their sum is over `most`.
  public long[] gainsWithin(long[] sizes, long most) {
    long[] gains = gainsWithin(sizes);
    long sum = Arrays.stream(gains).sum();
    long excess = sum - most;
    for (int label = 0; excess > 0; label++) {
      long share = Math.round((double) excess * gains[label] / sum);
      sum -= gains[label];
      excess -= share;
      gains[label] -= share;
    }
    return gains;
  }

  /// The households of the rest of the circle that some sampled ones stand for.
  long scaled(long count) {
    return Math.round((double) count / rate);
  }
}
