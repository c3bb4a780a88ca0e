package reach.backup;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import reach.base.Reason;
import reach.base.Refusal;

/// Sending or fetching a replica takes a core and the disk's time, so a node does one at a time.
/// Each place has its own turn, since a job that hangs in one never gives its turn back.
///
/// Such a job loses the turn in the end, as the place may have been mounted afresh. Its successor
/// gets twice as long, so that a mount which stays hung collects few threads.
final class PlaceTurns {
  private static final Duration FIRST_PATIENCE = Duration.ofMinutes(10);

  private record Turn(Job job, Duration patience) {}

  private final Map<String, Turn> turns = new HashMap<>();

  /// Whether the job has got the turn. It refuses if the job that keeps it has stalled.
  synchronized boolean tryTake(String place, Job job) {
    Turn ahead = turns.get(place);
    if (ahead != null && !ahead.job.hasStalled()) {
      return false;
    }
    if (ahead != null && ahead.job.sinceLastStep().compareTo(ahead.patience) < 0) {
      throw new Refusal(Reason.UNAVAILABLE, Jobs.STALLED);
    }
    turns.put(
        place, new Turn(job, ahead == null ? FIRST_PATIENCE : ahead.patience.multipliedBy(2)));
    return true;
  }

  synchronized void giveBack(String place, Job job) {
    turns.computeIfPresent(place, (_, turn) -> turn.job.equals(job) ? null : turn);
  }
}
