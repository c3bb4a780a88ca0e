package reach.control;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;
import reach.manifest.Layout;
import reach.runtime.Host;
import reach.runtime.Timing;

/// The drained nodes that have stopped answering. Rounds leave them out, because one that drops
/// packets would make every round wait out its timeout.
///
/// They are pinged now and then, without waiting, so that one that returns is polled again.
final class RetiredNodes {

  private final Host host;
  private final Set<String> retired = new HashSet<>();

  /// Those that have answered a ping since the last round began.
  private final Set<String> returned = ConcurrentHashMap.newKeySet();

  private Deadline nextPing;

  RetiredNodes(Host host) {
    this.host = host;
    nextPing = host.scheduler().after(Duration.ZERO);
  }

  /// The members that the next round polls.
  List<Member> toPoll(Layout layout) {
    retired.removeIf(name -> returned.remove(name) || !layout.isDraining(name));
    if (nextPing.passed()) {
      nextPing = host.scheduler().after(Timing.IDLE_PERIOD);
      layout.members().stream().filter(this::isRetired).forEach(this::ping);
    }
    return layout.members().stream().filter(node -> !isRetired(node)).toList();
  }

  /// Takes a round's result. Voters never retire, since the catalog needs them even when drained.
  void update(ClusterStatus status) {
    status.nodes().stream()
        .filter(node -> node.drained() && !node.alive() && !node.roles().contains(Role.CATALOG))
        .forEach(node -> retired.add(node.name()));
  }

  private boolean isRetired(Member node) {
    return retired.contains(node.name());
  }

  private void ping(Member node) {
    var _ = host.transport().ping(node.rpc(), nextPing).thenRun(() -> returned.add(node.name()));
  }
}
