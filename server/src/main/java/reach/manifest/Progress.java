package reach.manifest;

/// The quickly changing part of the manifest. Every number in it only grows.
///
/// @param snapshot the newest that is committed
/// @param horizon the oldest snapshot that can still be pinned
/// @param truncated the newest snapshot whose block has been dropped
/// @param timeMillis the catalog's time, which stands still while there is no leader
/// @param epoch counts boots and changes of placement, so that a decision which either may have
///   made wrong is refused
public record Progress(long snapshot, long horizon, long truncated, long timeMillis, long epoch) {
  public static final Progress START = new Progress(0, 0, 0, 0, 0);

  /// Whether the log has every change since the cluster was empty, so that a replica needs no copy.
  public boolean logIsWhole() {
    return Restore.isOrigin(truncated);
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
        Math.max(epoch, other.epoch));
  }
}
