package reach.generate;

import picocli.CommandLine.Option;

/// The options that choose a data set. Use it as a picocli `@Mixin`.
public final class DataOptions {
  @Option(
      names = "--shape",
      description = "wide: 67 of 4M segments a household; deep: 3,333 of 40M.")
  private Shape shape = Shape.WIDE;

  @Option(
      names = "--pairs",
      paramLabel = "N",
      converter = Count.class,
      description = "About how many pairs, such as 100k, 200M or 2B.")
  private long pairs = 10_000_000;

  @Option(names = "--seed", description = "The same seed gives the same data and questions.")
  private long seed = 1;

  public Recipe recipe() {
    return new Recipe(shape, seed, pairs);
  }
}
