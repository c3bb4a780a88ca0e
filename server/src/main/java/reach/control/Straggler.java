package reach.control;

import java.time.Duration;

/// One replica that is absent, unverified or behind its peers, from then until it is level with
/// them again, and after a restart has stayed so. Times are the catalog's.
final class Straggler {
  /// A replica applies megabytes at a time, so a shorter period shows no trend.
  private static final long SAMPLE_MILLIS = 3_000;

  /// A node that was away is judged by what it does once it is back.
  private static final long LONGEST_SAMPLE_MILLIS = 2 * SAMPLE_MILLIS;

  private static final int CRASH_LOOP_RESTARTS = 3;

  private final long sinceMillis;
  private final long patienceMillis;
  private int restarts;
  private long troubledAtMillis;
  private long sampledAtMillis;
  private long sampledBacklog = Long.MAX_VALUE;

  /// For how long its backlog has not shrunk, less half of the time for which it has.
  private long losingMillis;

  Straggler(long nowMillis, Duration dead) {
    sinceMillis = nowMillis;
    sampledAtMillis = nowMillis - SAMPLE_MILLIS;
    patienceMillis = Math.max(dead.toMillis(), LONGEST_SAMPLE_MILLIS + SAMPLE_MILLIS);
  }

  /// Call it in each round in which the replica is not level.
  void noteTrouble(long nowMillis, boolean restarted) {
    troubledAtMillis = nowMillis;
    restarts += restarted ? 1 : 0;
  }

  /// Whether it can be forgotten, given that it is level now.
  boolean hasRecovered(long nowMillis) {
    return restarts == 0 || nowMillis - troubledAtMillis >= patienceMillis;
  }

  /// @param behind whether it lags far more than its peers do
  void notePosition(Observation observation, long applied, boolean behind) {
    long now = observation.progress().timeMillis();
    long period = Math.min(now - sampledAtMillis, LONGEST_SAMPLE_MILLIS);
    if (period >= SAMPLE_MILLIS) {
      long backlog = observation.bytesBetween(applied, Long.MAX_VALUE);
      boolean gains = !behind || backlog < sampledBacklog;
      losingMillis = Math.max(0, losingMillis + (gains ? -period / 2 : period));
      sampledBacklog = backlog;
      sampledAtMillis = now;
    }
  }

  /// Whether it keeps losing ground, or keeps restarting.
  boolean hasFailed(long nowMillis) {
    return losingMillis >= patienceMillis
        || (restarts >= CRASH_LOOP_RESTARTS && nowMillis - sinceMillis >= patienceMillis);
  }
}
