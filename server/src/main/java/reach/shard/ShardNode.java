package reach.shard;

import static reach.base.Checks.require;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.NodeConfig;
import reach.io.NodeHeap;
import reach.log.LogReader;
import reach.manifest.GroupSets;
import reach.manifest.client.BootNumber;
import reach.manifest.client.ManifestClient;
import reach.question.GroupCall;
import reach.question.GroupTotals;
import reach.question.Tally;
import reach.runtime.DiskProbe;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.SystemDisk;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.shard.legacy.Conversions;
import reach.sketch.Households;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.details.DetailReader;
import reach.stream.StepServer;
import reach.stream.StreamRoutes;

/// The shard role. It answers each [GroupCall] from that group's store, and serves the stream.
public final class ShardNode implements AutoCloseable {
  private static final int MAX_QUERY_THREADS = 8;

  /// And at most one a core, or merges would take most of it from applying and queries.
  private static final int MAX_COMPACTORS = 3;

  private static final Duration FLOOR_PERIOD = Duration.ofMinutes(1);

  private static final String COMPARING = "comparing its replicas with the other copies";

  private final Host host;
  private final ManifestClient manifest;
  private final Replicas replicas;
  private final DiskHealth diskHealth;
  private final DiskProbe probe;
  private final ReplicaManager manager;
  private final ReplicaSource source;
  private final AbandonedLoads abandonedLoads;
  private final CopyChecker copies;
  private final DoubtReporter doubtReporter;
  private final QueryLanes lanes;
  private final QueryLoad queries;
  private final StepServer stream;
  private final Timer catchUp;
  private final Timer queueing;
  private final Timer answering;
  private final List<Loop> compactors;
  private final List<Loop> loops = new ArrayList<>();

  private ShardNode(Host host, ManifestClient manifest, BootNumber boot, StoreOpener opener) {
    this.host = host;
    this.manifest = manifest;
    replicas = new Replicas(host, group -> manifest.layout().sets().describe(group));
    diskHealth = new DiskHealth(host.scheduler());
    probe = DiskProbe.start(host, "shards");
    int cores = NodeHeap.usableCoresOf(host.scheduler().cores());
    lanes = new QueryLanes(host.scheduler(), Math.min(cores, MAX_QUERY_THREADS));
    source = new ReplicaSource(host, replicas, lanes::takeEveryCore);
    queries = new QueryLoad(host.scheduler(), lanes::takeEveryCore);
    var routes =
        new StreamRoutes(
            GroupSets.founding(host.config().sharding()), manifest, host.hedger(), host.name());
    stream = StepServer.start(routes, new StreamedReplicas(replicas, manifest.newest()));
    catchUp = host.meters().timer("reach.shard.snapshot.wait");
    queueing = host.meters().timer("reach.shard.query", "stage", "queue");
    answering = host.meters().timer("reach.shard.query", "stage", "answer");
    compactors =
        IntStream.range(0, Math.min(cores, MAX_COMPACTORS))
            .mapToObj(i -> new Loop(host.scheduler(), "compact-" + i))
            .toList();
    var log = new LogReader(host, manifest);
    Runnable compactionDue = () -> compactors.forEach(Loop::wake);
    var context =
        new ShardContext(
            host, manifest, log, diskHealth, lanes, queries, compactionDue, replicas::exhaustHeap);
    manager = new ReplicaManager(context, boot, replicas, opener);
    var doubts =
        new DoubtedSegments(host.disk(), new ReplicaFolders(host.disk(), host.config().data()));
    copies = new CopyChecker(context, replicas, doubts);
    doubtReporter = new DoubtReporter(host, manifest, doubts);
    abandonedLoads = new AbandonedLoads(context, replicas);
  }

  public static ShardNode start(
      Host host, ManifestClient manifest, BootNumber boot, StoreOpener opener) {
    var node = new ShardNode(host, manifest, boot, opener);
    node.compactors.forEach(loop -> node.run(loop, node::compact));
    node.run(new Loop(host.scheduler(), "replica-manager"), node.manager::step);
    node.run(
        new Loop(host.scheduler(), "scrub"), new Scrubber(host.scheduler(), node::scrubs)::turn);
    node.run(new Loop(host.scheduler(), "leases"), node::freeRoom);
    node.run(new Loop(host.scheduler(), "floors"), node::askFloors);
    node.run(new Loop(host.scheduler(), "compare-copies"), node.copies::step);
    node.run(new Loop(host.scheduler(), "report-doubts"), node.doubtReporter::step);
    node.copies.serve();
    host.transport().serve(GroupTotals.METHOD, node::totals);
    node.source.serve();
    ExportServer.serve(host, node.replicas, node.queries);
    node.manager.serve();
    host.transport().serve(GroupCall.METHOD, node::dispatch, QueryLanes.skippingLate(node::query));
    Gauge.builder("reach.shard.applied", node, ShardNode::applied)
        .description(
            "The snapshot that this node's slowest replica has reached, or 0 if it has none")
        .register(host.meters());
    Gauge.builder("reach.shard.lag", node, ShardNode::lag)
        .description("Snapshots by which this node's slowest replica is behind")
        .register(host.meters());
    Gauge.builder(
            "reach.shard.households.share", () -> HeldHouseholds.of(host, node.replicas).share())
        .description("How much of this node's room for households is taken")
        .register(host.meters());
    return node;
  }

  /// Checks one replica's folder without changing it.
  @FunctionalInterface
  public interface Verifier {
    void verify(Path folder, String identity) throws IOException;
  }

  /// Checks every replica in a node's data folder.
  public static void verify(NodeConfig config, Verifier verifier) throws IOException {
    for (var replica : new ReplicaFolders(new SystemDisk(), config.data()).current().entrySet()) {
      String identity = ReplicaFolders.identity(config.clusterId(), replica.getKey());
      verifier.verify(replica.getValue(), identity);
    }
  }

  /// The newest snapshot that any replica in a data folder holds, while the role is not running.
  public static long newestSnapshot(NodeConfig config, StoreOpener opener) throws IOException {
    var newest = new AtomicLong();
    verify(
        config,
        (replica, identity) -> {
          try {
            newest.accumulateAndGet(opener.newestSlot(replica, identity).snapshot(), Math::max);
          } catch (IOException | UncheckedIOException | Refusal _) {
            // The role will name it and rebuild it. If it opens after all, the role first checks
            // that the log has its newest slot.
          }
        });
    return newest.get();
  }

  private void run(Loop loop, Loop.Step step) {
    loops.add(loop);
    loop.start(step);
  }

  /// Queues a query once its replica has the snapshot, so that no thread waits for that.
  private CompletableFuture<?> dispatch(byte[] message, Deadline deadline, Runnable query) {
    GroupCall call = GroupCall.read(message);
    int group = call.group();
    require(group >= 0, "no such group");
    Replica replica = replicas.requireSound(group);
    boolean background = call.background();
    long start = host.scheduler().clock().nanos();
    return replica
        .whenApplied(replica.store().snapshotOf(call.request()), deadline)
        .thenRun(
            () -> {
              long applied = recordSince(start, catchUp);
              if (background) {
                lanes.runInBackground(query, deadline);
              } else {
                lanes.run(() -> runTimed(query, applied), deadline);
              }
            });
  }

  private void runTimed(Runnable query, long queuedAt) {
    long begun = recordSince(queuedAt, queueing);
    query.run();
    recordSince(begun, answering);
  }

  /// Returns the time now.
  private long recordSince(long startNanos, Timer timer) {
    long now = host.scheduler().clock().nanos();
    timer.record(now - startNanos, TimeUnit.NANOSECONDS);
    return now;
  }

  private byte[] query(byte[] message, Deadline deadline) throws IOException {
    GroupCall call = GroupCall.read(message);
    // The replica may have been replaced while the query was queued.
    Replica replica = replicas.requireSound(call.group());
    replica.requireApplied(replica.store().snapshotOf(call.request()));
    return replica.store().use(store -> store.answer(call.request(), deadline));
  }

  private byte[] totals(byte[] message, Deadline deadline) throws IOException {
    var asked = Versioned.read(message, GroupTotals.Request.class);
    GuardedStore guarded = replicas.requireSound(asked.group()).at(asked.snapshot(), deadline);
    return guarded.use(
        store -> {
          try (SnapshotReader reader = store.read(asked.snapshot())) {
            return Versioned.write(new GroupTotals(reader.pairs(), reader.population()));
          }
        });
  }

  /// For one long job to call between its steps, so that queries come first.
  public Runnable givingWay() {
    return queries.givingWay();
  }

  /// Files that can read a snapshot, and the segments' sizes and the erased households at it.
  public record Pinned(
      Store.Checkpoint checkpoint, Tally sizes, Households erased, RoaringBitmap described) {}

  /// Flushes a replica past a snapshot, and links its files until the checkpoint is closed.
  public Pinned pin(int group, long snapshot, Deadline deadline) throws IOException {
    return replicas
        .requireSound(group)
        .at(snapshot, deadline)
        .use(
            store -> {
              store.flush();
              Store.Checkpoint checkpoint = store.checkpoint();
              // If the store can still read the snapshot now, so can the files just linked.
              try (SnapshotReader reader = store.read(snapshot);
                  DetailReader details = store.details(snapshot)) {
                return new Pinned(
                    checkpoint, reader.sums(0), store.erased(snapshot), details.described());
              } catch (IOException | RuntimeException e) {
                checkpoint.close();
                throw e;
              }
            });
  }

  /// A group's households that were erased at or before a snapshot, in the order of their erasure.
  public Households erased(int group, long snapshot, Deadline deadline) throws IOException {
    return replicas.require(group).at(snapshot, deadline).use(store -> store.erased(snapshot));
  }

  private Duration compact() {
    boolean merged = false;
    for (Replica replica : replicas.working()) {
      merged |= replica.compact();
    }
    return merged ? Duration.ZERO : Replica.MERGE_CHECK_PERIOD;
  }

  private List<ScrubSchedule> scrubs() {
    return replicas.working().stream().map(Replica::scrubs).toList();
  }

  /// Apart from the scrub, which can rest for long, while a lease or a load keeps files on the
  /// disk.
  private Duration freeRoom() throws IOException {
    source.expireLeases();
    abandonedLoads.dropIfDiskFails();
    return Timing.CHECK_PERIOD;
  }

  private long applied() {
    return replicas.working().stream()
        .mapToLong(replica -> replica.claim().applied())
        .min()
        .orElse(0);
  }

  /// So that one group's spools keep no other from forgetting households.
  private Duration askFloors() {
    replicas.working().forEach(Replica::askFloor);
    return FLOOR_PERIOD;
  }

  private long lag() {
    long newest = manifest.progress().snapshot();
    return replicas.working().stream()
        .mapToLong(replica -> Math.max(0, newest - replica.claim().applied()))
        .max()
        .orElse(0);
  }

  public ShardReport report() {
    // Read first, because a replica is opened before either of these changes.
    boolean starting = manager.starting();
    Conversions.State converting = manager.converting();
    var claims = new TreeMap<Integer, ShardReport.Claim>();
    converting.claims().forEach(claim -> claims.put(claim.group(), claim));
    replicas.working().stream().map(Replica::claim).forEach(c -> claims.put(c.group(), c));
    return new ShardReport(
        List.copyOf(claims.values()),
        manager.onDisk(),
        manager.withoutRoom(),
        diskHealth.isFailing() || probe.isFailing(),
        manager.spareBytes(),
        converting.description().orElse(copies.isInDoubt() ? COMPARING : null),
        starting,
        HeldHouseholds.of(host, replicas),
        manager.strays(),
        manager.unusable(),
        manager.flushableBytes());
  }

  /// No shard file on this node holds a pair that was erased at or before this snapshot.
  public long cleanThrough() {
    return manager.cleanThrough();
  }

  /// Allows this node to delete its folders of these groups, which have enough copies elsewhere.
  public void allowDeleting(List<Integer> groups) {
    manager.allowDeleting(groups);
  }

  /// Has the replicas that lack this snapshot copy a peer, since the log cannot give it; 0 for
  /// none.
  public void noteLostBlocks(long through) {
    manager.noteLostBlocks(through);
  }

  /// Never blocks.
  public boolean diskIsFailing() {
    return probe.isFailing();
  }

  @Override
  public void close() {
    stream.close();
    probe.close();
    loops.forEach(Loop::stop);
    List<Replica> retired = replicas.close();
    loops.forEach(Loop::close);
    manager.close();
    retired.forEach(
        replica -> host.scheduler().await(replica.store().closed(), Timing.BRIEF_TIMEOUT));
  }
}
