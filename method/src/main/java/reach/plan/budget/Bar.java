package reach.plan.budget;

import java.util.List;

/// What a segment must pass to be worth one of some slots.
///
/// @param worth of a household, which may be infinite
/// @param score the least that is of use
/// @param money what the slots have to spend
record Bar(double worth, double score, double money, int slots) {
  double scoreOf(double households, int price) {
    return households * (1 - price / worth);
  }

  /// The size that a segment of this price must exceed, which is infinite if none could pass.
  double leastSize(int price) {
    double least = score / (1 - price / worth);
    return price < worth && least * price <= money ? least : Double.POSITIVE_INFINITY;
  }

  /// The same for passing any of some bars. It rises with the price.
  static double leastSize(List<Bar> bars, int price) {
    double least = Double.POSITIVE_INFINITY;
    for (Bar bar : bars) {
      least = Math.min(least, bar.leastSize(price));
    }
    return least;
  }

  /// With room for what the next sample may show.
  Bar lowered() {
    return new Bar(1.05 * worth, 0.85 * score, 1.05 * money, slots);
  }

  Bar withWorth(double other) {
    return new Bar(other, score, money, slots);
  }
}
