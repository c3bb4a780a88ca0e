package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// What one run of greedy bought after the included segments. Its figures are scaled up to all
/// households.
///
/// @param worth infinite if the run ignored price
/// @param lastScore that of the first barred segment or of the last slot's pick, or else 0
/// @param ceiling the money over the worth, plus the most that the slots score at this worth. If
///   greedy's picks scored most, no plan would add more.
/// @param unbarred what it had bought when the budget first barred the best segment, or else all
record Run(
    double worth,
    List<Step> steps,
    double gain,
    double cost,
    double lastScore,
    double ceiling,
    boolean barred,
    Start unbarred) {

  /// The steps after this share of its gain can start nothing that matters.
  private static final double MOST_STEPS = 0.95;

  /// Slots are still of use to a run that the budget stops with this share of them filled.
  static final double NEARLY_FULL = 0.9;

  /// Two runs are alike if their worths are near, and their common picks have this share of the
  /// gain.
  private static final double COMMON = 0.8;

  /// Worths within this factor seldom differ in more than their ties.
  static final double NEAR = 1.25;

  /// The same at a worth just over a price, where a small step changes that price's scores by much.
  static final double VERY_NEAR = 1.05;

  /// @param cost what it adds to that of the earlier steps
  record Step(int segment, double gain, int price, double cost) {
    double score(double worth) {
      return gain - cost / worth;
    }
  }

  /// A run's first picks.
  record Start(int picks, double gain, double cost) {}

  int[] picks() {
    return steps.stream().mapToInt(Step::segment).toArray();
  }

  /// What its first picks add.
  double gainOf(int picks) {
    return steps.stream().limit(picks).mapToDouble(Step::gain).sum();
  }

  /// What its first picks cost.
  double costOf(int picks) {
    return steps.stream().limit(picks).mapToDouble(Step::cost).sum();
  }

  double scoreAt(double other) {
    return gain - cost / other;
  }

  boolean fills(int slots) {
    return steps.size() >= NEARLY_FULL * slots;
  }

  boolean isNear(double other, double factor) {
    return worth <= factor * other && other <= factor * worth;
  }

  /// @param factor by which their worths may differ
  boolean isLike(Run other, double factor) {
    var theirs = new IntOpenHashSet(other.picks());
    double common =
        steps.stream().filter(step -> theirs.contains(step.segment)).mapToDouble(Step::gain).sum();
    return isNear(other.worth, factor) && common >= COMMON * Math.max(gain, other.gain);
  }

  /// Some runs, the best first, without those that are like a better one.
  static List<Run> unlike(List<Run> runs, double factor) {
    List<Run> kept = new ArrayList<>();
    for (Run run : runs.stream().sorted(Comparator.comparingDouble(r -> -r.gain)).toList()) {
      if (kept.stream().noneMatch(other -> run.isLike(other, factor))) {
        kept.add(run);
      }
    }
    return kept;
  }

  /// What a segment must score to take one of some slots from it.
  double leastScore(int slots) {
    return steps.size() < slots
        ? 0
        : steps.stream().mapToDouble(step -> step.gain * (1 - step.price / worth)).min().orElse(0);
  }

  /// The least score of its steps but the last few, or 0 if it has none.
  double lateScore() {
    double least = steps.isEmpty() ? 0 : Double.POSITIVE_INFINITY;
    double sum = 0;
    for (int i = 0; i < steps.size() && sum < MOST_STEPS * gain; i++) {
      least = Math.min(least, steps.get(i).score(worth));
      sum += steps.get(i).gain;
    }
    return least;
  }

  /// About what a sample of its households is worth for the cost, beside one of a single price.
  double evenness() {
    double sum = steps.stream().mapToDouble(step -> step.gain * step.price).sum();
    double squares = steps.stream().mapToDouble(step -> step.gain * step.price * step.price).sum();
    return squares > 0 ? sum * sum / squares / gain : 1;
  }

  boolean beats(Run other) {
    return gain > other.gain || (gain == other.gain && cost < other.cost);
  }
}
