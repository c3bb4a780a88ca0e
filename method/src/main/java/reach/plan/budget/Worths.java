package reach.plan.budget;

/// The worths that a geometric bisection has left to try.
record Worths(double low, double high) {
  private static final int HIGHEST = 16;

  /// At the start, for segments of these prices.
  static Worths of(int leastPositive, int greatest) {
    return new Worths(leastPositive, (double) HIGHEST * greatest);
  }

  double ratio() {
    return high / low;
  }

  double middle() {
    return Math.sqrt(low * high);
  }

  /// @param barred whether the budget barred a run at the middle
  Worths next(boolean barred) {
    return barred ? new Worths(low, middle()) : new Worths(middle(), high);
  }
}
