package reach.ops.blueprint;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reach.cluster.Member;
import reach.cluster.Role;

/// Deals roles to the nodes of a cluster on one machine.
public final class LocalRoles {
  public static final String HOST = "127.0.0.1";
  private static final int MAX_NODES = 1_000;

  private LocalRoles() {}

  public static List<Member> founders(int nodes, int firstPort) {
    checkRange(nodes, firstPort);
    List<List<Role>> roles = countsFor(nodes).dealTo(nodes);
    return IntStream.range(0, nodes)
        .mapToObj(node -> member(node, roles.get(node), firstPort))
        .toList();
  }

  /// The nodes that take a cluster up to `nodes`. They hold shards, and fill any role that is
  /// short.
  ///
  /// @param drained the nodes that no longer count towards their roles
  public static List<Member> newcomers(List<Member> existing, Set<String> drained, int nodes) {
    int firstPort = existing.getFirst().port();
    checkRange(nodes, firstPort);
    require(
        nodes >= existing.size(),
        "this cluster has %d nodes, and --nodes cannot shrink it; see `drain`"
            .formatted(existing.size()));
    List<Member> members = new ArrayList<>(existing);
    while (members.size() < nodes) {
      List<Role> roles = new ArrayList<>(List.of(Role.SHARD));
      var active = members.stream().filter(node -> !drained.contains(node.name())).toList();
      if (Blueprint.count(active, Role.LOG) < countsFor(nodes).log()) {
        roles.add(Role.LOG);
      }
      if (Blueprint.count(active, Role.GATEWAY) < RoleCounts.MIN_GATEWAYS) {
        roles.add(Role.GATEWAY);
      }
      members.add(member(members.size(), roles, firstPort));
    }
    return members.subList(existing.size(), nodes);
  }

  /// The gateways share the machine's cores, so a few are enough.
  private static RoleCounts countsFor(int nodes) {
    return RoleCounts.of(nodes, nodes / 10, Math.min(nodes / 8, 4));
  }

  private static Member member(int node, List<Role> roles, int firstPort) {
    String name = "n" + node;
    return new Member(name, roles, name, HOST, firstPort + node * Member.PORTS);
  }

  public static void checkRange(int nodes, int firstPort) {
    require(nodes >= 1 && nodes <= MAX_NODES, "--nodes must be 1 to 1,000, got " + nodes);
    int highest = 65_536 - nodes * Member.PORTS;
    require(
        firstPort >= 1 && firstPort <= highest,
        "--port must be 1 to %d for %d nodes, got %d".formatted(highest, nodes, firstPort));
  }
}
