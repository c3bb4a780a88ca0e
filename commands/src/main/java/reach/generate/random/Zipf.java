package reach.generate.random;

/// Draws ranks in `[0, count)` with odds close to `1 / (rank + offset)`.
public final class Zipf {
  private final int count;
  private final double offset;
  private final double logSpan;

  /// @param offset the larger it is, the flatter the most popular ranks
  public Zipf(int count, double offset) {
    this.count = count;
    this.offset = offset;
    this.logSpan = StrictMath.log(1 + count / offset);
  }

  public int draw(Dice dice) {
    // StrictMath, because the checker may run on another processor than the loader.
    return Math.min(count - 1, (int) (offset * (StrictMath.exp(dice.unit() * logSpan) - 1)));
  }
}
