package reach.plan;

import java.util.random.RandomGenerator;

/// Kinds of rate card. Prices are in thousandths of a CPM.
enum Card {
  FLAT,
  TWO_LEVELS,
  EVEN,
  /// Over three decades, with a few segments free.
  WIDE,
  LARGE_ARE_DEAR,
  SMALL_ARE_DEAR;

  int price(int size, RandomGenerator random) {
    return switch (this) {
      case FLAT -> 1_000;
      case TWO_LEVELS -> random.nextBoolean() ? 500 : 1_500;
      case EVEN -> random.nextInt(250, 3_000);
      case WIDE -> random.nextInt(300) == 0 ? 0 : (int) (20 * Math.pow(1_000, random.nextDouble()));
      case LARGE_ARE_DEAR -> (int) (100 * Math.pow(size, 0.4) * random.nextDouble(0.9, 1.1));
      case SMALL_ARE_DEAR -> (int) (5_000 * Math.pow(size + 1, -0.2) * random.nextDouble(0.7, 1.3));
    };
  }
}
