package reach.plan;

/// What one plan has been shown of the most that others reach. Nothing that rests on a screen may
/// be noted here. For one thread.
final class Ceiling {
  private double best = Double.POSITIVE_INFINITY;
  private double greedy = Double.POSITIVE_INFINITY;

  /// The most that any `k` picks reach, if they start with the included ones.
  double best() {
    return best;
  }

  /// The most that exact greedy reaches.
  double greedy() {
    return Math.min(best, greedy);
  }

  void limitBest(double reach) {
    best = Math.min(best, reach);
  }

  void limitGreedy(double reach) {
    greedy = Math.min(greedy, reach);
  }

  /// Notes exact greedy's own plan, with its exact gains.
  void noteGreedy(Outcome plan) {
    limitGreedy((double) plan.counts().reach());
  }
}
