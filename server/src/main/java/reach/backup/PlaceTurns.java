package reach.backup;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reach.base.Reason;
import reach.base.Refusal;

/// Sending or fetching a replica takes a core and the disk's time, so a node does one at a time.
/// Each place has its own turn, since a job that hangs in one never gives its turn back.
final class PlaceTurns {
  private final Map<String, Job> holders = new ConcurrentHashMap<>();

  /// Whether the job has got the turn. It refuses if the job that has it has stalled.
  boolean tryTake(String place, Job job) {
    Job ahead = holders.putIfAbsent(place, job);
    if (ahead != null && ahead.hasStalled()) {
      throw new Refusal(Reason.UNAVAILABLE, Jobs.STALLED);
    }
    return ahead == null;
  }

  void giveBack(String place) {
    holders.remove(place);
  }
}
