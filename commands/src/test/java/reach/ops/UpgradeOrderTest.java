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

  @Test
  void aDrainedNodeIsRolledAndHoldsTheUpgradeBackOnlyWhileItRuns() {
    Node voter =
        new Node(
            "a1", List.of(CATALOG), "a", true, 1, true, 0, false, false, 0, 0, null, "new", 10);
    Node runs = drainedGateway("b1", /* runs= */ true);
    ClusterStatus status =
        statusOf("a1", List.of(voter, runs, drainedGateway("c1", /* runs= */ false)));

    assertThat(UpgradeOrder.next(status, "new")).containsExactly(runs);
    assertThat(status.oldNodes()).containsExactly("b1");
  }

  @Test
  void theLastReadyGatewayWaitsForADrainedOneThatMayBeStarting() {
    Node last = drainedGateway("b1", /* runs= */ true);
    for (boolean runs : new boolean[] {false, true}) {
      ClusterStatus status = statusOf("a1", List.of(last, drainedGateway("c1", runs)));
      assertThat(UpgradeOrder.mayAwaitAGateway(status, List.of(last))).isEqualTo(!runs);
    }
    assertThat(UpgradeOrder.mayAwaitAGateway(statusOf("a1", List.of(last)), List.of(last)))
        .isFalse();
  }

  private static Node drainedGateway(String name, boolean runs) {
    String domain = name.substring(0, 1);
    String version = runs ? "old" : null;
    return new Node(
        name,
        List.of(GATEWAY, SHARD),
        domain,
        runs,
        1,
        runs,
        0,
        true,
        true,
        0,
        0,
        null,
        version,
        9);
  }

  private static ClusterStatus statusOf(String leader, List<Node> nodes) {
    return new ClusterStatus(true, leader, 1, 0, 0, 0, 0, 0, List.of(), nodes, null, List.of(), 8);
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
      ClusterStatus status = statusOf(leader, nodes);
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
