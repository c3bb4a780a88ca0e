package reach.catalog.voter;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.rpc.LocalNetwork;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.sketch.Sharding;

class LinkProbeTest {
  private static final List<Member> NODES =
      IntStream.range(0, 20)
          .mapToObj(
              i -> new Member("n" + i, List.of(i < 3 ? Role.CATALOG : Role.LOG), "d", "n" + i, 1))
          .toList();

  private final LocalNetwork network = new LocalNetwork();

  @Test
  void aNodeThatAnswersButCannotCallBackDoesNotCount() {
    Host voter = host(NODES.getFirst(), network.join(NODES.getFirst().rpc()));
    for (Member node : NODES.subList(1, NODES.size())) {
      Transport transport = network.join(node.rpc());
      LinkProbe.serve(host(node, node.has(Role.LOG) ? new Mute(transport) : transport));
    }
    var probe = new LinkProbe(voter, role -> NODES.stream().filter(n -> n.has(role)).toList());

    assertThat(probe.begin(Deadline.after(Duration.ofSeconds(60))).get())
        .isEqualTo(Links.to(NODES.subList(0, 3)));
  }

  @Test
  void withoutDeputiesEveryNodeIsAsked() {
    Host voter = host(NODES.getFirst(), network.join(NODES.getFirst().rpc()));
    NODES.stream().skip(1).forEach(node -> LinkProbe.serve(host(node, network.join(node.rpc()))));
    var probe = new LinkProbe(voter, role -> NODES.stream().filter(n -> n.has(role)).toList());

    assertThat(probe.begin(Deadline.after(Duration.ofSeconds(60))).get())
        .isEqualTo(Links.to(NODES));
  }

  private static Host host(Member self, Transport transport) {
    Path unused = Path.of("unused");
    var config =
        new NodeConfig("test", self, NODES, new Sharding(1, 1), "", false, unused, unused, 1, 1);
    return Host.of(config, transport, new CompositeMeterRegistry());
  }

  /// Answers calls, and can make none.
  private record Mute(Transport inner) implements Transport {
    @Override
    public void serve(String method, Dispatcher dispatcher, Handler handler) {
      inner.serve(method, dispatcher, handler);
    }

    @Override
    public CompletableFuture<byte[]> call(
        Address to, String method, byte[] request, Deadline deadline) {
      return CompletableFuture.failedFuture(new Refusal(Reason.UNAVAILABLE, "blocked"));
    }
  }
}
