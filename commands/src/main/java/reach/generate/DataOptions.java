package reach.generate;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.generate.market.Shape;

/// The options that choose a data set. Use it as a picocli `@Mixin`.
public final class DataOptions {
  @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}.")
  private Shape shape = Shape.WIDE;

  @Option(
      names = "--pairs",
      paramLabel = "N",
      converter = Count.class,
      description = "About how many pairs, such as 100k, 200M or 2B.")
  private long pairs = 10_000_000;

  @Option(names = "--seed", description = "The same seed gives the same data and questions.")
  private long seed = 1;

  @Option(
      names = "--order",
      description =
          "How pairs arrive: ${COMPLETION-CANDIDATES}. Without it, the load is by segment and live"
              + " pairs are scattered.")
  private @Nullable Order order;

  @Option(
      names = "--bands",
      negatable = true,
      description =
          "Whether the catalog has score bands and other disjoint sets. By default it has in"
              + " `bench`, and not in `generate`.")
  private @Nullable Boolean bands;

  /// The benchmark's data, which has bands unless they are turned off.
  public Recipe recipe() {
    return recipe(true);
  }

  Recipe recipe(boolean bandsByDefault) {
    Recipe usual = new Recipe(shape, seed, pairs);
    return new Recipe(
        shape,
        seed,
        pairs,
        requireNonNullElse(order, usual.order()),
        requireNonNullElse(order, usual.liveOrder()),
        false,
        requireNonNullElse(bands, bandsByDefault) && !shape.isClassic());
  }
}
