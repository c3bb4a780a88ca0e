package reach.plan.budget;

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

  record Step(int segment, double gain, int price) {}

  /// A run's first picks.
  record Start(int picks, double gain, double cost) {}

  int[] picks() {
    return steps.stream().mapToInt(Step::segment).toArray();
  }

  /// What its first picks add.
  double gainOf(int picks) {
    return steps.stream().limit(picks).mapToDouble(Step::gain).sum();
  }

  /// What a segment must score to take one of some slots from it.
  double leastScore(int slots) {
    return steps.size() < slots
        ? 0
        : steps.stream().mapToDouble(step -> step.gain * (1 - step.price / worth)).min().orElse(0);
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
