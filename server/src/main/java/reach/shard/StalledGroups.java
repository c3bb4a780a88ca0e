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
  private record Wait(long firstStep, Deadline limit, boolean hadOffer) {}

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
    lacking.forEach(group -> waits.computeIfAbsent(group, _ -> begin(false)));
    stalled = waits.keySet().stream().filter(this::isOver).toList();
  }

  /// A source has offered a copy. The first offer starts the wait afresh, since the sources may
  /// have been down until then.
  void noteOffer(int group) {
    waits.computeIfPresent(group, (_, wait) -> wait.hadOffer() ? wait : begin(true));
    stalled = stalled.stream().filter(each -> each != group || isOver(each)).toList();
  }

  /// A copy has been interrupted, further on than any before it.
  void noteProgress(int group) {
    waits.computeIfPresent(group, (_, _) -> begin(true));
  }

  private Wait begin(boolean hadOffer) {
    Deadline limit = host.scheduler().after(Duration.ofSeconds(host.config().deadSeconds()));
    return new Wait(steps, limit, hadOffer);
  }

  private boolean isOver(int group) {
    Wait wait = waits.get(group);
    return wait != null && wait.limit().passed() && steps - wait.firstStep() > waits.size();
  }

  /// Those that have had their turn, and have been lacking for `dead_seconds`. Any thread may ask.
  List<Integer> get() {
    return stalled;
  }
}
