package reach.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.log.LogNode;
import reach.manifest.Bulletin;
import reach.runtime.Broadcast;
import reach.shard.ShardReport;
import reach.sketch.SketchSpec;

/// The leader's call to a node. Because the leader asks, it knows how fresh each answer is.
///
/// @param boot the node's boot number in the manifest
/// @param deletableGroups the groups whose folders the node may delete
/// @param lostThrough see [Observation#copyInsteadThrough]
record Heartbeat(
    Bulletin bulletin, long boot, List<Integer> deletableGroups, long lostThrough, Totals totals) {
  static final String METHOD = Broadcast.HEARTBEAT;

  /// Figures for the whole cluster, which every node exports as metrics.
  record Totals(
      int missingBlockCopies,
      int missingGroupCopies,
      int unavailableGroups,
      int silentNodes,
      long lag) {
    static final Totals NONE = new Totals(0, 0, 0, 0, 0);
  }

  /// A node's answer.
  ///
  /// @param process differs after each start, while a boot number changes for other reasons too
  /// @param otherRolesReady whether its catalog and gateway, if it has them, are ready
  /// @param solver the version of its build's solver
  /// @param diskFull true if its gateway has no room on the disk; otherwise absent, as below level
  ///   8
  record Report(
      long boot,
      long process,
      boolean otherRolesReady,
      LogNode.@Nullable Report log,
      @Nullable ShardReport shard,
      Purging.Findings marks,
      String version,
      int solver,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean diskFull) {
    /// With this build's solver.
    Report(
        long boot,
        long process,
        boolean otherRolesReady,
        LogNode.@Nullable Report log,
        @Nullable ShardReport shard,
        Purging.Findings marks,
        String version) {
      this(
          boot,
          process,
          otherRolesReady,
          log,
          shard,
          marks,
          version,
          SketchSpec.SOLVER_VERSION,
          null);
    }

    Report withFullDisk() {
      return new Report(boot, process, otherRolesReady, log, shard, marks, version, solver, true);
    }
  }
}
