package reach.plan;

import java.util.stream.IntStream;

/// What a question's lists may owe to the samples, and the room that every bound leaves for that.
///
/// An earlier answer's picks were the lucky ones on its sample, so no sample is fair to a question
/// that names them. But there are only so many lists of one length. A bound that fails with a
/// chance that many times smaller holds for all of them at once, and so for this one, however it
/// was made.
///
/// @param nats the natural logarithm of the number of questions with lists of these lengths
public record Hindsight(double nats) {
  /// For a question that names no segment.
  public static final Hindsight NONE = new Hindsight(0);

  /// Each name may be the luckiest of this many.
  private static final double SEGMENTS = 100_000_000;

  /// With this many at a low rate, an estimate is over 2% out less than once in a billion times.
  private static final double RELIABLE = 95_000;

  private static final double PER_NAT = 2 / (Counts.MAX_ERROR * Counts.MAX_ERROR);

  /// 2% of this is twice what the largest plan may overstate on the largest sample that it can
  /// hold.
  private static final double AMPLE = 32_000_000;

  /// For a question whose lists have these lengths.
  public static Hindsight ofLists(IntStream lengths) {
    // Sorted, so that rounding does not depend on the lists' order.
    return new Hindsight(
        lengths
            .filter(length -> length > 0)
            .sorted()
            .mapToDouble(length -> length * (1 + StrictMath.log(SEGMENTS / length)))
            .sum());
  }

  /// The standard deviations that make a bound as sure as `fair` ones do on a fair sample. By
  /// Chernoff's bound, a count is `z` of them out with a chance of about `e^(-z²/2)`.
  public double deviations(double fair) {
    return Math.sqrt(fair * fair + 2 * nats);
  }

  /// The sampled households that an estimate needs at a low rate.
  double reliableSample() {
    return RELIABLE + PER_NAT * ofACount().nats;
  }

  /// As much of it as can sway a count's own sample.
  Hindsight ofACount() {
    return new Hindsight(Math.min(nats, (AMPLE - RELIABLE) / PER_NAT));
  }
}
