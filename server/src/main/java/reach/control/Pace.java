package reach.control;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import reach.runtime.Timing;

/// Follows the groups while a feed keeps them behind the log.
///
/// Producers may send until the replicas are seconds behind, so under a full feed none has a recent
/// snapshot. A replica then does all that it can if it stays with its group, and that advances.
final class Pace {
  /// @param byGroup where each advancing group was a few seconds ago; empty with no feed
  /// @param oldestUsable a replica that lacks this snapshot is too far behind to answer in time
  record Marks(Map<Integer, Long> byGroup, long oldestUsable) {
    static final Marks NONE = new Marks(Map.of(), 0);
  }

  private record Step(long applied, long atMillis) {}

  /// By group, where the last few seconds' rounds found its middle replica.
  private final Map<Integer, ArrayDeque<Step>> steps = new HashMap<>();

  /// Forgets the trends, after a gap in the rounds.
  void reset() {
    steps.clear();
  }

  Marks update(Observation observation, long oldestUsable) {
    long now = observation.progress().timeMillis();
    boolean fed = observation.recentSnapshot() < observation.progress().snapshot();
    var marks = new HashMap<Integer, Long>();
    for (int group : observation.groups().toArray()) {
      ArrayDeque<Step> seen = steps.computeIfAbsent(group, _ -> new ArrayDeque<>());
      seen.removeIf(step -> now - step.atMillis() > Timing.MAX_HEARTBEAT_GAP.toMillis());
      observation.middleApplied(group).ifPresent(applied -> seen.add(new Step(applied, now)));
      if (fed && !seen.isEmpty() && seen.getLast().applied() > seen.getFirst().applied()) {
        seen.stream()
            .filter(step -> now - step.atMillis() <= CatalogClock.RECENT.toMillis())
            .findFirst()
            .ifPresent(step -> marks.put(group, step.applied()));
      }
    }
    return new Marks(marks, oldestUsable);
  }
}
