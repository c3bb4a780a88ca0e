package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.rpc.LocalNetwork;

/// The hedger's calls to a quorum and to a leader, on five nodes that answer with one byte.
class OrderedCallTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final List<Member> NODES =
      IntStream.range(0, 5)
          .mapToObj(i -> new Member("n" + i, List.of(Role.LOG), "rack", "n" + i, 0))
          .toList();

  private final LocalNetwork network = new LocalNetwork();
  private final Hedger hedger = Hedgers.over(network.join(new Address("caller", 0)));
  private final Queue<Integer> asked = new ConcurrentLinkedQueue<>();

  private void serve(IntUnaryOperator answer) {
    for (Member node : NODES) {
      int index = NODES.indexOf(node);
      network
          .join(node.rpc())
          .serve(
              "ask",
              (_, _) -> {
                asked.add(index);
                return new byte[] {(byte) answer.applyAsInt(index)};
              });
    }
  }

  private static Hedger.Call call(Duration delay) {
    return new Hedger.Call("ask", new byte[0], delay, Deadline.after(Duration.ofSeconds(60)));
  }

  private static int refuse(Reason reason) {
    throw new Refusal(reason, "not now");
  }

  /// Each node's answer is the leader that it knows of.
  private int leader(Duration delay) {
    Hedger.Call call = call(delay);
    var reply =
        hedger.callLeader(
            NODES.stream().map(Member::rpc).toList(),
            call,
            answer -> {
              Address named = NODES.get(answer.bytes()[0]).rpc();
              return new Hedger.Verdict(named.equals(answer.from()), named);
            });
    return hedger.await(reply, call).bytes()[0];
  }

  @Test
  void aQuorumAsksOneMoreNodeForEachThatRefuses() {
    serve(node -> node == 1 ? refuse(Reason.OVERLOADED) : node);

    assertThat(hedger.callQuorum(NODES, Quorum.ofAny(3), call(NEVER)))
        .extracting(Member::name)
        .containsExactly("n0", "n2", "n3");
    assertThat(asked).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void nodesThatAreAllSlowGetNoFurtherCopiesButOneThatLagsIsReplaced() {
    Duration congestion = Duration.ofMillis(300);
    serve(
        node -> {
          LockSupport.parkNanos(congestion.toNanos());
          return node;
        });
    network.pause(NODES.get(0).rpc());
    Deadline deadline = Deadline.after(Duration.ofSeconds(60));

    var call = new Hedger.Call("ask", new byte[0], Duration.ofMillis(10), NEVER, deadline);

    assertThat(hedger.callQuorum(NODES, Quorum.ofAny(3), call)).hasSize(3);
    assertThat(asked).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void aQuorumThatCannotFormGivesTheLastRefusalWithoutWaiting() {
    serve(node -> node > 1 ? refuse(Reason.OVERLOADED) : node);

    assertThatThrownBy(() -> hedger.callQuorum(NODES, Quorum.ofAny(3), call(NEVER)))
        .hasMessage("not now");
  }

  @Test
  void aNodeThatWasUnavailableIsAskedAgainWhileAnotherIsPaused() {
    var refusals = new AtomicInteger(3);
    serve(node -> refusals.getAndDecrement() > 0 ? refuse(Reason.UNAVAILABLE) : node);
    network.pause(NODES.get(0).rpc());

    assertThat(hedger.callOne(NODES.subList(0, 2), call(Duration.ofMillis(10)))).containsExactly(1);
  }

  /// A batch's new names get seconds at a deputy, since they may be queueing there.
  @Test
  void aLongDelayIsNotWaitedOutAtAPausedNode() {
    serve(node -> node);
    network.pause(NODES.get(0).rpc());

    assertThat(hedger.callOne(NODES, call(NEVER))).containsExactly(1);
  }

  @Test
  void aDeadNodeIsAvoidedByEveryKindOfCallButARefusalCountsOnlyForItsOwn() {
    serve(node -> node == 1 ? refuse(Reason.UNAVAILABLE) : node);
    network.kill(NODES.get(0).rpc());
    assertThat(hedger.callOne(NODES, call(NEVER))).containsExactly(2);

    await().until(() -> hedger.healthyFirst("other", NODES).getLast().equals(NODES.get(0)));
    assertThat(hedger.trusts(NODES.get(0).rpc())).isFalse();
    assertThat(hedger.healthyFirst("other", NODES).getFirst()).isEqualTo(NODES.get(1));
  }

  @Test
  void aRedirectLeadsStraightToTheLeader() {
    serve(_ -> 3);

    assertThat(leader(NEVER)).isEqualTo(3);
    assertThat(asked).containsExactly(0, 3);
  }

  @Test
  void aNewLeaderIsFoundWhileTheOldOneIsPaused() {
    var answersBeforeElection = new AtomicInteger(6);
    serve(_ -> answersBeforeElection.getAndDecrement() > 0 ? 0 : 2);
    network.pause(NODES.get(0).rpc());

    assertThat(leader(Duration.ZERO)).isEqualTo(2);
  }
}
