package reach.node;

import java.io.IOException;
import java.time.Duration;
import reach.catalog.recovery.history.FlagFiles;
import reach.cluster.NodeConfig;
import reach.runtime.Disk;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.wire.FormatLevel;

/// Keeps the cluster's [FormatLevel] on a node's disk, as the name of an empty file. So the node
/// writes at that level from its start, and a release that lacks it does not start.
final class LevelFile implements Loop.Step {
  private final FlagFiles files;
  private int saved;

  /// Call this before anything else is read or sent.
  LevelFile(NodeConfig config, Disk disk) throws IOException {
    files = FlagFiles.of(config, disk, "level");
    saved = levelIn(files);
    FormatLevel.learn(saved);
  }

  static int levelIn(FlagFiles files) throws IOException {
    return files.list().stream()
        .filter(name -> name.matches("\\d{1,9}"))
        .mapToInt(Integer::parseInt)
        .max()
        .orElse(0);
  }

  @Override
  public Duration run() throws IOException {
    int level = FormatLevel.committed();
    if (level > saved) {
      files.set(String.valueOf(level));
      saved = level;
    }
    return Timing.UPKEEP_PERIOD;
  }
}
