package reach.generate;

/// Everything that decides a data set.
public record Recipe(Shape shape, long seed, long pairs) {
  public Generator generator() {
    return new Generator(shape, seed, pairs);
  }

  @Override
  public String toString() {
    return "%s, %,d pairs, seed %d".formatted(shape, pairs, seed);
  }
}
