package reach.control;

import java.util.Comparator;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.shard.ShardReport;

/// Decides how much of the log can go, and when ingest must wait for the shards.
final class Truncation {
  /// How far behind a group's middle replica may be: a few seconds of applying.
  private static final long MAX_BACKLOG_BYTES_PER_GROUP = 32 << 20;

  private Truncation() {}

  /// The newest snapshot that every replica of every group has on disk. A node that is still making
  /// its copy counts too, since it will need the blocks that follow that copy.
  static long coveredThrough(Observation observation) {
    long covered = observation.progress().snapshot();
    for (int group : observation.groups().toArray()) {
      var keepers = observation.layout().placement(group).keepers();
      if (keepers.isEmpty()) {
        return 0;
      }
      for (String node : keepers) {
        covered =
            Math.min(
                covered, observation.copy(node, group).map(ShardReport.Claim::flushed).orElse(0L));
      }
    }
    return covered;
  }

  /// Whether most of some group's working replicas are far behind. One straggler does not count,
  /// and nor does a group with none, for which the log simply keeps the blocks. Replicas that are
  /// being converted count while there is no other, since the conversion needs the disk.
  static boolean isBackedUp(Observation observation) {
    BlockPage log = observation.manifest().log();
    long slowest = log.last();
    for (int group : observation.groups().toArray()) {
      var copies = observation.copies(group);
      var applied =
          (copies.isEmpty() ? observation.claimsOfConverting(group) : copies)
              .stream().map(ShardReport.Claim::applied).sorted(Comparator.reverseOrder()).toList();
      if (!applied.isEmpty()) {
        slowest = Math.min(slowest, applied.get((applied.size() - 1) / 2));
      }
    }
    long backlog = log.from(slowest).blocks().stream().mapToLong(Block::bytes).sum();
    return backlog > MAX_BACKLOG_BYTES_PER_GROUP * observation.groups().count();
  }
}
