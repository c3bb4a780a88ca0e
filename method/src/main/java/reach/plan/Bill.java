package reach.plan;

import java.util.Arrays;

/// What some segments reach and [cost][Tariff], step by step. As in [Counts], the start of the
/// circle is known, and a sample of the rest is scaled up.
///
/// @param known the cost on the start of the circle after no step, after the first, and so on
/// @param sampled the same on the sample of the rest
/// @param squares the same for the sum of the squares of the sampled households' prices
/// @param highest of the segments' prices
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Bill(
    int[] segments, Counts counts, long[] known, long[] sampled, double[] squares, int highest) {

  /// A few dear households may be much of the cost and yet miss the sample. With the variance of so
  /// many added, a precise sample would have had over 20 of them.
  private static final int UNSEEN = 12;

  /// The bill of its first steps.
  public Bill first(int steps) {
    return new Bill(
        Arrays.copyOf(segments, steps),
        new Counts(
            Arrays.copyOf(counts.known(), steps),
            Arrays.copyOf(counts.sampled(), steps),
            counts.rate(),
            counts.hindsight()),
        known,
        sampled,
        squares,
        highest);
  }

  /// For picks that were chosen on a sketch of this size.
  public Outcome outcome(int households, int pairs) {
    return new Outcome(segments, counts, households, pairs);
  }

  public long reach() {
    return counts.reach();
  }

  public long cost() {
    return costAfter(segments.length);
  }

  public long costAfter(int steps) {
    return known[steps]
        + (counts.exact() ? sampled[steps] : Math.round((double) sampled[steps] / counts.rate()));
  }

  public long low() {
    return cost() - marginAfter(segments.length);
  }

  public long high() {
    return highAfter(segments.length);
  }

  long highAfter(int steps) {
    return costAfter(steps) + marginAfter(steps);
  }

  private long marginAfter(int steps) {
    return Math.round(
        counts.margin() * Math.sqrt(squares[steps] * (1 - counts.rate())) / counts.rate());
  }

  /// The most steps after which its upper bound is within a budget.
  public int stepsWithin(long budget) {
    int steps = segments.length;
    while (highAfter(steps) > budget) {
      steps--;
    }
    return steps;
  }

  /// A sample of this many households of one price would give the cost as precisely.
  double effectiveSample() {
    double cost = (double) sampled[segments.length];
    return highest == 0
        ? (double) Arrays.stream(counts.sampled()).sum()
        : cost * cost / (squares[segments.length] + (double) UNSEEN * highest * highest);
  }
}
