package reach.ops;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;
import reach.manifest.ClusterStatus.Node;
import reach.manifest.Layout;

/// Chooses the nodes that a rolling upgrade can restart together. It goes by the status alone,
/// which the older release gives too.
///
/// A healthy cluster has each group in two failure domains or more, and in three if the shard nodes
/// span three. So a whole domain can go if the others keep every role working.
final class UpgradeOrder {
  private UpgradeOrder() {}

  /// A failure domain's nodes that do not run a release yet, or only one if the cluster cannot do
  /// without them all. The leader's domain comes last, which spares an election.
  ///
  /// @param status a healthy one
  static List<Node> next(ClusterStatus status, String release) {
    List<Node> running = status.nodes().stream().filter(Node::mustBeUpgraded).toList();
    Map<String, List<Node>> byDomain =
        running.stream()
            .filter(node -> !release.equals(node.version()))
            .collect(Collectors.groupingBy(Node::domain, TreeMap::new, Collectors.toList()));
    List<Node> domain =
        byDomain.values().stream()
            .filter(nodes -> nodes.stream().noneMatch(node -> node.name().equals(status.leader())))
            .findFirst()
            .or(() -> byDomain.values().stream().findFirst())
            .orElse(List.of());
    return domain.size() <= 1 || canSpare(domain, running) ? domain : domain.subList(0, 1);
  }

  /// Whether this turn leaves no gateway ready, while a drained one is not. A cluster is healthy
  /// without that one, which may be off for good, or still starting after the last turn.
  static boolean mayAwaitAGateway(ClusterStatus status, List<Node> turn) {
    List<Node> others =
        withRole(status.nodes(), Role.GATEWAY).stream()
            .filter(node -> !turn.contains(node))
            .toList();
    return !withRole(turn, Role.GATEWAY).isEmpty()
        && !others.isEmpty()
        && others.stream().noneMatch(node -> node.alive() && node.ready());
  }

  private static boolean canSpare(List<Node> stopped, List<Node> running) {
    List<Node> rest = running.stream().filter(node -> !stopped.contains(node)).toList();
    List<Node> logs = withRole(rest, Role.LOG).stream().filter(node -> !node.drained()).toList();
    List<Node> holders = rest.stream().filter(node -> node.groups() > 0).toList();
    String domain = stopped.getFirst().domain();
    boolean keepsLog = logs.size() >= Layout.COPIES && domainsOf(logs) >= 2;
    boolean keepsGroups =
        domainsOf(holders.stream().filter(node -> !node.domain().equals(domain)).toList()) >= 2;
    return 2 * withRole(rest, Role.CATALOG).size() > withRole(running, Role.CATALOG).size()
        && withRole(rest, Role.GATEWAY).stream().anyMatch(Node::ready)
        && (keepsLog || withRole(stopped, Role.LOG).isEmpty())
        && (keepsGroups || stopped.stream().allMatch(node -> node.groups() == 0));
  }

  private static List<Node> withRole(List<Node> nodes, Role role) {
    return nodes.stream().filter(node -> node.roles().contains(role)).toList();
  }

  private static long domainsOf(List<Node> nodes) {
    return nodes.stream().map(Node::domain).distinct().count();
  }
}
