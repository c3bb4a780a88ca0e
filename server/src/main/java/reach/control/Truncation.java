package reach.control;

import reach.shard.ShardReport;

/// Decides how much of the log can go.
final class Truncation {
  private Truncation() {}

  /// The newest snapshot that every replica of every group has on disk. A node that is still making
  /// its copy counts too, since it will need the blocks that follow that copy. [GroupMoves] keeps
  /// the replicas in two failure domains, so this never rests on the word of one.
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
}
