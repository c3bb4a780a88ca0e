package reach.ops.blueprint;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import reach.cluster.Member;
import reach.cluster.Role;

/// What `configure` accepts in a list of hosts, but its operator should know.
public final class ListWarnings {
  /// A cluster must be able to restart without any one node, so it cannot wait for an only witness.
  private static final int NODES_OUTSIDE_VOTERS = 2;

  private ListWarnings() {}

  /// Nodes that have left the list are taken to be drained, and count for no role.
  ///
  /// @param members those that are not forgotten
  public static List<String> of(List<Member> members, List<Member> lines) {
    Set<String> names =
        lines.stream().map(Member::name).collect(Collectors.toCollection(TreeSet::new));
    List<String> warnings = new ArrayList<>();
    List<Member> listed = new ArrayList<>();
    for (Member member : members) {
      if (names.remove(member.name())) {
        listed.add(member);
      } else {
        warnings.add(
            "%s has left the list, which does not remove it from the cluster; run `reach drain %1$s` unless that is done, or `forget` if it never joined"
                .formatted(member.name()));
      }
    }
    names.forEach(
        name ->
            warnings.add(
                "%s is forgotten, so it stays out of the cluster; drop its line, or give it another host or port to make a new node"
                    .formatted(name)));
    shortage(listed, Role.CATALOG, 5, 3).ifPresent(warnings::add);
    shortage(listed, Role.LOG, RoleCounts.MIN_STORAGE_NODES, 3).ifPresent(warnings::add);
    shortage(listed, Role.SHARD, RoleCounts.MIN_STORAGE_NODES, 3).ifPresent(warnings::add);
    shortage(listed, Role.GATEWAY, RoleCounts.MIN_GATEWAYS, 2).ifPresent(warnings::add);
    long voters = Blueprint.count(listed, Role.CATALOG);
    if (listed.size() < voters + NODES_OUTSIDE_VOTERS) {
      warnings.add(
          "noticing that the voters' machines were put back on old images takes %d nodes that do not vote, so %d in all; the list has %d"
              .formatted(NODES_OUTSIDE_VOTERS, voters + NODES_OUTSIDE_VOTERS, listed.size()));
    }
    return warnings;
  }

  private static Optional<String> shortage(
      List<Member> members, Role role, int nodesWanted, int domainsWanted) {
    long nodes = Blueprint.count(members, role);
    int domains = DomainLoss.byDomain(members, role).size();
    if (nodes < nodesWanted || domains < domainsWanted) {
      return Optional.of(
          "riding out a failure takes %d %s nodes in %d failure domains; the list has %d in %d"
              .formatted(nodesWanted, role.label(), domainsWanted, nodes, domains));
    }
    DomainLoss loss = DomainLoss.worst(members, role);
    return loss.isSurvived()
        ? Optional.empty()
        : Optional.of(
            "the loss of %s would leave %d of the %d %s nodes, and the cluster needs %d; give that role to more nodes in other failure domains"
                .formatted(loss.domain(), loss.left(), nodes, role.label(), loss.needed()));
  }
}
