package reach.control;

import java.util.List;
import reach.manifest.Regrouping;
import reach.manifest.Spool;
import reach.manifest.machine.ManifestMachine;
import reach.shard.ShardReport;

/// Decides how much of the log can go.
final class Truncation {
  private Truncation() {}

  /// The newest snapshot that every replica of every group has on disk. A node that is still making
  /// its copy counts too, since it will need the blocks that follow that copy. [GroupMoves] keeps
  /// the replicas in two failure domains, so this never rests on the word of one.
  static long coveredThrough(Observation observation) {
    return observation
        .groups()
        .mapToLong(group -> coveredThrough(observation, group))
        .min()
        .orElse(0);
  }

  /// The same for one group.
  static long coveredThrough(Observation observation, int group) {
    Regrouping regrouping = observation.layout().sets().regrouping();
    if (regrouping != null && regrouping.target().has(group)) {
      return neededAfter(regrouping, observation.manifest());
    }
    long flushed =
        observation.layout().placement(group).keepers().stream()
            .mapToLong(
                node -> observation.copy(node, group).map(ShardReport.Claim::flushed).orElse(0L))
            .min()
            .orElse(0);
    return Math.min(flushed, observation.progress().snapshot());
  }

  /// Until the switch any of the set's replicas may have to be built again. While there is no base,
  /// the log keeps each open load of which it still has the start.
  private static long neededAfter(Regrouping regrouping, ManifestMachine.State manifest) {
    long floor = manifest.floor(regrouping.target().first());
    return regrouping.base() != null
        ? regrouping.loadsAfter()
        : manifest.openLoads().stream()
            .filter(load -> load >= floor)
            .findFirst()
            .orElse(manifest.progress().snapshot());
  }

  /// Whether truncating through a snapshot would drop a block or a spool.
  static boolean drops(Observation observation, long through) {
    List<Spool> spools = observation.manifest().spools().all();
    return spools.isEmpty()
        ? through > observation.progress().truncated()
        : through >= spools.getFirst().through();
  }
}
