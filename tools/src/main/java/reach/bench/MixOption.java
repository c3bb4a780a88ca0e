package reach.bench;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.bench.workload.Mix;
import reach.bench.workload.Workload;
import reach.generate.market.Shape;

/// Which questions to ask.
final class MixOption {
  @Option(
      names = "--mix",
      description =
          "The questions: standard, warm, priced or new-targets. The classic shapes have their own mix.")
  private @Nullable Mix mix;

  Mix forShape(Shape shape) {
    Mix chosen = mix == null ? Mix.usualFor(shape) : mix;
    Workload.requireFit(chosen, shape);
    return chosen;
  }
}
