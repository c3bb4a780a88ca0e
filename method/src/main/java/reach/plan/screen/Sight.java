package reach.plan.screen;

import java.util.Arrays;
import reach.plan.pick.Draft;

/// What a look at the pool could see. It works with the roots of gains, whose noise is the same for
/// few hits as for many.
///
/// @param ends see [Blocks]
/// @param keeps the share of each block's households that it looked at
/// @param cuts for each block, the root of the estimated gain from which it named a segment
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Sight(int[] ends, double[] keeps, double[] cuts) {
  /// One step that it could not see must not outweigh all the others.
  private static final double MOST_ODDS = 50;

  /// A logistic curve of this slope is within 0.01 of the normal distribution.
  private static final double LOGISTIC = 1.702;

  /// Keeps the noise from falling to nothing, so that exact gains still have finite scores.
  private static final double LEAST_UNSEEN = 0.02;

  /// A rival shows this many deviations too seldom about once in a thousand looks.
  private static final double UNLUCKY = 3;

  /// A look misses several rivals that lead by much, or many that lead by little, this seldom.
  private static final double RARELY = 0.002;

  /// Those are tried with gains from so many deviations under the cut to as many over it. The
  /// number that it found may be as far out.
  private static final double SPAN = 2;

  private static final double STRIDE = 0.25;

  /// By how much chance can lower a gain's root, when this share of the households is read.
  static double badLuck(double keep) {
    return UNLUCKY * Math.sqrt((1 - keep) / keep) / 2;
  }

  /// The deviations in one unit of a gain's root, when this share of the households is read.
  static double perRoot(double keep) {
    return 2 * Math.sqrt(keep / (1 + LEAST_UNSEEN - keep));
  }

  /// The odds that it did not name a segment as good as a pick, as a mean over a draft's value.
  public double oddsOfMissing(Draft draft) {
    double sum = 0;
    for (int step = 0, block = 0; step < draft.steps().size(); step++) {
      block += block < ends.length && step == ends[block] ? 1 : 0;
      if (keeps[block] > 0) {
        // A block's segments were tested at its first step.
        int first = block == 0 ? 0 : block == ends.length ? step : ends[block - 1];
        double root = Math.sqrt(draft.gain(first) / draft.sample().rate());
        double shortBy = (cuts[block] - root) * perRoot(keeps[block]);
        sum += draft.gain(step) * Math.min(MOST_ODDS, StrictMath.exp(LOGISTIC * shortBy));
      }
    }
    return sum / draft.value();
  }

  /// The most of a draft's reach that rivals of any one gain would add, if it was unlucky with
  /// them. It may have missed a few outright, and more for each that it found.
  ///
  /// @param sizes see [Unread#sizes]
  /// @param gained the share that its suspects added
  double mostHidden(Draft draft, double[] sizes, double gained) {
    int last = keeps.length - 1;
    double most = 0;
    double largest = (Math.sqrt(sizes[0]) - cuts[last]) * perRoot(keeps[last]);
    for (double over = Math.clamp(largest, -SPAN, SPAN); over >= -SPAN; over -= STRIDE) {
      double root = Math.max(0, cuts[last] + over / perRoot(keeps[last]));
      double odds = StrictMath.exp(-LOGISTIC * over);
      double[] gains = Arrays.stream(sizes).map(size -> Math.min(size, root * root)).toArray();
      double all = Unread.excess(gains, draft) / draft.value();
      double missed = StrictMath.log(RARELY) / StrictMath.log(odds / (1 + odds));
      Arrays.fill(gains, (int) Math.min(missed, gains.length), gains.length, 0);
      double outright = Unread.excess(gains, draft) / draft.value();
      double usuallyFound = gained + SPAN * Math.sqrt(gained * all / draft.slots());
      most = Math.max(most, Math.min(all, outright + usuallyFound * odds));
    }
    return most;
  }

  /// The share of a draft's reach that one unlucky segment would add, which it did not name. A
  /// rival for an early step adds no more to the finished plan than it could at the last.
  ///
  /// @param size no such segment is larger
  double mostMissed(Draft draft, double size) {
    double lead = 0;
    double gain = 0;
    for (int block = 0; block < keeps.length; block++) {
      if (keeps[block] > 0) {
        double root = cuts[block] + badLuck(keeps[block]);
        gain = Math.min(size, root * root) * draft.sample().rate();
        int first = Math.min(block == 0 ? 0 : ends[block - 1], draft.slots() - 1);
        lead = Math.max(lead, gain - draft.gain(first));
      }
    }
    return Math.min(lead, gain) / draft.value();
  }
}
