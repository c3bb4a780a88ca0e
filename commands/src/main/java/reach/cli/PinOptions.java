package reach.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that ask a question of an earlier answer's data.
final class PinOptions {
  @Option(names = "--snapshot", paramLabel = "N", description = "Answer on exactly this snapshot.")
  @Nullable Long snapshot;

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description = "Answer only if the cluster has this name, which an earlier answer gave.")
  @Nullable String cluster;
}
