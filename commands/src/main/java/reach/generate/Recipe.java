package reach.generate;

import static reach.base.Checks.require;

import reach.generate.market.Shape;

/// Everything that decides a data set, and how it arrives.
///
/// @param order that of the load, which holds the same pairs in any
/// @param liveOrder that of the pairs in live batches
/// @param removals whether live batches also remove pairs
/// @param bands whether the catalog has [reach.generate.market.Bands]
public record Recipe(
    Shape shape,
    long seed,
    long pairs,
    Order order,
    Order liveOrder,
    boolean removals,
    boolean bands) {
  public Recipe {
    require(
        !shape.isClassic() || (order == Order.HOUSEHOLD && liveOrder == Order.HOUSEHOLD),
        shape + " data comes only in household order");
  }

  /// In the shape's usual orders, and with no removals or bands.
  public Recipe(Shape shape, long seed, long pairs) {
    this(
        shape,
        seed,
        pairs,
        shape.isClassic() ? Order.HOUSEHOLD : Order.SEGMENT,
        shape.isClassic() ? Order.HOUSEHOLD : Order.SCATTERED,
        false,
        false);
  }

  /// The same with removals, unless the shape is classic: those stay as release 0.3.0 made them.
  public Recipe withRemovals() {
    return new Recipe(shape, seed, pairs, order, liveOrder, !shape.isClassic(), bands);
  }

  /// The same with bands, unless the shape is classic.
  public Recipe withBands() {
    return new Recipe(shape, seed, pairs, order, liveOrder, removals, !shape.isClassic());
  }

  /// @param data what [#generator] made
  public LiveFeed feed(Generator data, int rows) {
    LiveFeed plain = data.feed(liveOrder, rows);
    return removals ? new RemovingFeed((LayeredGenerator) data, plain) : plain;
  }

  /// Takes up to a second, so keep the result.
  public Generator generator() {
    return Generator.of(shape, seed, pairs, bands);
  }

  @Override
  public String toString() {
    return "%s, %,d pairs, seed %d, order %s, live order %s, %s removals, %s bands"
        .formatted(
            shape, pairs, seed, order, liveOrder, removals ? "with" : "no", bands ? "with" : "no");
  }
}
