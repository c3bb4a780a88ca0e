package reach.control;

import java.util.stream.Stream;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.ClusterStatus;

/// Finds how far the whole cluster is rid of erased pairs.
///
/// The stores drop them by merging. The log never looks inside a block, so it is rid of them once
/// every block from before the erasure has gone, committed or not.
final class Purging {
  /// How far one disk, or all, are clean.
  ///
  /// @param cleanThrough no shard file holds a pair that was erased at or before this snapshot
  /// @param oldestBlockMillis no file is of a block that was born before this catalog time
  record Findings(long cleanThrough, long oldestBlockMillis) {
    static final Findings UNKNOWN = new Findings(0, 0);

    Findings least(Findings other) {
      return new Findings(
          Math.min(cleanThrough, other.cleanThrough),
          Math.min(oldestBlockMillis, other.oldestBlockMillis));
    }
  }

  private Purging() {}

  /// Every node that may hold pairs must have answered, unless it is drained. A block that the log
  /// still names counts too, since a holder that lacks it will copy it.
  static Findings ofCluster(Observation observation, ClusterStatus status) {
    long oldestNamed =
        observation.manifest().kept().blocks().stream()
            .filter(Block::addsPairs)
            .mapToLong(block -> block.id().bornMillis())
            .reduce(Long.MAX_VALUE, Math::min);
    return status.nodes().stream()
        .filter(node -> !node.drained())
        .filter(node -> Stream.of(Role.LOG, Role.SHARD).anyMatch(node.roles()::contains))
        .map(
            node ->
                observation
                    .report(node.name())
                    .map(Heartbeat.Report::marks)
                    .orElse(Findings.UNKNOWN))
        .reduce(new Findings(Long.MAX_VALUE, oldestNamed), Findings::least);
  }
}
