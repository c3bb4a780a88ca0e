package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.cluster.Role.CATALOG;
import static reach.cluster.Role.GATEWAY;
import static reach.cluster.Role.LOG;
import static reach.cluster.Role.SHARD;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;
import reach.manifest.ClusterStatus.Node;

class UpgradeOrderTest {
  /// A name begins with its failure domain.
  private record Host(String name, List<Role> roles) {
    Host(String name, Role... roles) {
      this(name, List.of(roles));
    }
  }

  @Test
  void threeDomainsTakeThreeTurnsAndTheLeadersIsLast() {
    assertThat(turns("a1", whole("a", "b", "c"))).containsExactly("b1 b2", "c1 c2", "a1 a2");
  }

  @Test
  void aClusterThatCannotLoseADomainGoesNodeByNode() {
    assertThat(turns("a1", whole("a", "b"))).containsExactly("b1", "b2", "a1", "a2");
  }

  @Test
  void aDomainWithMostVotersOrEveryGatewayIsSplit() {
    List<Host> hosts = new ArrayList<>(whole("a", "b", "c"));
    hosts.add(new Host("b3", CATALOG));
    hosts.add(new Host("b4", CATALOG));
    assertThat(turns("a1", hosts)).startsWith("b1", "b2 b3 b4");

    hosts = new ArrayList<>(whole("a", "b", "c"));
    hosts.replaceAll(host -> host.name.endsWith("2") ? new Host(host.name, LOG, SHARD) : host);
    hosts.addAll(List.of(new Host("d1", GATEWAY), new Host("d2", GATEWAY)));
    assertThat(turns("a1", hosts)).containsSubsequence("d1", "d2");
  }

  private static List<Host> whole(String... domains) {
    return Stream.of(domains)
        .flatMap(
            domain ->
                Stream.of(
                    new Host(domain + 1, CATALOG, LOG, SHARD),
                    new Host(domain + 2, GATEWAY, LOG, SHARD)))
        .toList();
  }

  private static List<String> turns(String leader, List<Host> hosts) {
    Set<String> upgraded = new HashSet<>();
    List<String> turns = new ArrayList<>();
    while (true) {
      List<Node> nodes =
          hosts.stream().map(h -> node(h, upgraded.contains(h.name) ? "new" : "old")).toList();
      var status =
          new ClusterStatus(true, leader, 1, 0, 0, 0, 0, 0, List.of(), nodes, null, List.of(), 8);
      List<String> next = UpgradeOrder.next(status, "new").stream().map(Node::name).toList();
      if (next.isEmpty()) {
        return turns;
      }
      upgraded.addAll(next);
      turns.add(String.join(" ", next));
    }
  }

  private static Node node(Host host, String version) {
    List<Role> roles = host.roles;
    String domain = host.name.substring(0, 1);
    int groups = roles.contains(SHARD) ? 1 : 0;
    return new Node(
        host.name, roles, domain, true, 1, true, 0, false, false, groups, 0, null, version, 8);
  }
}
