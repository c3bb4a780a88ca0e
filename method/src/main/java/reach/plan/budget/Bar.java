package reach.plan.budget;

import java.util.List;

/// What a segment must pass to be worth one of some slots.
///
/// @param worth of a household, which may be infinite
/// @param score the least that is of use
/// @param money what the slots have to spend
/// @param shared how many of a segment's households other picks may pay for
/// @param fewest a segment needs more households than this, whatever it scores
record Bar(double worth, double score, double money, int slots, double shared, double fewest) {
  Bar(double worth, double score, double money, int slots) {
    this(worth, score, money, slots, 0, 0);
  }

  /// The least that a segment adds to the cost.
  double leastCost(double households, int price) {
    return Math.max(0, households - shared) * price;
  }

  double scoreOf(double households, int price) {
    return households * (1 - price / worth);
  }

  /// The size that a segment of this price must exceed, which is infinite if none could pass.
  double leastSize(int price) {
    double least = Math.max(fewest, score / (1 - price / worth));
    return price < worth && least * price <= money ? least : Double.POSITIVE_INFINITY;
  }

  /// Whether a segment of this size is large enough for one of some bars.
  static boolean isPassed(List<Bar> bars, double size, int price) {
    for (Bar bar : bars) {
      if (size > bar.score && size > bar.leastSize(price)) {
        return true;
      }
    }
    return false;
  }

  /// With room for what the next sample may show.
  Bar lowered() {
    return new Bar(1.05 * worth, 0.85 * score, 1.05 * money, slots, 1.15 * shared, fewest);
  }

  Bar withWorth(double other) {
    return new Bar(other, score, money, slots, shared, fewest);
  }

  Bar withMore(double freed) {
    return new Bar(worth, score, money + freed, slots, shared, fewest);
  }

  Bar sharing(double households) {
    return new Bar(worth, score, money, slots, households, fewest);
  }

  Bar largerThan(double households) {
    return new Bar(worth, score, money, slots, shared, households);
  }
}
