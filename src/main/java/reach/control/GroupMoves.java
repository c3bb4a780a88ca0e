package reach.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Command.Move;
import reach.manifest.Layout;
import reach.manifest.Placement;

/// Decides which groups change nodes. A move first adds an incoming node, and drops the outgoing
/// one only when the new copy has caught up.
final class GroupMoves {
  private final Survey survey;
  private final Layout layout;
  private final Set<String> gone;
  private final List<Member> targets;
  private final Map<String, Integer> load = new HashMap<>();
  private final List<Move> moves = new ArrayList<>();

  private GroupMoves(Survey survey, Set<String> gone) {
    this.survey = survey;
    this.gone = gone;
    layout = survey.layout();
    targets =
        layout.ring(Role.SHARD).stream()
            .filter(node -> survey.hasWorkingShardDisk(node.name()))
            .toList();
    layout.view().placements().forEach(placement -> count(placement, 1));
  }

  /// @param gone the shard nodes that have been of no use for too long
  static List<Move> plan(Survey survey, Set<String> gone) {
    var plan = new GroupMoves(survey, gone);
    survey.groups().forEach(plan::repair);
    if (plan.moves.isEmpty() && survey.groups().allMatch(plan::isSettled)) {
      plan.rebalance();
    }
    return plan.moves;
  }

  private void repair(int group) {
    Placement placement = layout.placement(group);
    String incoming = placement.incoming();
    if (incoming != null) {
      if (gone.contains(incoming) || layout.isDraining(incoming)) {
        move(group, Placement.settled(placement.holders()));
      } else if (survey.hasCaughtUp(incoming, group)) {
        move(group, Placement.settled(placement.future()));
      }
      return;
    }
    List<String> holders = placement.holders();
    String outgoing =
        holders.stream()
            .filter(gone::contains)
            .findFirst()
            .or(() -> holders.stream().filter(layout::isDraining).findFirst())
            .orElse(null);
    boolean hasSource = !survey.copies(group).isEmpty() || survey.progress().truncated() == 0;
    if (hasSource && (outgoing != null || holders.size() < layout.copies(Role.SHARD))) {
      bestTarget(holders, outgoing)
          .ifPresent(target -> move(group, new Placement(holders, target.name(), outgoing)));
    }
  }

  /// Prefers another failure domain, then a light load, then a triple that is already in use.
  private Optional<Member> bestTarget(List<String> holders, @Nullable String outgoing) {
    List<String> staying = without(holders, outgoing);
    var partners = new HashSet<String>();
    for (Placement other : layout.view().placements()) {
      if (other.future().containsAll(staying)) {
        partners.addAll(other.future());
      }
    }
    return targets.stream()
        .filter(node -> !holders.contains(node.name()))
        .min(
            Comparator.comparing((Member node) -> layout.sharesDomain(node, staying))
                .thenComparingInt(node -> loadOf(node.name()))
                .thenComparing(node -> !partners.contains(node.name())));
  }

  /// Starts one wave of moves that spread domains or even out the load, one to each target. The log
  /// is pinned while a wave copies, and is truncated before the next.
  private void rebalance() {
    long domains = targets.stream().map(Member::domain).distinct().count();
    int lightest = targets.stream().mapToInt(node -> loadOf(node.name())).min().orElse(0);
    var busy = new HashSet<String>();
    for (int group : survey.groups().toArray()) {
      List<String> holders = layout.placement(group).holders();
      long spread = domainsOf(holders);
      for (String from : holders) {
        if (loadOf(from) < lightest + 2 && spread >= Math.min(domains, holders.size())) {
          continue;
        }
        var better =
            bestTarget(holders, from)
                .map(to -> new Placement(holders, to.name(), from))
                .filter(next -> improves(next, spread) && busy.add(next.incoming()));
        if (better.isPresent()) {
          move(group, better.get());
          break;
        }
      }
    }
  }

  private boolean improves(Placement next, long spread) {
    long nextSpread = domainsOf(next.future());
    return nextSpread > spread
        || (nextSpread == spread && loadOf(next.outgoing()) >= loadOf(next.incoming()) + 2);
  }

  private boolean isSettled(int group) {
    Placement placement = layout.placement(group);
    return placement.incoming() == null
        && placement.holders().stream().allMatch(node -> survey.hasCaughtUp(node, group));
  }

  private void move(int group, Placement next) {
    count(layout.placement(group), -1);
    count(next, 1);
    moves.add(new Move(group, next));
  }

  private void count(Placement placement, int sign) {
    placement.future().forEach(node -> load.merge(node, sign, Integer::sum));
  }

  private int loadOf(@Nullable String node) {
    return load.getOrDefault(node, 0);
  }

  private long domainsOf(List<String> nodes) {
    return layout.named(nodes).stream().map(Member::domain).distinct().count();
  }

  private static List<String> without(List<String> nodes, @Nullable String left) {
    return nodes.stream().filter(node -> !node.equals(left)).toList();
  }
}
