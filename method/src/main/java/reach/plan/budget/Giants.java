package reach.plan.budget;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/// Segments that cost more than the yardstick's money. No list needs their columns, but each bars
/// the runs in which it would be the best, and so sends the bisection to lower worths.
///
/// @param money what the yardstick has to spend
record Giants(List<Giant> all, double money, int slots) {
  static final Giants NONE = new Giants(List.of(), Double.POSITIVE_INFINITY, 0);

  record Giant(double households, int price) {}

  /// With those of some more segments that are too dear.
  ///
  /// @param households what the segment in each place adds to the included ones
  Giants with(int[] prices, IntToDoubleFunction households) {
    List<Giant> more = new ArrayList<>(all);
    for (int place = 0; place < prices.length; place++) {
      if (households.applyAsDouble(place) * prices[place] > money) {
        more.add(new Giant(households.applyAsDouble(place), prices[place]));
      }
    }
    return new Giants(more, money, slots);
  }

  /// Whether one would bar a run. What the run's picks take from it is left out.
  boolean bar(Run run) {
    double least = Math.max(0, run.leastScore(slots));
    return all.stream()
        .anyMatch(giant -> giant.households * (1 - giant.price / run.worth()) > least);
  }
}
