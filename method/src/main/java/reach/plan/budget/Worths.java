package reach.plan.budget;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;

/// The worths that a geometric bisection has left to try.
record Worths(double low, double high) {
  static final int BISECTIONS = 10;

  private static final int HIGHEST = 16;

  /// At the start, for segments of these prices.
  static Worths of(int leastPositive, int greatest) {
    return new Worths(leastPositive, (double) HIGHEST * greatest);
  }

  /// The worths of all the yardstick's runs, in order.
  ///
  /// @param barred whether the budget bars the run at a worth
  List<Double> tried(DoublePredicate barred) {
    List<Double> all = new ArrayList<>(List.of(Double.POSITIVE_INFINITY));
    for (Worths left = this;
        all.size() <= BISECTIONS;
        left = left.next(barred.test(left.middle()))) {
      all.add(left.middle());
    }
    return all;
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
