package reach.catalog.recovery.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.sketch.Sharding;

/// A voter accepts a loss again every few seconds, for as long as no leader appears.
class PendingForksTest {
  private final LocalNetwork network = new LocalNetwork();
  private final List<Member> members =
      IntStream.range(0, 3)
          .mapToObj(i -> new Member("n" + i, List.of(Role.CATALOG), "rack" + i, "n" + i, 1))
          .toList();
  private final List<PendingForks> voters = new ArrayList<>();

  @BeforeEach
  void start(@TempDir Path temp) throws IOException {
    for (Member self : members) {
      Path data = temp.resolve(self.name());
      var config =
          new NodeConfig("test", self, members, new Sharding(1, 1), "", false, data, data, 1, 60);
      voters.add(
          new PendingForks(
              Host.of(config, network.join(self.rpc()), new CompositeMeterRegistry())));
    }
  }

  @Test
  void oneHistoryCoversEveryAcceptanceUntilItBegins() {
    for (int round = 0; round < 3; round++) {
      voters.forEach(PendingForksTest::accept);
    }
    assertThat(voters).allSatisfy(voter -> assertThat(voter.list()).hasSize(1));
  }

  @Test
  void anotherIsNeededOnceAnyVoterMayHaveServedInIt() throws IOException {
    accept(voters.getFirst());
    String begun = voters.getFirst().list().getFirst();
    voters.getLast().remove(begun);

    accept(voters.getFirst());
    assertThat(voters.getLast().list()).hasSize(1).doesNotContain(begun);
  }

  @Test
  void aSilentVoterIsNotTakenToOweOneStill() {
    accept(voters.getFirst());
    network.kill(members.getLast().rpc());
    assertThatThrownBy(() -> voters.getFirst().endHistory(Set.of()))
        .hasMessageContaining("every voter runs");

    accept(voters.getFirst(), Set.of("n2"));
  }

  private static void accept(PendingForks voter) {
    accept(voter, Set.of());
  }

  /// Tries again as a voter does, since a slow disk can make another miss the call's deadline.
  private static void accept(PendingForks voter, Set<String> stopped) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(Refusal.class)
        .untilAsserted(() -> voter.endHistory(stopped));
  }
}
