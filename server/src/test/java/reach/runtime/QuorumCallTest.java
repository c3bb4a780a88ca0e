package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.manifest.Configs;
import reach.manifest.client.ManifestClient;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;

/// The hedger's calls to three nodes in two failure domains. A node's letter is its domain.
class QuorumCallTest {
  private static final Quorum TWO_DOMAINS = new Quorum(3, 2);
  private static final List<Member> NODES =
      Stream.of("a1", "a2", "a3", "a4", "b1", "b2", "c1")
          .map(name -> new Member(name, List.of(Role.LOG), name.substring(0, 1), name, 0))
          .toList();

  private final LocalNetwork network = new LocalNetwork();
  private final Hedger hedger = Hedgers.over(network.join(new Address("caller", 0)));
  private final Queue<String> asked = new ConcurrentLinkedQueue<>();

  private List<String> callWhileFull(Set<String> full) {
    for (Member node : NODES) {
      network
          .join(node.rpc())
          .serve(
              "ask",
              (_, _) -> {
                asked.add(node.name());
                if (full.contains(node.name())) {
                  throw new Refusal(Reason.OVERLOADED, "no room");
                }
                return new byte[0];
              });
    }
    var deadline = Deadline.after(Duration.ofSeconds(60));
    var call = new Hedger.Call("ask", new byte[0], Duration.ofHours(1), deadline);
    return hedger.callQuorum(NODES, TWO_DOMAINS, call).stream().map(Member::name).toList();
  }

  @Test
  void nodesOfTheFirstDomainArePassedOverForOneOfASecond() {
    assertThat(callWhileFull(Set.of())).containsExactly("a1", "a2", "b1");
    assertThat(asked).hasSize(3);
  }

  @Test
  void onlyAnotherDomainStandsInForTheSecond() {
    assertThat(callWhileFull(Set.of("b1", "b2"))).containsExactly("a1", "a2", "c1");
    assertThat(asked).doesNotContain("a3", "a4");
  }

  @Test
  void theCallEndsOnceOnlyOneDomainIsLeft() {
    assertThatThrownBy(() -> callWhileFull(Set.of("b1", "b2", "c1"))).hasMessage("no room");
  }

  @Test
  void aCommitMarkNeedsTwoOfThreeDomains() {
    List<Quorum> needed = new ArrayList<>();
    new ManifestClient(
            Configs.of(9, 3, 1),
            new MemoryCatalog(command -> command),
            hedger,
            (_, quorum, _) -> needed.add(quorum))
        .markCommits(Deadline.after(Duration.ofSeconds(60)));

    assertThat(needed).containsExactly(TWO_DOMAINS);
  }
}
