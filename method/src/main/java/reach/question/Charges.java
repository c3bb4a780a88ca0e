package reach.question;

import java.util.Arrays;

/// Adds up the answer to a [Question.Bill], and owns its layout in a [Tally].
///
/// Each step has [#LABELS_PER_STEP] labels: the households that it adds, the change in the sum of
/// their prices, and the change in the sum of their prices' squares, which gives a sample's error.
/// Each sum takes two labels, its low bits first, so that the groups' tallies add up exactly.
public final class Charges {
  public static final int LABELS_PER_STEP = 5;

  private static final int COST = 1;
  private static final int SQUARES = 3;
  private static final int LOW_BITS = 30;

  /// A square is rounded up to this part of the highest price, so that its sums fit.
  private static final int SQUARE_PARTS = 512;

  private final Question.Bill question;
  private final int highest;
  private final int[] households;
  private final long[] costs;
  private final long[] squares;
  private final long[] squareOfStep;

  public Charges(Question.Bill question) {
    this.question = question;
    highest = highest(question.prices());
    households = new int[question.segments().length];
    costs = new long[households.length];
    squares = new long[households.length];
    squareOfStep =
        Arrays.stream(question.prices())
            .mapToLong(price -> Math.ceilDiv((long) SQUARE_PARTS * price * price, highest))
            .toArray();
  }

  private static int highest(int[] prices) {
    return Arrays.stream(prices).reduce(1, Math::max);
  }

  /// Notes that a step's segment holds a household, and returns the step whose price it now pays.
  ///
  /// @param payer the earlier step whose price it paid, or -1
  public int add(int step, int payer) {
    int[] prices = question.prices();
    if (payer < 0) {
      households[step]++;
    } else if (question.billing().of(prices[payer], prices[step]) == prices[payer]) {
      return payer;
    } else {
      costs[step] -= prices[payer];
      squares[step] -= squareOfStep[payer];
    }
    costs[step] += prices[step];
    squares[step] += squareOfStep[step];
    return step;
  }

  public Tally toTally() {
    Tally.Builder tally = new Tally.Builder();
    for (int step = 0; step < households.length; step++) {
      tally.add(LABELS_PER_STEP * step, households[step]);
      addSum(tally, LABELS_PER_STEP * step + COST, costs[step]);
      addSum(tally, LABELS_PER_STEP * step + SQUARES, squares[step]);
    }
    return tally.build();
  }

  private static void addSum(Tally.Builder tally, int label, long sum) {
    tally.add(label, (int) (sum & ((1 << LOW_BITS) - 1)));
    tally.add(label + 1, Math.toIntExact(sum >> LOW_BITS));
  }

  /// The groups' tallies, added up by label.
  ///
  /// @param prices those of the question
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Sums(long[] byLabel, int[] prices) {
    /// What each step adds to the households.
    public long[] households() {
      long[] added = new long[prices.length];
      Arrays.setAll(added, step -> byLabel[LABELS_PER_STEP * step]);
      return added;
    }

    /// The sum of the households' prices after no step, after the first, and so on.
    public long[] costs() {
      return running(COST);
    }

    /// The same for their squares, rounded up.
    public double[] squares() {
      double unit = (double) highest(prices) / SQUARE_PARTS;
      return Arrays.stream(running(SQUARES)).mapToDouble(sum -> unit * (double) sum).toArray();
    }

    private long[] running(int offset) {
      long[] sums = new long[prices.length + 1];
      for (int step = 0; step < prices.length; step++) {
        int label = LABELS_PER_STEP * step + offset;
        sums[step + 1] = sums[step] + byLabel[label] + (byLabel[label + 1] << LOW_BITS);
      }
      return sums;
    }
  }
}
