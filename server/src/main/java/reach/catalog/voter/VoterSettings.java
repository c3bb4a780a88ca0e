package reach.catalog.voter;

import java.time.Duration;
import reach.runtime.Timing;

/// Settings that no promise depends on.
///
/// @param checkpointEntries the Raft log is purged to a checkpoint after this many entries or
///   `checkpointBytes`, and so keeps about twice as much
/// @param waitForAll how long a recovering voter waits for every voter, before it settles for all
///   but one
public record VoterSettings(long checkpointEntries, long checkpointBytes, Duration waitForAll) {
  public static final VoterSettings DEFAULT =
      new VoterSettings(20_000, 64 << 20, Timing.WAIT_FOR_ALL);
}
