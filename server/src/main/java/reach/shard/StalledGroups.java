package reach.shard;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import reach.base.Deadline;
import reach.runtime.Host;

/// Finds the groups that a node keeps failing to get a replica of, whatever the cause.
///
/// It judges only between the steps of [ReplicaManager], so a long copy is left to finish.
final class StalledGroups {
  private record Wait(long firstStep, Deadline limit) {}

  private final Host host;
  private final Map<Integer, Wait> waits = new TreeMap<>();
  private long steps;
  private int held;
  private volatile List<Integer> stalled = List.of();

  StalledGroups(Host host) {
    this.host = host;
  }

  /// Call it before each step.
  ///
  /// @param nowHeld how many replicas the node has. While that grows, the rest only wait their
  ///   turn.
  void update(Set<Integer> lacking, int nowHeld) {
    steps++;
    waits.keySet().retainAll(nowHeld > held ? Set.<Integer>of() : lacking);
    held = nowHeld;
    Deadline limit = host.scheduler().after(Duration.ofSeconds(host.config().deadSeconds()));
    lacking.forEach(group -> waits.putIfAbsent(group, new Wait(steps, limit)));
    stalled =
        waits.entrySet().stream()
            .filter(each -> each.getValue().limit().passed())
            .filter(each -> steps - each.getValue().firstStep() > lacking.size())
            .map(Map.Entry::getKey)
            .toList();
  }

  /// Those that have had their turn, and have been lacking for `dead_seconds`. Any thread may ask.
  List<Integer> get() {
    return stalled;
  }
}
