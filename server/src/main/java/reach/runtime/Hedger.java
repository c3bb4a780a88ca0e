package reach.runtime;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Quorum;
import reach.rpc.Transport;

/// Sends a request to one of several nodes, and to another if the first refuses or is slow. So a
/// slow, paused or dead node costs a short wait. Requests must be safe to run twice.
///
/// A node has one hedger. Every request runs as a [HedgedCall] and shares one [HealthTable]. The
/// four kinds of call differ only in their [HedgePolicy].
public final class Hedger {
  /// @param delay how long a node may take before another is asked as well
  /// @param maxDelay the most that the delay grows to while all nodes answer this method slowly
  @SuppressWarnings("ArrayRecordComponent") // never compared
  public record Call(
      String method, byte[] request, Duration delay, Duration maxDelay, Deadline deadline) {
    public Call(String method, byte[] request, Duration delay, Deadline deadline) {
      this(method, request, delay, delay, deadline);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // never compared
  public record Reply(Address from, byte[] bytes) {}

  /// Whether a reply ends a call to a leader.
  ///
  /// @param redirect the node that a rejected reply names as the leader, if any
  public record Verdict(boolean accepted, @Nullable Address redirect) {
    public static final Verdict ACCEPTED = new Verdict(true, null);
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final MeterRegistry meters;
  private final HealthTable health;
  private final ReplicaPolicy.Shared replicas;

  public Hedger(Transport transport, Scheduler scheduler, MeterRegistry meters) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.meters = meters;
    health = new HealthTable(transport, scheduler);
    replicas = new ReplicaPolicy.Shared(health, meters);
    Gauge.builder("reach.replicas.avoided", replicas, ReplicaPolicy.Shared::countAvoided)
        .description("Replicas that are passed over because they are slow, silent or refusing")
        .register(meters);
  }

  private Hedger(Hedger original, Transport transport) {
    this.transport = transport;
    scheduler = original.scheduler;
    meters = original.meters;
    health = original.health;
    replicas = original.replicas;
  }

  /// This hedger, with all that it has learned, sending through another transport.
  public Hedger over(Transport other) {
    return new Hedger(this, other);
  }

  public Transport transport() {
    return transport;
  }

  public MeterRegistry meters() {
    return meters;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /// Calls the least loaded healthy replica, and others as [ReplicaPolicy] says. The future fails
  /// with a refusal that no retry can help, or at the deadline with `UNAVAILABLE` and the last
  /// cause. Cancelling it cancels every call made for it. Its callbacks must not block.
  ///
  /// @param candidates read again before each attempt; it must not block
  /// @param weight how many times as long as an ordinary call this one is expected to take
  public CompletableFuture<byte[]> callReplica(
      Supplier<List<Address>> candidates,
      String method,
      byte[] request,
      int weight,
      Deadline deadline) {
    return callReplica(candidates, method, request, new Cohort(scheduler, 1, weight), 0, deadline);
  }

  /// The same for one of a cohort. Calls with one `affinity` other than 0 go to one replica, for
  /// the sake of its caches, unless it has much more load than another.
  public CompletableFuture<byte[]> callReplica(
      Supplier<List<Address>> candidates,
      String method,
      byte[] request,
      Cohort cohort,
      long affinity,
      Deadline deadline) {
    var policy = new ReplicaPolicy(replicas, candidates, cohort, affinity);
    var call =
        new HedgedCall<>(this, policy, method, request, deadline, all -> all.getFirst().bytes());
    CompletableFuture<byte[]> reply = call.start();
    cohort.whenLate(call::wake);
    return reply;
  }

  /// Polls the first healthy server, and others if the reply is overdue. It ends like
  /// [#callReplica], a few seconds after [LongPoll#HOLD] unless a reply is on its way.
  ///
  /// @param servers in order of preference, and read again before each attempt; it must not block
  public CompletableFuture<byte[]> poll(Supplier<List<Address>> servers, LongPoll poll) {
    return poll(servers, poll, scheduler.afterStall(LongPoll.TIMEOUT));
  }

  private CompletableFuture<byte[]> poll(
      Supplier<List<Address>> servers, LongPoll poll, Deadline deadline) {
    var call =
        new HedgedCall<>(
            this,
            new LongPollPolicy(health, servers, poll),
            poll.method(),
            new byte[0],
            deadline,
            all -> all.getFirst().bytes());
    CompletableFuture<byte[]> reply = call.start();
    CompletableFuture<Void> due = poll.newest().above(poll.after());
    var _ = due.thenRun(call::wake);
    var _ = reply.whenComplete((_, _) -> due.complete(null));
    return reply;
  }

  /// Waits for a [#poll], and rethrows its refusal.
  public byte[] awaitPoll(List<Member> servers, LongPoll poll) {
    List<Address> addresses = servers.stream().map(Member::rpc).toList();
    Deadline deadline = scheduler.afterStall(LongPoll.TIMEOUT);
    return await(poll(() -> addresses, poll, deadline), poll.method(), deadline);
  }

  /// The first reply from any candidate, as for [#callQuorum].
  public byte[] callOne(List<Member> candidates, Call call) {
    return await(
        startQuorum(candidates, Quorum.ofAny(1), call, all -> all.getFirst().bytes()), call);
  }

  /// Waits until a quorum of the candidates has answered, and returns those. They are asked in the
  /// order of [#healthyFirst]. As soon as too few are left, this rethrows the last refusal.
  public List<Member> callQuorum(List<Member> candidates, Quorum quorum, Call call) {
    List<Address> answered =
        await(
            startQuorum(candidates, quorum, call, all -> all.stream().map(Reply::from).toList()),
            call);
    return candidates.stream().filter(node -> answered.contains(node.rpc())).toList();
  }

  /// Asks the candidates in turn until a reply is accepted. It ends like [#callReplica].
  ///
  /// @param candidates with the likely leader first
  /// @param judge must not block
  public CompletableFuture<Reply> callLeader(
      List<Address> candidates, Call call, Function<Reply, Verdict> judge) {
    var peers = candidates.stream().map(node -> health.peer(call.method(), node)).toList();
    var policy = new LeaderPolicy(peers, call.delay().toNanos(), judge);
    return new HedgedCall<>(
            this, policy, call.method(), call.request(), call.deadline(), List::getFirst)
        .start();
  }

  /// Waits for a call that this hedger began, and rethrows its refusal.
  public <T> T await(CompletableFuture<T> result, Call call) {
    return await(result, call.method(), call.deadline());
  }

  private <T> T await(CompletableFuture<T> result, String method, Deadline deadline) {
    try {
      // The call itself ends at its deadline, with a refusal that names the cause.
      Deadline later = Deadline.after(deadline.clock(), deadline.remaining().plusSeconds(1));
      return scheduler.get(result, later, method);
    } finally {
      result.cancel(false);
    }
  }

  /// The candidates in their order, except that those which lately failed this method come later,
  /// and those which cannot be reached come last.
  public List<Member> healthyFirst(String method, List<Member> candidates) {
    return Peer.healthyFirst(
        candidates, node -> health.peer(method, node.rpc()), Liveness::isUnreachable);
  }

  /// The candidates by how long this method is likely to wait at each. Equals keep their order.
  public List<Member> quickestFirst(String method, List<Member> candidates) {
    // Costs are read once, since they change during a sort.
    Map<Member, Long> costs = new HashMap<>();
    candidates.forEach(node -> costs.put(node, health.peer(method, node.rpc()).cost()));
    return candidates.stream()
        .sorted(Comparator.comparing(node -> costs.getOrDefault(node, 0L)))
        .toList();
  }

  /// The nodes in their order, except that the first near one goes before those that are far. So on
  /// one site the order stays, and only the first is measured.
  public List<Member> nearFirst(List<Member> nodes) {
    boolean passedFar = false;
    for (Member node : nodes) {
      Liveness liveness = health.liveness(node.rpc());
      liveness.measure();
      if (liveness.distanceNanos() > 0) {
        passedFar = true;
      } else if (!liveness.isUnreachable()) {
        return passedFar
            ? Stream.concat(Stream.of(node), nodes.stream()).distinct().toList()
            : nodes;
      }
    }
    return nodes;
  }

  /// Whether a replica has lately been neither slow, silent nor refusing.
  public boolean trusts(Address replica) {
    return replicas.health(replicas.peer(replica)) == ReplicaPolicy.Health.GOOD;
  }

  /// Whether the latest ping of a node failed.
  public boolean isUnreachable(Member node) {
    return health.liveness(node.rpc()).isUnreachable();
  }

  /// Keeps [#isUnreachable] current for a node that is not being called.
  public void pingRarely(Address node) {
    health.liveness(node).pingRarely();
  }

  /// This node's, which all its hedgers share.
  public KnownDeputies deputies(NodeConfig config) {
    return requireNonNull(
        health.knownDeputies.updateAndGet(
            known -> known == null ? new KnownDeputies(config) : known));
  }

  DeputyTrust deputyTrust() {
    return health.deputies;
  }

  /// A call's delay, grown to suit how slow its method has lately been.
  Duration delayOf(Call call) {
    return health.latency(call.method()).stretch(call.delay(), call.maxDelay());
  }

  private <T> CompletableFuture<T> startQuorum(
      List<Member> candidates, Quorum quorum, Call call, Function<List<Reply>, T> finish) {
    String method = call.method();
    var peers = new LinkedHashMap<Peer, Member>();
    healthyFirst(method, candidates).forEach(n -> peers.put(health.peer(method, n.rpc()), n));
    var policy = new QuorumPolicy(peers, quorum, call, health.latency(method));
    return new HedgedCall<>(this, policy, method, call.request(), call.deadline(), finish).start();
  }
}
