package reach.solver;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.ManifestReader;
import reach.names.FixedNames;
import reach.question.GroupCall;
import reach.question.GroupTotals;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Step;
import reach.question.Tally;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.runtime.Signal;
import reach.runtime.Versioned;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.stream.FakeReplicas;
import reach.stream.Follower;
import reach.stream.StepServer;

/// Gateways' size tables over stand-in groups, each on three nodes of its own. With every snapshot,
/// each group gives segment 0 another [#GAIN] households, and the segment after its own number one.
final class GrowingCluster implements ManifestReader, AutoCloseable {
  static final int GROUPS = 81;
  static final int GAIN = 1_000;

  final LocalNetwork network = new LocalNetwork();
  final List<StandingSizes> sizes = new ArrayList<>();

  /// How often any group was asked for its sums, and how many steps all have made.
  final AtomicInteger counts = new AtomicInteger();

  final AtomicInteger stepsMade = new AtomicInteger();

  /// The snapshots at which any group was asked only whether it is there.
  final Set<Long> rollCalls = ConcurrentHashMap.newKeySet();

  /// The pairs that one replica claims beyond its peers.
  volatile long surplusOfOneReplica;

  /// The nodes that refuse to give their totals.
  final Set<Member> withoutTotals = ConcurrentHashMap.newKeySet();

  volatile boolean sumsHaveExpired;

  private final Signal applied = new Signal();
  private final List<StepServer> servers = new ArrayList<>();
  private volatile long snapshot;
  private final List<Member> gateways;
  private final List<Member> shardNodes;

  GrowingCluster(int gatewayCount, int spares) {
    shardNodes =
        IntStream.range(0, 3 * GROUPS + spares)
            .mapToObj(i -> new Member("s" + i, List.of(Role.SHARD), "d" + i % 3, "shard", 3 * i))
            .toList();
    gateways =
        IntStream.range(0, gatewayCount)
            .mapToObj(
                i -> new Member("g" + (100 + i), List.of(Role.GATEWAY), "d", "gateway", 3 * i))
            .toList();
    for (Member node : shardNodes) {
      Routes routes = routesOf(node);
      routes.transport.serve(GroupCall.METHOD, (message, _) -> answer(GroupCall.read(message)));
      routes.transport.serve(GroupTotals.METHOD, (message, _) -> totals(node, message));
      Hub.serve(routes);
      servers.add(
          StepServer.start(
              routes.stream(),
              new FakeReplicas((group, after, _) -> steps(group, after), applied)));
    }
    gateways.forEach(gateway -> sizes.add(start(gateway)));
  }

  void growTo(long newest) {
    snapshot = newest;
    applied.fire();
  }

  StandingSizes start(Member gateway) {
    var names = FixedNames.of(IntStream.rangeClosed(0, GROUPS).mapToObj(i -> "s" + i).toList());
    Routes routes = routesOf(gateway);
    servers.add(routes.serveSelf());
    return new StandingSizes(routes, names, _ -> {}, NoSavedSizes.NONE, new SimpleMeterRegistry());
  }

  Routes routesOf(Member node) {
    return new Routes(
        new Sharding(GROUPS, GROUPS), this, Hedgers.over(network.join(node.rpc())), node.name());
  }

  /// The sizes that a gateway has once it is at the newest snapshot.
  List<Integer> newestAt(int gateway, Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    sizes.get(gateway).await(snapshot, head(deadline), deadline);
    return sizes
        .get(gateway)
        .read((table, _) -> IntStream.rangeClosed(0, GROUPS).mapToObj(table::sizeOf).toList());
  }

  List<Integer> trueSizes() {
    return IntStream.rangeClosed(0, GROUPS)
        .mapToObj(segment -> (int) snapshot * (segment == 0 ? GROUPS * GAIN : 1))
        .toList();
  }

  private static Tally sums(int group, int snapshots) {
    Tally.Builder tally = new Tally.Builder();
    tally.add(0, GAIN * snapshots);
    tally.add(group + 1, snapshots);
    return tally.build();
  }

  private List<Step> steps(int group, long after) {
    if (after >= snapshot) {
      return List.of();
    }
    if (snapshot - after > Follower.MAX_LAG_SNAPSHOTS) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "the steps are gone");
    }
    stepsMade.incrementAndGet();
    return List.of(new Step(after + 1, sums(group, 1)));
  }

  private byte[] totals(Member node, byte[] message) {
    if (withoutTotals.contains(node)) {
      throw new Refusal(Reason.UNAVAILABLE, "it is down, or runs the older release");
    }
    long pairs = Versioned.read(message, GroupTotals.Request.class).snapshot() * (GAIN + 1);
    long surplus = node.equals(shardNodes.getFirst()) ? surplusOfOneReplica : 0;
    return Versioned.write(new GroupTotals(pairs + surplus, 0));
  }

  private byte[] answer(GroupCall call) {
    int group = call.group();
    byte[] bytes = call.request();
    Request request = Request.read(bytes);
    if (request.questions().isEmpty()) {
      rollCalls.add(request.snapshot());
    }
    List<Tally> tallies = new ArrayList<>();
    for (Question question : request.questions()) {
      if (question instanceof Question.Growth growth) {
        if (sumsHaveExpired) {
          throw new Refusal(Reason.SNAPSHOT_EXPIRED, "the snapshot is gone");
        }
        counts.incrementAndGet();
        tallies.add(sums(group, (int) (request.snapshot() - growth.since())));
      } else {
        tallies.add(call.background() ? sums(group, 1) : Tally.EMPTY);
      }
    }
    long digest = Request.digestOf(bytes);
    return new Reply("test/" + group, request.snapshot(), digest, 0, List.of(), tallies).toBytes();
  }

  @Override
  public Head head(Deadline deadline) {
    return new Head(snapshot, 0, List.of(new ActiveSpec(1, 0, SketchSpec.DEFAULT)));
  }

  @Override
  public List<Member> replicas(int group) {
    return shardNodes.subList(3 * group, 3 * group + 3);
  }

  @Override
  public List<Member> shardNodes() {
    return shardNodes;
  }

  @Override
  public List<Member> gateways() {
    return gateways;
  }

  @Override
  public void close() {
    sizes.forEach(StandingSizes::close);
    servers.forEach(StepServer::close);
  }
}
