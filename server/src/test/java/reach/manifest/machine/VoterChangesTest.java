package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.runtime.Versioned;
import reach.sketch.Sharding;

class VoterChangesTest {
  private final ManifestMachine machine = new ManifestMachine(config());

  @Test
  void aReplacementAddsBeforeItRemovesAndLateCopiesChangeNothing() {
    change("n3", "n0");
    assertThat(change("n3", "n0").refused()).isNull();
    assertThat(withRole()).containsExactly("n0", "n1", "n2", "n3");
    assertThat(change("n4", null).detail()).contains("n3 is still joining");

    apply(new Command.StepVoters(1));
    apply(new Command.StepVoters(1));
    assertThat(machine.layout().voters().changing()).hasValue("n0");
    machine.restore(machine.save());
    apply(new Command.StepVoters(2));

    assertThat(apply(new Command.ChangeVoters(0, "n0", "n3")).refused()).isEqualTo(Reason.STALE);
    assertThat(withRole()).containsExactly("n1", "n2", "n3");
    config()
        .founders()
        .forEach(node -> assertThat(apply(new Command.Boot(node, null)).refused()).isNull());
  }

  @Test
  void aStepCanBeTakenBack() {
    change("n3", "n0");
    change(null, "n3");
    assertThat(machine.layout().voters().includes("n3")).as("Raft may count it").isTrue();
    finish();
    assertThat(withRole()).containsExactly("n0", "n1", "n2");

    change("n3", "n0");
    apply(new Command.StepVoters(machine.layout().voters().version()));
    change("n0", null);
    finish();
    assertThat(withRole()).containsExactly("n0", "n1", "n2", "n3");
  }

  @Test
  void thereAreThreeToSevenVoters() {
    assertThat(change(null, "n0").detail()).contains("would leave 2 voters");
    for (String node : List.of("n3", "n4", "n5", "n6")) {
      change(node, null);
      finish();
    }
    assertThat(change("n7", null).detail()).contains("would leave 8 voters");
    assertThat(change("n7", "n0").refused()).isNull();
  }

  @Test
  void mistakenNamesAreRefused() {
    assertThat(change(null, null).refused()).isEqualTo(Reason.MALFORMED);
    assertThat(change("nobody", "n0").refused()).isEqualTo(Reason.NOT_FOUND);
    assertThat(change("n1", "n0").detail()).isEqualTo("n1 has a vote already");
    assertThat(change("n0", "n0").detail()).isEqualTo("n0 has a vote already");
    assertThat(change("n3", "n4").detail()).isEqualTo("n4 has no vote");
  }

  @Test
  void whileAVoterIsDownOnlyOneThatIsDownMayGo() {
    VoterSet next = VoterChanges.begin(machine.layout(), "n3", "n0");
    VoterChanges.requireQuorum(next, Set.of("n0", "n7"));
    for (String down : List.of("n1", "n3")) {
      assertThatThrownBy(() -> VoterChanges.requireQuorum(next, Set.of(down)))
          .hasMessageContainingAll("risk the quorum", down);
    }
  }

  @Test
  void aForgottenNodeStaysOutEvenIfItStartsAgain() {
    assertThat(apply(new Command.Forget("n7")).detail()).contains("not drained");
    for (String node : List.of("n0", "n3", "n7")) {
      apply(new Command.Drain(node));
    }
    assertThat(apply(new Command.Forget("n0")).detail()).contains("is a voter");
    assertThat(apply(new Command.Forget("n3")).detail())
        .as("it holds a group")
        .contains("not drained");

    apply(new Command.Forget("n7"));
    apply(new Command.Boot(config().founders().getLast(), null));

    assertThat(machine.layout().member("n7")).isEmpty();
  }

  @Test
  void theLastGatewayIsNotForgotten() {
    apply(new Command.Found("first"));
    for (String node : List.of("g0", "g1")) {
      apply(new Command.Boot(new Member(node, List.of(Role.GATEWAY), node, node, 1), null));
      apply(new Command.Drain(node));
    }

    assertThat(apply(new Command.Forget("g0")).refused()).isNull();
    assertThat(apply(new Command.Forget("g1")).detail()).contains("is the last gateway");
  }

  @Test
  void norIsTheLastOneThatRuns() {
    ClusterStatus status = statusOf(drainedGateway("g0", false), drainedGateway("g1", true));

    ViewChanges.requireAnotherLiveGateway(machine.layout(), status, "g0");
    assertThatThrownBy(() -> ViewChanges.requireAnotherLiveGateway(machine.layout(), status, "g1"))
        .hasMessageContaining("is the last gateway that runs");
  }

  @Test
  void twoForgetsAtOnceLeaveAGatewayThatRuns() {
    apply(new Command.Found("first"));
    for (String node : List.of("retired", "g0", "g1")) {
      apply(new Command.Boot(new Member(node, List.of(Role.GATEWAY), node, node, 1), null));
      apply(new Command.Drain(node));
    }
    // Both senders have seen the other gateway run.
    long seen = machine.layout().view().version();
    ClusterStatus status =
        statusOf(
            drainedGateway("retired", false),
            drainedGateway("g0", true),
            drainedGateway("g1", true));

    assertThat(apply(new Command.Forget("g0", seen)).refused()).isNull();
    assertThat(apply(new Command.Forget("g1", seen)).refused()).isEqualTo(Reason.STALE);

    assertThat(apply(new Command.Forget("g0", seen)).refused()).as("a repeat").isNull();
    assertThatThrownBy(() -> ViewChanges.requireAnotherLiveGateway(machine.layout(), status, "g1"))
        .hasMessageContaining("is the last gateway that runs");
    assertThat(machine.layout().member("g1")).isPresent();
  }

  private static ClusterStatus statusOf(ClusterStatus.Node... nodes) {
    return new ClusterStatus(
        true, "n0", 0, 0, 0, 0, 0, 0, List.of(), List.of(nodes), null, List.of(), null);
  }

  private static ClusterStatus.Node drainedGateway(String name, boolean alive) {
    return new ClusterStatus.Node(
        name, List.of(Role.GATEWAY), name, alive, 1, alive, 0, true, true, 0, 0, null, null, null);
  }

  @Test
  void aNodeThatIsForgottenBeforeItJoinsStaysOut() {
    apply(new Command.Found("first"));
    apply(new Command.Forget("late", machine.layout().view().version()));
    apply(new Command.Boot(new Member("late", List.of(Role.LOG), "late", "late", 1), null));

    assertThat(machine.layout().member("late")).isEmpty();
  }

  @Test
  void anAcceptedLossOutranksTheSetsThatWereLost() {
    apply(new Command.Fork("next", 6L));
    assertThat(machine.layout().voters().version()).isGreaterThan(6);
    assertThat(withRole()).containsExactly("n0", "n1", "n2");
  }

  private void finish() {
    while (machine.layout().voters().changing().isPresent()) {
      apply(new Command.StepVoters(machine.layout().voters().version()));
    }
  }

  private Stream<String> withRole() {
    return machine.layout().members().stream()
        .filter(node -> node.has(Role.CATALOG))
        .map(Member::name);
  }

  private Outcome change(String add, String remove) {
    return apply(new Command.ChangeVoters(machine.layout().voters().version(), add, remove));
  }

  private Outcome apply(Command command) {
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }

  private static NodeConfig config() {
    List<Member> nodes =
        IntStream.range(0, 8)
            .mapToObj(
                n ->
                    new Member("n" + n, List.of(Role.SHARD), "d" + n, "host", 3 * n)
                        .withVote(n < 3))
            .toList();
    return new NodeConfig(
        "c",
        nodes.getFirst(),
        nodes,
        new Sharding(2, 2),
        "",
        false,
        Path.of("data"),
        Path.of("secrets"),
        1,
        1);
  }
}
