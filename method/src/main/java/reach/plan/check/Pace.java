package reach.plan.check;

/// Chooses between a [Race]'s heats and sprints, by the steps that each settled for its counted
/// cost. For one thread.
final class Pace {
  /// A sprint is tried after this many heats, and after this many times more each time it loses.
  private static final int PATIENCE = 4;

  private long patience = PATIENCE;

  /// These three are of the heats since a sprint last lost.
  private long heats;

  private long steps;
  private double cost;

  boolean wantsSprint() {
    return heats >= patience;
  }

  void noteHeat(int settled, double spent) {
    heats++;
    steps += settled;
    cost += spent;
  }

  void noteSprint(int settled, double spent) {
    if (settled * cost <= (double) steps * spent) {
      patience *= PATIENCE;
      heats = 0;
      steps = 0;
      cost = 0;
    }
  }
}
