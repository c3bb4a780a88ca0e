package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.rpc.LocalNetwork;
import reach.rpc.Refusals;
import reach.rpc.Transfer;

class HedgerTest {
  private static final List<Address> REPLICAS =
      List.of(new Address("a", 0), new Address("b", 1), new Address("c", 2));

  private final LocalNetwork network = new LocalNetwork();
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Hedger hedger =
      new Hedger(network.join(new Address("caller", 9)), new SystemScheduler(), meters);
  private final Queue<Integer> asked = new ConcurrentLinkedQueue<>();
  private final CountDownLatch release = new CountDownLatch(1);

  private interface Behaviour {
    void act(int replica, Deadline deadline) throws InterruptedException;
  }

  @AfterEach
  void releaseHandlers() {
    release.countDown();
  }

  @Test
  void pausedReplicaIsPassedOverUntilItAnswersAgain() {
    serve((_, _) -> {});
    network.pause(REPLICAS.getFirst());

    await().until(() -> answerer(call()) != 0 && avoided() > 0);
    for (int i = 0; i < 200; i++) {
      assertThat(answerer(call())).isNotZero();
    }
    assertThat(hedges("silent") + hedges("slow")).as("calls that waited").isBetween(1.0, 10.0);

    network.resume(REPLICAS.getFirst());
    await().atMost(Duration.ofSeconds(30)).until(() -> answerer(call()) == 0);
  }

  @Test
  void callsWithOneAffinityStayOnOneReplicaUntilItFails() {
    serve((_, _) -> {});
    int preferred = answerer(call(7));

    assertThat(IntStream.range(0, 20).map(_ -> answerer(call(7)))).containsOnly(preferred);
    assertThat(IntStream.range(1, 60).map(other -> answerer(call(other)))).contains(0, 1, 2);
    network.kill(REPLICAS.get(preferred));
    assertThat(answerer(call(7))).isNotEqualTo(preferred);
  }

  @Test
  void aReplicaThatWasSlowIsPassedOverEvenWithNoCallOutstanding() {
    var clock = new AtomicLong();
    Liveness liveness =
        new HealthTable(hedger.transport(), hedger.scheduler()).liveness(REPLICAS.get(0));
    Peer slow = new Peer(REPLICAS.get(0), liveness, clock::get);
    Peer quick = new Peer(REPLICAS.get(1), liveness, clock::get);
    slow.callStarted(0);
    quick.callStarted(0);
    clock.set(Duration.ofMillis(20).toNanos());
    quick.callEnded(0);
    clock.set(Duration.ofSeconds(1).toNanos());
    slow.callEnded(0);

    assertThat(slow.cost()).isGreaterThan(quick.cost());
    clock.set(Duration.ofSeconds(10).toNanos());
    assertThat(slow.cost()).isEqualTo(quick.cost());
  }

  @Test
  void aCallIsSlowByHowLongOthersHaveTaken() {
    assertThat(isHedged(/* usualMillis= */ 5, /* waitedMillis= */ 30)).isTrue();
    assertThat(isHedged(/* usualMillis= */ 200, /* waitedMillis= */ 300)).isFalse();
  }

  private boolean isHedged(long usualMillis, long waitedMillis) {
    var shared =
        new ReplicaPolicy.Shared(new HealthTable(hedger.transport(), hedger.scheduler()), meters);
    var policy = new ReplicaPolicy(shared, () -> REPLICAS, alone(), 0);
    IntStream.range(0, 1_000).forEach(_ -> policy.answered(usualMillis * 1_000_000));
    long waited = waitedMillis * 1_000_000;
    long now = hedger.scheduler().clock().nanos();
    Peer first = policy.candidates().getFirst();
    first.callStarted(now - waited);
    var open =
        List.of(
            new HedgedCall.Attempt(
                first,
                now - waited,
                new CompletableFuture<>(),
                Transfer.of(Deadline.after(Duration.ZERO))));
    var progress = new HedgePolicy.Progress(open, List.of(), now, waited, waited);
    return policy.choose(policy.candidates().subList(1, 3), progress) != null;
  }

  @Test
  void affinityGivesWayToLoad() {
    serve((_, _) -> release.await());

    var calls = IntStream.range(0, 30).mapToObj(_ -> call(7)).toList();

    await().until(() -> asked.size() >= calls.size());
    assertThat(asked).contains(0, 1, 2);
  }

  @Test
  void lastLiveReplicaAnswersWhenOneIsDeadAndOnePaused() {
    serve((_, _) -> {});
    network.kill(REPLICAS.get(0));
    network.pause(REPLICAS.get(1));

    for (int i = 0; i < 50; i++) {
      assertThat(answerer(call())).isEqualTo(2);
    }
  }

  @Test
  void replicaThatAnswersPingsButNeverCallsIsOvertakenAndItsCallCancelled() {
    AtomicReference<Deadline> stuck = new AtomicReference<>();
    serve(
        (_, deadline) -> {
          if (stuck.compareAndSet(null, deadline)) {
            release.await();
          }
        });

    assertThat(answerer(call())).isNotEqualTo(asked.peek());
    await().until(() -> stuck.get().passed());
  }

  @Test
  void evenlySaturatedReplicasShareTheLoadAndGetFewHedges() throws InterruptedException {
    serve((_, _) -> release.await());

    var calls = IntStream.range(0, 300).mapToObj(_ -> call()).toList();
    Thread.sleep(1_500);

    for (int replica = 0; replica < 3; replica++) {
      assertThat(asked).filteredOn(Integer.valueOf(replica)::equals).hasSizeBetween(90, 120);
    }
    release.countDown();
    calls.forEach(CompletableFuture::join);
  }

  @Test
  void retryableRefusalsGoRoundTheReplicasAgain() {
    AtomicInteger refusals = new AtomicInteger(7);
    serve(
        (_, _) -> {
          if (refusals.getAndDecrement() > 0) {
            throw new Refusal(Reason.UNAVAILABLE, "behind");
          }
        });

    call().join();

    assertThat(List.copyOf(asked).subList(0, 3)).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(asked).hasSizeGreaterThanOrEqualTo(8);
  }

  @Test
  void finalRefusalIsPassedStraightUp() {
    serve(
        (_, _) -> {
          throw new Refusal(Reason.SNAPSHOT_EXPIRED, "gone");
        });

    assertThat(refusalOf(call()).reason()).isEqualTo(Reason.SNAPSHOT_EXPIRED);
    assertThat(hedges("refused")).isZero();
  }

  @Test
  void refusalAtTheDeadlineNamesTheLastCauseAndRetriesBackOff() {
    serve(
        (_, _) -> {
          throw new Refusal(Reason.DAMAGED, "run 7 fails its checksum");
        });
    Deadline deadline = Deadline.after(Duration.ofSeconds(2));

    Refusal refusal =
        refusalOf(hedger.callReplica(() -> REPLICAS, "ask", new byte[0], 1, deadline));

    assertThat(deadline.passed()).isTrue();
    assertThat(refusal.reason()).isEqualTo(Reason.UNAVAILABLE);
    assertThat(refusal).hasMessageContaining("run 7 fails its checksum");
    assertThat(asked).hasSizeBetween(3, 36);
  }

  @Test
  void replicaThatAppearsDuringTheCallIsFound() {
    serve((_, _) -> {});
    AtomicReference<List<Address>> known = new AtomicReference<>(List.of());
    CompletableFuture<byte[]> call =
        hedger.callReplica(known::get, "ask", new byte[0], 1, patiently());

    known.set(List.of(REPLICAS.getLast()));

    assertThat(answerer(call)).isEqualTo(2);
  }

  private void serve(Behaviour behaviour) {
    for (Address replica : REPLICAS) {
      network
          .join(replica)
          .serve(
              "ask",
              (_, deadline) -> {
                asked.add(replica.port());
                behaviour.act(replica.port(), deadline);
                return new byte[] {(byte) replica.port()};
              });
    }
  }

  private CompletableFuture<byte[]> call() {
    return hedger.callReplica(() -> REPLICAS, "ask", new byte[0], 1, patiently());
  }

  private CompletableFuture<byte[]> call(long affinity) {
    return hedger.callReplica(() -> REPLICAS, "ask", new byte[0], alone(), affinity, patiently());
  }

  private Cohort alone() {
    return new Cohort(hedger.scheduler(), /* calls= */ 1, /* weight= */ 1);
  }

  private static Deadline patiently() {
    return Deadline.after(Duration.ofSeconds(60));
  }

  private static Refusal refusalOf(CompletableFuture<byte[]> call) {
    return catchThrowableOfType(Refusal.class, () -> Refusals.await(call));
  }

  private static int answerer(CompletableFuture<byte[]> call) {
    return call.join()[0];
  }

  private double hedges(String cause) {
    return meters.counter("reach.hedges", "cause", cause).count();
  }

  private double avoided() {
    return meters.get("reach.replicas.avoided").gauge().value();
  }
}
