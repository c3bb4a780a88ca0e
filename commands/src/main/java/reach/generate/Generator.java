package reach.generate;

import static reach.base.Checks.require;

import reach.generate.market.Market;
import reach.generate.market.Shape;

/// A data set: power-law, and correlated by topic, place and resale.
public abstract sealed class Generator implements PairSource
    permits ClassicGenerator, LayeredGenerator {
  public static final long MAX_PAIRS = 20_000_000_000L;

  static final String HOUSEHOLD_PREFIX = "hh";

  private final Shape shape;
  private final long seed;
  private final int households;
  private final Market market;

  Generator(Shape shape, long seed, long pairs, Market market) {
    this.shape = shape;
    this.seed = seed;
    this.market = market;
    households = households(shape, pairs);
  }

  static int households(Shape shape, long pairs) {
    return (int) Math.ceil(pairs / shape.meanDegree);
  }

  /// Data without [reach.generate.market.Bands].
  ///
  /// @param pairs about how many pairs to make; households are whole, so the count is not exact
  public static Generator of(Shape shape, long seed, long pairs) {
    return of(shape, seed, pairs, false);
  }

  static Generator of(Shape shape, long seed, long pairs, boolean bands) {
    require(pairs > 0 && pairs <= MAX_PAIRS, "pairs must be 1 to " + MAX_PAIRS + ", got " + pairs);
    return shape.isClassic()
        ? new ClassicGenerator(shape, seed, pairs)
        : new LayeredGenerator(shape, seed, pairs, bands);
  }

  /// The loaded pairs, in chunks of about `rows`.
  public abstract Chunks chunks(Order order, int rows);

  /// The pairs that arrive after the load, in batches of exactly `rows`.
  public abstract LiveFeed feed(Order order, int rows);

  /// Whether this is one of the few households that are in a great many segments.
  public abstract boolean isGiant(int household);

  public boolean hasBands() {
    return firstFrom(Market.BANDS) < endOf(Market.BANDS);
  }

  public Shape shape() {
    return shape;
  }

  public long seed() {
    return seed;
  }

  public double meanDegree() {
    return shape.meanDegree;
  }

  Market market() {
    return market;
  }

  @Override
  public int households() {
    return households;
  }

  @Override
  public int segments() {
    return market.segments();
  }

  @Override
  public String name(int segment) {
    return market.name(segment);
  }

  @Override
  public int find(String id) {
    return market.find(id);
  }

  public static String householdId(int household) {
    return HOUSEHOLD_PREFIX + household;
  }
}
