package reach.control;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.manifest.Command.Move;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.runtime.Scheduler;

/// Keeps the loss of many nodes from having all their groups copied at once. It never holds back
/// the repair of one host, a drain, or a group that has only one copy left.
final class RepairLimits {
  /// A domain of several hosts that falls silent as a whole is more likely cut off than destroyed.
  /// Its groups stay for this many times `dead_seconds`.
  private static final int DOMAIN_PATIENCE = 10;

  /// The log grows meanwhile, and during the repair. So the wait ends once the log nodes have less
  /// than this many times its size to spare.
  private static final int LOG_HEADROOM = 3;

  /// The groups of this many hosts may be repaired at once, or one group in [#GROUPS_DIVISOR].
  private static final int HOSTS = 2;

  private static final int GROUPS_DIVISOR = 10;

  /// @param moves those that may be made now
  record Verdict(List<Move> moves, List<String> warnings) {}

  private final Duration patience;

  /// Never reset, or frequent elections could put a repair off for ever.
  private final FailureDetector longSilent;

  RepairLimits(Scheduler scheduler, Duration dead) {
    patience = dead.multipliedBy(DOMAIN_PATIENCE);
    longSilent = new FailureDetector(scheduler, patience);
  }

  /// Call it in every round.
  ///
  /// @param gone the shard nodes that have failed for `dead_seconds`
  Verdict update(Observation observation, Set<String> gone, List<Move> planned) {
    Layout layout = observation.layout();
    Set<String> overdue =
        longSilent.update(layout.ring(Role.SHARD), observation.answers()::containsKey);
    if (planned.isEmpty()) {
      return new Verdict(planned, List.of());
    }
    Set<String> silentDomains = logHasRoom(observation) ? silentDomains(observation) : Set.of();
    long free =
        limit(layout)
            - layout.view().placements().stream().filter(each -> isRepair(each, gone)).count();
    var moves = new ArrayList<Move>();
    var warnings = new TreeSet<String>();
    for (Move move : planned) {
      String outgoing = move.placement().outgoing();
      if (outgoing == null
          || !isRepair(move.placement(), gone)
          || layout.isDraining(outgoing)
          || observation.copies(move.group()).size() < Layout.COPIES - 1) {
        moves.add(move);
        continue;
      }
      String domain = layout.member(outgoing).orElseThrow().domain();
      if (silentDomains.contains(domain) && !overdue.contains(outgoing)) {
        warnings.add(
            "The failure domain %s is silent. Its groups are copied elsewhere after %d s, or once its nodes are drained."
                .formatted(domain, patience.toSeconds()));
      } else if (free-- > 0) {
        moves.add(move);
      }
    }
    return new Verdict(moves, List.copyOf(warnings));
  }

  /// Below level 9 no log node says, so nothing waits.
  private static boolean logHasRoom(Observation observation) {
    List<LogNode.Report> logs =
        observation.layout().ring(Role.LOG).stream()
            .flatMap(node -> observation.log(node.name()).stream())
            .toList();
    return logs.stream().mapToDouble(log -> requireNonNullElse(log.spareBytes(), 0L)).sum()
        > LOG_HEADROOM * logs.stream().mapToDouble(LogNode.Report::bytes).sum();
  }

  private static boolean isRepair(Placement placement, Set<String> gone) {
    return placement.outgoing() != null && gone.contains(placement.outgoing());
  }

  private static long limit(Layout layout) {
    List<Placement> placements = layout.view().placements();
    long fullestHost =
        placements.stream()
            .flatMap(placement -> layout.named(placement.holders()).stream())
            .collect(groupingBy(Member::host, counting()))
            .values()
            .stream()
            .reduce(0L, Math::max);
    return Math.max(HOSTS * fullestHost, placements.size() / GROUPS_DIVISOR);
  }

  /// Those with shard nodes on several hosts, in which no node answers.
  private static Set<String> silentDomains(Observation observation) {
    var byDomain =
        observation.layout().active().stream()
            .collect(groupingBy(Member::domain, TreeMap::new, Collectors.toList()));
    byDomain
        .values()
        .removeIf(
            nodes ->
                nodes.stream().anyMatch(node -> observation.answers().containsKey(node.name()))
                    || nodes.stream()
                            .filter(node -> node.has(Role.SHARD))
                            .map(Member::host)
                            .distinct()
                            .count()
                        < 2);
    return byDomain.keySet();
  }
}
