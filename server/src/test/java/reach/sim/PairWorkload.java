package reach.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.Detail;
import reach.change.DetailBatch;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.IdempotencyKey;
import reach.manifest.Layout;
import reach.manifest.LoadContents;
import reach.manifest.ManifestReader.Head;
import reach.manifest.Progress;
import reach.question.GroupCall;
import reach.question.Step;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.stream.Follower;
import reach.stream.LocalReplicas;
import reach.stream.StepServer;
import reach.stream.StreamRoutes;
import reach.wire.WireReader;

/// Producers of real changes: dated pairs, erasures, names, deletions, sweeps and overlapping
/// loads. Planners ask whichever set their gateway would, and follow its stream. Each answer and
/// step must be what one model makes of the committed blocks.
final class PairWorkload implements Invariant {
  static final int SEGMENTS = 6;

  private static final int HOUSEHOLDS = 120;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int DAY = 20_000;

  private record Truth(long checksum, long pairs) {}

  private final Cluster cluster;
  private final World world;
  private final Sharding written;
  private final Map<BlockId, byte[]> blocks = new HashMap<>();
  private final PairModel model = new PairModel();
  private final TreeMap<Long, Truth> truths = new TreeMap<>(Map.of(0L, new Truth(0, 0)));
  private final Map<SimNode, Sizes> followers = new LinkedHashMap<>();
  private int keys;

  boolean busy = true;
  int answers;
  int refusals;
  long slowestNanos;
  long newestErasure;
  long purgedThrough;

  /// Call it before any time has passed.
  PairWorkload(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    written = cluster.raft.truth.layout().sets().serving().sharding();
    cluster.pairs = this;
    cluster.watch(this);
    cluster.network.forgery = this::noteBlock;
    for (SimNode node : cluster.nodes) {
      node.kill();
      node.start();
    }
  }

  void start() {
    repeat(600, this::change);
    repeat(6_000, this::replace);
    repeat(6_000, this::replace);
    repeat(400, this::plan);
  }

  private void repeat(int restMillis, Runnable job) {
    cluster.spawn(
        () -> {
          while (true) {
            cluster.pass(world.upToMillis(restMillis));
            if (busy) {
              job.run();
            }
          }
        });
  }

  void startOn(SimNode gateway) {
    followers.put(gateway, new Sizes(gateway));
  }

  private void change() {
    int segment = world.random.nextInt(SEGMENTS);
    int day = DAY + (int) (world.nanos() / 10_000_000_000L);
    switch (world.random.nextInt(16)) {
      case 0 ->
          newestErasure =
              save(
                  BlockParts.of(ErasureSlices.of(List.of(household()), written)),
                  new ChangeRequest.Erase());
      case 1, 2 -> {
        var names = new DetailBatch();
        world
            .random
            .ints(3, 0, 50)
            .forEach(each -> names.set(Detail.NAME, each, ("" + keys).getBytes(UTF_8)));
        save(BlockParts.of(names.slices(written.groups())), new ChangeRequest.Describe(50));
      }
      case 3 -> save(sharing(new Change.Delete(new int[] {segment})), null);
      case 4, 5 -> save(sharing(new Change.Expire(day, 3, RoaringBitmap.bitmapOf(segment))), null);
      default -> {
        var batch = new PairBatch();
        world.random.ints(12, 0, SEGMENTS).forEach(each -> batch.add(household(), each));
        batch.remove(household(), segment);
        save(
            BlockParts.of(batch.slices(written, Change.Pairs.LIVE, day - world.random.nextInt(3))),
            null);
      }
    }
  }

  private void replace() {
    long load = open();
    for (int left = 1 + world.random.nextInt(4); left > 0; left--) {
      stage(load);
      cluster.pass(world.upToMillis(4_000));
    }
    close(load, world.chance(0.8) ? Fate.COMMITTED : Fate.ABANDONED);
  }

  long open() {
    return save(sharing(), new ChangeRequest.OpenLoad());
  }

  void stage(long load) {
    int segment = world.random.nextInt(SEGMENTS);
    var batch = new PairBatch();
    Stream.generate(this::household).limit(15).forEach(each -> batch.add(each, segment));
    save(
        new BlockParts(
            SliceFormat.write(new Change.Declare(load, new int[] {segment})),
            batch.slices(written, load)),
        new ChangeRequest.Stage(load, LoadContents.of(batch.size(), batch.segments())));
  }

  void close(long load, Fate fate) {
    var all = RoaringBitmap.bitmapOfRange(0, SEGMENTS);
    save(
        sharing(
            fate == Fate.COMMITTED
                ? new Change.Commit(load, DAY + 2, all)
                : new Change.Abandon(load)),
        new CloseLoad(load, fate));
  }

  private BlockParts sharing(Change... changes) {
    return BlockParts.sharing(written.groups(), changes);
  }

  private Household household() {
    return Household.of("household " + world.random.nextInt(HOUSEHOLDS));
  }

  long save(BlockParts parts, ChangeRequest.Effect effect) {
    var request = new ChangeRequest(new IdempotencyKey(keys++, 0, 0), effect);
    for (long start = world.nanos(); ; cluster.pass(world.upToMillis(500))) {
      try {
        Saved saved =
            cluster.onGateway(
                gateway -> gateway.writer.append(parts, request, gateway.process.after(TIMEOUT)));
        slowestNanos = Math.max(slowestNanos, world.nanos() - start);
        return saved.snapshot();
      } catch (Refusal refusal) {
        check(refusal.reason().retryable(), "a change was refused for good", refusal);
        refusals++;
      }
    }
  }

  private void plan() {
    long start = world.nanos();
    try {
      cluster.onGateway(
          gateway -> {
            Head head = gateway.manifest.head(gateway.process.after(TIMEOUT));
            long oldest = Math.max(head.horizon(), head.snapshot() - 200);
            long pinned = world.random.nextLong(oldest, head.snapshot() + 1);
            return ask(gateway, world.chance(0.5) ? head.snapshot() : pinned);
          });
      answers++;
      slowestNanos = Math.max(slowestNanos, world.nanos() - start);
    } catch (Refusal refusal) {
      world.note("a plan is refused: " + refusal.detail());
      refusals++;
    }
  }

  /// Checks a snapshot's answer, and returns its number of pairs.
  long ask(SimNode gateway, long snapshot) {
    return ask(gateway, snapshot, group -> gateway.manifest.replicas(group));
  }

  private long ask(SimNode gateway, long snapshot, IntFunction<List<Member>> replicas) {
    Deadline deadline = gateway.process.after(TIMEOUT);
    long checksum = 0;
    long pairs = 0;
    for (int group : gateway.manifest.layout().sets().at(snapshot).groups().toArray()) {
      var call =
          gateway
              .host
              .hedger()
              .callReplica(
                  () -> replicas.apply(group).stream().map(Member::rpc).toList(),
                  GroupCall.METHOD,
                  FakeStore.query(group, snapshot),
                  1,
                  deadline);
      var reply = new WireReader(gateway.process.get(call, deadline, "an answer"));
      checksum += reply.readLong();
      pairs += reply.readInt();
    }
    expect(truthAt(snapshot).equals(new Truth(checksum, pairs)), "a wrong answer", snapshot);
    return pairs;
  }

  /// Demands health, and the newest snapshot from every serving replica and at every gateway.
  void demandProgress() {
    cluster.awaitHealthy();
    change();
    long snapshot = cluster.progress().snapshot();
    cluster.await(
        "the stream",
        () -> followers.values().stream().allMatch(each -> each.snapshot >= snapshot));
    for (int rank = 0; rank < Layout.COPIES; rank++) {
      int chosen = rank;
      cluster.await(
          "every replica's answer",
          () ->
              cluster.onGateway(
                      gateway ->
                          ask(
                              gateway,
                              gateway.manifest.head(gateway.process.after(TIMEOUT)).snapshot(),
                              group ->
                                  gateway.manifest.replicas(group).stream()
                                      .skip(chosen)
                                      .limit(1)
                                      .toList()))
                  >= 0);
    }
  }

  private Truth truthAt(long snapshot) {
    return truths.floorEntry(snapshot).getValue();
  }

  private void expect(boolean holds, String otherwise, long snapshot) {
    cluster.tell(_ -> check(holds, otherwise, snapshot));
  }

  private byte[] noteBlock(String method, byte[] request) {
    if (method.equals("log.put")) {
      var header = ByteBuffer.wrap(request).order(ByteOrder.LITTLE_ENDIAN);
      blocks.put(new BlockId(header.getLong(8), header.getLong(16)), request);
    }
    return null;
  }

  @Override
  public void applied(Command command, Progress before, Progress after) {
    if (command instanceof Command.Commit commit && after.snapshot() > before.snapshot()) {
      model.apply(wholeSlice(blocks.get(commit.block().id())));
      truths.put(after.snapshot(), new Truth(model.checksum(), model.days().size()));
    }
    if (command instanceof Command.MarkPurged(long epoch, long through)
        && epoch == before.epoch()) {
      purgedThrough = Math.max(purgedThrough, through);
      checkPurged();
    }
  }

  /// A block's shared part, and then all its slices.
  private byte[] wholeSlice(byte[] block) {
    var header = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
    int count = header.getInt(24);
    var parts = new ArrayList<byte[]>();
    boolean isInPieces = header.getInt(4) == 3;
    int slices = isInPieces ? count - 1 : written.groups();
    for (int part = 0, start = (isInPieces ? 48 : 32) + 8 * count; part < count; part++) {
      int end = header.getInt(28 + 8 * part);
      parts.add(part < slices ? part : 0, Arrays.copyOfRange(block, start, end));
      start = end;
    }
    return SliceFormat.join(parts);
  }

  /// Nothing merges an unfinished or a retired replica, so neither may be left.
  private void checkPurged() {
    Layout layout = cluster.raft.truth.layout();
    for (SimNode node : cluster.named(layout.active().stream().map(Member::name).toList())) {
      for (Path file : node.volume.files(SimNode.SHARDS).keySet()) {
        String folder = file.getParent().getFileName().toString();
        boolean stale =
            folder.equals("building")
                || (folder.matches("\\d+-\\d+")
                    && layout.sets().isRetired(Integer.parseInt(folder.split("-", -1)[0])));
        check(!stale || node.harmUnannounced, "purged with an unused replica", node, file);
      }
    }
  }

  /// A gateway's count of all pairs.
  private final class Sizes implements Follower.State {
    private final SimNode gateway;
    private final Follower follower;
    private long snapshot = -1;
    private long pairs;

    Sizes(SimNode gateway) {
      this.gateway = gateway;
      var routes =
          new StreamRoutes(
              GroupSets.founding(written), gateway.manifest, gateway.host.hedger(), "" + gateway);
      if (!gateway.member.has(Role.SHARD)) {
        StepServer.start(routes, LocalReplicas.NONE);
      }
      follower = new Follower(routes, gateway.manifest, this);
      follower.start();
    }

    @Override
    public void advance(List<Step> steps, Head head) {
      for (Step step : steps) {
        pairs += step.sums().total();
        expect(
            step.snapshot() == ++snapshot && pairs == truthAt(snapshot).pairs(),
            "a wrong step",
            snapshot);
      }
    }

    @Override
    public long leap() {
      Head head = gateway.manifest.head(gateway.process.after(TIMEOUT));
      pairs = ask(gateway, head.snapshot());
      snapshot = head.snapshot();
      follower.want(head);
      return snapshot;
    }
  }
}
