package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// The quickly changing part of the manifest. Every number in it only grows.
///
/// @param snapshot the newest that is committed
/// @param horizon the oldest snapshot that can still be pinned
/// @param truncated the newest snapshot whose block has been dropped
/// @param timeMillis the catalog's time, which stands still while there is no leader
/// @param epoch counts boots and changes of placement, so that a decision which either may have
///   made wrong is refused
/// @param spooledAfter where the first [Spool] begins; absent if there is none. See [#keptAfter].
public record Progress(
    long snapshot,
    long horizon,
    long truncated,
    long timeMillis,
    long epoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long spooledAfter) {
  public static final Progress START = new Progress(0, 0, 0, 0, 0);

  public Progress {
    spooledAfter = spooledAfter == null || spooledAfter >= truncated ? null : spooledAfter;
  }

  /// With no spool.
  public Progress(long snapshot, long horizon, long truncated, long timeMillis, long epoch) {
    this(snapshot, horizon, truncated, timeMillis, epoch, null);
  }

  /// The log has nothing of this snapshot or an earlier one, not even in a spool. So every replica
  /// had flushed it.
  public long keptAfter() {
    return spooledAfter == null ? truncated : spooledAfter;
  }

  /// Whether this is the same state as the other, or a later one.
  public boolean includes(Progress other) {
    return latest(other).equals(this);
  }

  /// A block that was born before this time can no longer be committed.
  public long barredBeforeMillis() {
    return timeMillis - BlockId.COMMIT_WINDOW_MILLIS;
  }

  public Progress latest(Progress other) {
    return new Progress(
        Math.max(snapshot, other.snapshot),
        Math.max(horizon, other.horizon),
        Math.max(truncated, other.truncated),
        Math.max(timeMillis, other.timeMillis),
        Math.max(epoch, other.epoch),
        Math.max(keptAfter(), other.keptAfter()));
  }
}
