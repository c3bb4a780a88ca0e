package reach.catalog;

import java.time.Duration;

/// Settings that no promise depends on.
///
/// @param checkpointEntries a checkpoint is written after this many entries or `checkpointBytes`.
///   The Raft log keeps about twice as much, and a restart replays up to as much.
/// @param patience how long the gate waits for every voter, before it settles for all but one
record Tuning(long checkpointEntries, long checkpointBytes, Duration patience) {
  static final Tuning DEFAULT = new Tuning(20_000, 64 << 20, Duration.ofSeconds(3));
}
