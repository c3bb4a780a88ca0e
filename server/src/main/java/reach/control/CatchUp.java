package reach.control;

import java.time.Duration;
import reach.manifest.BlockPage;

/// Slows the producers for one replica that is behind its group. They are told that the log has
/// been applied at half of its speed, so it closes the gap with the other half.
final class CatchUp {
  /// A replica is waited for while it takes at most this many seconds for a second of the log.
  /// Otherwise it would set the whole cluster's pace, and never be seen to lag.
  private static final int MOST_SLOWNESS = 3;

  /// How long it may fall short of that, as it does between two large replies.
  private static final long GRACE_MILLIS = 3_000;

  /// Once it has passed what the producers are told, it has only a window of theirs left to gain.
  /// One that is not level after this long is late for some other reason than their speed.
  private static final long LAST_STRETCH_MILLIS = 10_000;

  /// In each trial, a joining replica's backlog must shrink by this part of what it applies.
  private static final int LEAST_GAIN_DIVISOR = 8;

  private final boolean joining;
  private final long trialMillis;
  private long waypoint;
  private long spareBytes;
  private long applied;
  private long lagMillis;
  private long seenAtMillis;
  private long behindWaypointAtMillis;
  private long creditMillis = GRACE_MILLIS;
  private long trialEndsMillis;

  /// What the backlog must be under at the end of this trial.
  private long trialBacklog = Long.MAX_VALUE;

  private boolean holdsLive;

  /// @param middle the snapshot that the producers go by so far
  /// @param joining whether the replica has just been copied, or its node has just returned
  CatchUp(
      long applied, long lagMillis, long middle, long nowMillis, boolean joining, Duration dead) {
    this.applied = applied;
    this.lagMillis = lagMillis;
    this.joining = joining;
    waypoint = middle;
    seenAtMillis = nowMillis;
    behindWaypointAtMillis = nowMillis;
    trialMillis = dead.toMillis() / 3;
  }

  void update(Observation observation, long nowApplied, long nowLagMillis, long middle) {
    long now = observation.progress().timeMillis();
    long elapsed = now - seenAtMillis;
    long logMillis = Math.max(0, elapsed - (nowLagMillis - lagMillis));
    creditMillis =
        Math.clamp(creditMillis + MOST_SLOWNESS * logMillis - elapsed, -GRACE_MILLIS, GRACE_MILLIS);
    long bytes = observation.bytesBetween(applied, nowApplied);
    trialBacklog -= bytes / LEAST_GAIN_DIVISOR;
    if (creditMillis > 0) {
      spareBytes += bytes / 2;
      advance(observation.manifest().log().from(waypoint), middle);
    } else {
      waypoint = middle;
    }
    if (joining && now >= trialEndsMillis) {
      long backlog = observation.bytesBetween(nowApplied, Long.MAX_VALUE);
      holdsLive |= backlog >= trialBacklog;
      trialBacklog = backlog;
      trialEndsMillis = now + trialMillis;
    }
    applied = nowApplied;
    lagMillis = nowLagMillis;
    seenAtMillis = now;
    behindWaypointAtMillis = applied < waypoint ? now : behindWaypointAtMillis;
  }

  boolean isFutile() {
    return seenAtMillis - behindWaypointAtMillis > LAST_STRETCH_MILLIS;
  }

  private void advance(BlockPage rest, long middle) {
    waypoint = rest.after();
    int blocks = rest.countThrough(middle);
    for (int i = 0; i < blocks; i++) {
      int bytes = rest.blocks().get(i).bytes();
      if (bytes > spareBytes) {
        return;
      }
      spareBytes -= bytes;
      waypoint = rest.snapshotAt(i);
    }
    spareBytes = 0;
  }

  long forBulk() {
    return waypoint;
  }

  /// The live feed waits only for a joining replica that holding bulk work back did not help.
  long forLive() {
    return holdsLive ? waypoint : Long.MAX_VALUE;
  }
}
