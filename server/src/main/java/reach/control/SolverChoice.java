package reach.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import reach.base.Deadline;
import reach.cluster.Role;
import reach.runtime.Scheduler;

/// Chooses the solver for new snapshots. A build has only its own, so while gateways run two
/// releases, those that have the chosen one plan for all.
final class SolverChoice {
  /// Each change takes a spec, so a gateway that misses one round causes none.
  private static final Duration STEADY_FOR = Duration.ofMillis(300);

  private final Scheduler scheduler;
  private Optional<Deadline> due = Optional.empty();

  SolverChoice(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /// Takes one round's answers, and returns the solver that should follow `current`.
  int update(Observation observation, int current) {
    List<Heartbeat.Report> gateways =
        observation.layout().members().stream()
            .filter(node -> node.has(Role.GATEWAY))
            .flatMap(node -> observation.report(node.name()).stream())
            .toList();
    int best = commonest(gateways).orElse(current);
    due =
        best == current ? Optional.empty() : due.or(() -> Optional.of(scheduler.after(STEADY_FOR)));
    return due.filter(Deadline::passed).isPresent() ? best : current;
  }

  /// The solver of the most gateways that are ready, and of two that tie the newer.
  private static Optional<Integer> commonest(List<Heartbeat.Report> gateways) {
    var ready = new TreeMap<Integer, Integer>();
    gateways.forEach(
        gateway -> ready.merge(gateway.solver(), gateway.otherRolesReady() ? 1 : 0, Integer::sum));
    return ready.entrySet().stream()
        .max(
            Map.Entry.<Integer, Integer>comparingByValue()
                .thenComparing(Map.Entry.comparingByKey()))
        .map(Map.Entry::getKey);
  }
}
