package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.rpc.LocalNetwork;
import reach.sketch.Sharding;

class BroadcastTest {
  private final LocalNetwork network = new LocalNetwork();
  private final List<Member> nodes = IntStream.range(0, 200).mapToObj(BroadcastTest::node).toList();
  private final List<Host> hosts = nodes.stream().map(this::start).toList();
  private final Deputies deputies = new Deputies(hosts.getFirst().config());

  private static Member node(int i) {
    Role role = i == 0 ? Role.CATALOG : i <= 10 ? Role.LOG : i % 4 == 0 ? Role.GATEWAY : Role.SHARD;
    return new Member("n" + i, List.of(role), "rack" + i / 3 % 4, "n" + i, 1);
  }

  private NodeConfig config(Member self, int deadSeconds) {
    Path none = Path.of("unused");
    return new NodeConfig(
        "test", self, nodes, new Sharding(1, 1), "", false, none, none, 1, deadSeconds);
  }

  private Host start(Member self) {
    Host host = Host.of(config(self, 0), network.join(self.rpc()), new CompositeMeterRegistry());
    Broadcast.relay(host);
    host.transport().serve("echo", (request, _) -> request);
    return host;
  }

  private void assertAllAnswerBut(List<Member> silent) {
    Map<String, String> answers =
        new Broadcast(hosts.getFirst()).call(nodes, "echo", Member::name, String.class);
    var expected = new ArrayList<>(nodes);
    expected.removeAll(silent);
    assertThat(answers).containsOnlyKeys(expected.stream().map(Member::name).toList());
    answers.forEach((node, answer) -> assertThat(answer).isEqualTo(node));
  }

  @Test
  void deputiesAreInDistinctDomainsAndShareTheGatewaysEvenly() {
    assertThat(deputies.all()).hasSize(4).extracting(Member::domain).doesNotHaveDuplicates();
    for (Member deputy : deputies.all()) {
      assertThat(nodes)
          .filteredOn(node -> node.has(Role.GATEWAY) && deputies.of(node).indexOf(deputy) == 0)
          .hasSizeBetween(11, 12);
    }
  }

  @Test
  void theCallerNeedsToReachOnlyTheDeputies() {
    nodes.stream()
        .skip(1)
        .filter(node -> !deputies.all().contains(node))
        .forEach(node -> network.cut(nodes.getFirst().rpc(), node.rpc()));
    assertAllAnswerBut(List.of());
  }

  @Test
  void aCallerThatTrustsItsDeputiesDoesNotCallTheirNodesAtTheirFirstFailure() {
    deputies.all().forEach(deputy -> network.kill(deputy.rpc()));
    Host caller = hosts.getFirst();
    var patient =
        new Broadcast(Host.of(config(nodes.getFirst(), 60), caller.transport(), caller.meters()));
    assertThat(patient.call(nodes, "echo", Member::name, String.class)).containsOnlyKeys("n0");
  }

  @Test
  void deputiesThatAnswerButReachNobodyHideNoNode() {
    for (Member deputy : deputies.all()) {
      nodes.stream().skip(11).forEach(node -> network.cut(deputy.rpc(), node.rpc()));
    }
    assertAllAnswerBut(List.of());
  }

  @Test
  void noFailureOfDeputiesHidesAnotherNode() {
    Member first = deputies.all().getFirst();
    nodes.stream().skip(11).forEach(node -> network.cut(first.rpc(), node.rpc()));
    assertAllAnswerBut(List.of());
    network.pause(first.rpc());
    assertAllAnswerBut(List.of(first));
    deputies.all().forEach(deputy -> network.kill(deputy.rpc()));
    assertAllAnswerBut(deputies.all());
  }
}
