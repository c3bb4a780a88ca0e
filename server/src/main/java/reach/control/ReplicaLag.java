package reach.control;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import reach.manifest.Progress;

/// Tells whether a node's replicas have caught up with the log.
///
/// Under ingest a replica seldom has the newest snapshot, so it is given one goal after another.
/// Time is the catalog's, which also counts what passed while the node was paused or cut off.
final class ReplicaLag {
  /// Far above the lag of a bulk load, which must not take a node that is a gateway too out of use.
  static final Duration LIMIT = Duration.ofSeconds(30);

  private @Nullable Progress goal;
  private @Nullable Progress reached;

  /// Call it regularly.
  ///
  /// @param applied the snapshot of the slowest replica, or -1 while one is missing
  /// @param now the newest progress that the node has heard of
  synchronized boolean hasCaughtUp(long applied, Progress now) {
    if (applied < 0) {
      goal = null;
      reached = null;
    } else if (applied >= now.snapshot()) {
      goal = null;
      reached = now;
    } else if (goal == null || applied >= goal.snapshot()) {
      reached = goal == null ? reached : goal;
      goal = now;
    }
    return reached != null && now.timeMillis() - reached.timeMillis() < LIMIT.toMillis();
  }
}
