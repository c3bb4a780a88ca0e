package reach.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.client.ReachClient;

/// The options that ask a question of an earlier answer's data.
final class PinOptions {
  @Option(
      names = "--snapshot",
      paramLabel = "N",
      converter = SnapshotChoice.Converter.class,
      description = "Answer on exactly this snapshot, or on the newest at this time.")
  private @Nullable SnapshotChoice snapshot;

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description = "Answer only if the cluster has this name, which an earlier answer gave.")
  @Nullable String cluster;

  @Nullable Long snapshot(ReachClient client) {
    return snapshot == null ? null : snapshot.number(client);
  }
}
