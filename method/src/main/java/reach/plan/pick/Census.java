package reach.plan.pick;

import java.util.Arrays;
import reach.question.Question;

/// An audience's households on an arc, by their degree.
///
/// @param counts by [Question.Census#label]
/// @param rate the arc's share of the circle
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Census(long[] counts, double rate) {
  /// No row counts for more than this part of a bound that the census is tested against. An
  /// audience within the bound then shows [#MARGIN] times that less than once in a million.
  private static final double ROW_PART = 0.01;

  private static final double MARGIN = 1.6;

  public long count() {
    return Arrays.stream(counts).sum();
  }

  /// On the whole circle. A sample that shows nobody may have missed someone.
  double households() {
    return (double) (rate == 1 ? count() : Math.max(1, count())) / rate;
  }

  /// The households on the whole circle whose rows may be longer than a cap.
  public double householdsOver(int cap) {
    return (double) Arrays.stream(counts, Question.Census.label(cap), counts.length).sum() / rate;
  }

  /// The mean length of a row, if none counted for more than the cap.
  public double degree(double cap) {
    double pairs = 0;
    for (int label = 0; label < counts.length; label++) {
      pairs += (double) counts[label] * Math.min(cap, Question.Census.degree(label));
    }
    return pairs / (double) Math.max(1, count());
  }

  /// Whether all the audience's rows may hold no more than so many pairs.
  public boolean mayHoldAtMost(double pairs) {
    if (rate == 1) {
      return (double) count() * degree(Double.MAX_VALUE) <= pairs;
    }
    double expected = pairs * rate;
    double cap = Math.max(1, ROW_PART * expected);
    return (double) count() * degree(cap) <= MARGIN * expected + 1 / ROW_PART;
  }
}
