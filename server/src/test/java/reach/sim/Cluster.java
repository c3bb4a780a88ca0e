package reach.sim;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;
import reach.sketch.Sharding;

/// A simulated cluster, and the means for a script to drive it.
final class Cluster {
  static final int PIN_SECONDS = 20;
  static final int DEAD_SECONDS = 12;

  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /// By process.
  private final Map<Long, Long> newestBootRequests = new HashMap<>();

  static {
    // Every run has thousands of faults to complain of. A failure prints its own history.
    for (String name : List.of("runtime", "log", "shard", "stream", "control")) {
      System.setProperty("org.slf4j.simpleLogger.log.reach." + name, "error");
    }
  }

  /// The first `voters` nodes vote, the first `logs` keep blocks, the last `shards` keep replicas
  /// and the first `gateways` have clients. Nodes take turns in `domains` racks.
  record Shape(
      int nodes,
      int voters,
      int logs,
      int shards,
      int gateways,
      int groups,
      int domains,
      int allShards) {
    /// With ten shards a group.
    Shape(int nodes, int voters, int logs, int shards, int gateways, int groups, int domains) {
      this(nodes, voters, logs, shards, gateways, groups, domains, 10 * groups);
    }

    /// Any two nodes can be replaced.
    static final Shape SMALL = new Shape(7, 3, 5, 5, 2, 3, 7);

    /// Each role on nodes of its own: n0-n2 vote, keep blocks and take clients; n3-n5 are shards.
    static final Shape TIGHT = new Shape(6, 3, 3, 3, 1, 1, 3);

    Member member(int index) {
      var roles = new ArrayList<Role>();
      for (Role role : Role.values()) {
        boolean has =
            switch (role) {
              case CATALOG -> index < voters;
              case LOG -> index < logs || index >= nodes;
              case SHARD -> index >= nodes - shards;
              case GATEWAY -> index < gateways;
            };
        if (has) {
          roles.add(role);
        }
      }
      return new Member("n" + index, roles, "rack" + index % domains, "n" + index, 1);
    }
  }

  final World world;
  final PlantedBug bug;
  final SimNetwork network;
  final FakeRaft raft;
  final Clients clients;
  final List<SimNode> nodes = new ArrayList<>();

  /// Set if the cluster has real changes in place of numbered batches.
  PairWorkload pairs;

  private final Shape shape;
  private final List<Member> founders;
  private final List<Invariant> invariants;
  private final SimProcess script;

  private Cluster(World world, Shape shape, PlantedBug bug) {
    this.world = world;
    this.shape = shape;
    this.bug = bug;
    founders = IntStream.range(0, shape.nodes()).mapToObj(shape::member).toList();
    network = new SimNetwork(world);
    raft = new FakeRaft(world, this, new ManifestMachine(config(founders.getFirst())));
    network.forgery = (method, request) -> bug.forge(method, request, raft.truth);
    clients = new Clients(world, this);
    invariants = new ArrayList<>(Invariants.all(world, this));
    script = new SimProcess(world);
    founders.forEach(_ -> addNode());
  }

  /// Runs a script to its end, and returns a digest of all that happened.
  static long simulate(long seed, Shape shape, PlantedBug bug, Consumer<Cluster> script) {
    var world = new World(seed);
    // Handing the turn between two virtual threads is far cheaper than to a platform thread.
    CompletableFuture.runAsync(
            () -> new Cluster(world, shape, bug).run(script), Thread::startVirtualThread)
        .join();
    if (world.failure() != null) {
      throw new AssertionError(
          "seed %d: %s%n%s".formatted(seed, world.failure(), String.join("\n", world.notes())),
          world.failure());
    }
    return world.digest();
  }

  private void run(Consumer<Cluster> steps) {
    var done = new CompletableFuture<Void>();
    script.spawn(
        () -> {
          steps.accept(this);
          done.complete(null);
        });
    boolean going = true;
    while (going && !done.isDone()) {
      going = world.step();
    }
    nodes.forEach(node -> node.process.kill());
    script.kill();
  }

  private NodeConfig config(Member self) {
    var sharding = new Sharding(shape.allShards(), shape.groups());
    return new NodeConfig(
        "sim",
        self,
        founders,
        sharding,
        "",
        false,
        SimNode.DATA,
        Path.of("/"),
        PIN_SECONDS,
        DEAD_SECONDS);
  }

  /// Starts a new machine. After the founders, each has the log and shard roles.
  SimNode addNode() {
    var node = new SimNode(world, this, config(shape.member(nodes.size())));
    nodes.add(node);
    node.start();
    return node;
  }

  int groups() {
    return shape.groups();
  }

  /// The same as the first [#groups], unless the cluster has been regrouped.
  int[] servedGroups() {
    return raft.truth.layout().servedGroups().toArray();
  }

  SimNode node(String name) {
    return nodes.get(Integer.parseInt(name.substring(1)));
  }

  List<SimNode> named(List<String> names) {
    return names.stream().map(this::node).toList();
  }

  List<SimNode> voters() {
    return nodes.subList(0, shape.voters());
  }

  List<SimNode> holders(int group) {
    return named(raft.truth.state().layout().placement(group).holders());
  }

  Progress progress() {
    return raft.truth.progress();
  }

  boolean linked(SimNode one, SimNode other) {
    return !network.isCut(one.toString(), other.toString())
        && !network.isCut(other.toString(), one.toString());
  }

  void watch(Invariant invariant) {
    invariants.add(invariant);
  }

  /// Runs beside the script, until that ends.
  void spawn(Runnable steps) {
    script.spawn(steps);
  }

  void tell(Consumer<Invariant> event) {
    try {
      invariants.forEach(event);
    } catch (Invariant.Broken broken) {
      world.fail(broken);
    }
  }

  /// Judged apart from the product, which could otherwise keep a harmed node exempt from the
  /// checks.
  private boolean isNew(Command.BootRequest request) {
    long newest = newestBootRequests.getOrDefault(request.process(), -1L);
    newestBootRequests.merge(request.process(), request.count(), Math::max);
    return request.count() > newest;
  }

  void applied(Command command, Progress before, Progress after) {
    if (command instanceof Command.Boot(Member member, var request, _, _)
        && (isNew(request) || after.epoch() > before.epoch())) {
      SimNode node = node(member.name());
      node.harmUnannounced &= node.harmedSinceStart;
    }
    if (after.epoch() > before.epoch() || after.truncated() > before.truncated()) {
      world.note(
          command instanceof Command.Boot(Member m, _, _, _) ? "boot " + m.name() : "" + command);
    }
    tell(invariant -> invariant.applied(command, before, after));
  }

  void deleting(SimNode node, Path path) {
    tell(invariant -> invariant.deleting(node, path));
  }

  void pass(Duration duration) {
    script.pause(duration);
  }

  void passSeconds(int seconds) {
    pass(Duration.ofSeconds(seconds));
  }

  void later(Duration delay, Runnable action) {
    script.later(delay, action);
  }

  /// Runs a client's call on a gateway that is up, and rethrows its refusal.
  <T> T onGateway(Function<SimNode, T> call) {
    var up = nodes.subList(0, shape.gateways()).stream().filter(SimNode::isRunning).toList();
    if (up.isEmpty()) {
      throw new Refusal(Reason.UNAVAILABLE, "no gateway is up");
    }
    return on(world.anyOf(up), call);
  }

  <T> T on(SimNode gateway, Function<SimNode, T> call) {
    var result = new CompletableFuture<T>();
    gateway.process.spawn(
        () -> {
          try {
            result.complete(call.apply(gateway));
          } catch (Refusal refusal) {
            result.completeExceptionally(refusal);
          }
        });
    return script.get(result, script.after(Duration.ofSeconds(10)), "a gateway");
  }

  ClusterStatus status() {
    return onGateway(clients::status);
  }

  /// Fails unless the condition comes true in good time. A refusal counts as not yet.
  void await(String what, Duration interval, BooleanSupplier condition) {
    var deadline = script.after(PATIENCE);
    String cause = "";
    while (!deadline.passed()) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (Refusal refusal) {
        cause = refusal.detail();
      }
      pass(interval);
    }
    throw new AssertionError("no progress towards %s %s: %s".formatted(what, cause, status()));
  }

  void await(String what, BooleanSupplier condition) {
    await(what, Duration.ofMillis(250), condition);
  }

  void awaitHealthy() {
    await("health", () -> status().healthy());
  }

  void awaitTruncation() {
    long newest = progress().snapshot();
    await("truncation", () -> progress().truncated() > newest);
  }

  /// Demands health, a new batch, and every batch from every replica and at every solver.
  void demandProgress() {
    awaitHealthy();
    await("an acknowledgement", () -> onGateway(clients::ingest) > 0);
    long snapshot = progress().snapshot();
    await("truncation", () -> progress().truncated() >= snapshot);
    await(
        "every replica's answer",
        () -> {
          long newest = onGateway(clients::head).snapshot();
          IntStream.range(0, groups()).forEach(g -> holders(g).forEach(n -> query(n, g, newest)));
          return true;
        });
    await(
        "every solver's steps",
        () ->
            nodes.stream()
                .allMatch(n -> n.solver == null || !n.isAlive() || n.solver.snapshot >= snapshot));
  }

  BitSet query(SimNode replica, int group, long snapshot) {
    return onGateway(
        gateway -> clients.query(gateway, replica.member, group, snapshot, Duration.ofSeconds(5)));
  }
}
