package reach.sim;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ExpiryRule;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.IdempotencyKey;
import reach.manifest.Layout;
import reach.manifest.LoadContents;
import reach.manifest.Progress;
import reach.manifest.Skip;

/// Producers that add a pair and then take it out again, by a removal, a replacement or an erasure.
/// Every request has a key, and is hedged, retried, and sent again long after its answer.
///
/// Each copy of a request carries a batch number of its own, so a store's answer shows which copies
/// took effect. A second copy of an add is what would bring a removed pair back.
final class Corrections implements Invariant {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int PRODUCERS = 2;
  private static final int LATEST_COPY_MILLIS = 30_000;

  private final class Request {
    private final ChangeRequest terms;
    private final BitSet copies = new BitSet();
    private long snapshot;

    /// From this snapshot on no copy may be new, as its load has ended.
    private long barredFrom = Long.MAX_VALUE;

    private Boolean presentAtTheEnd;
    private boolean ofRevert;
    private boolean abandoned;

    Request(ChangeRequest.Effect effect) {
      terms = new ChangeRequest(new IdempotencyKey(requests.size(), 0, 0), effect);
      requests.add(this);
    }
  }

  private final Cluster cluster;
  private final World world;
  private final List<Request> requests = new ArrayList<>();
  private final Map<Long, Long> committedAtMillis = new HashMap<>();

  /// By the time of their birth, the snapshot after which spools may begin.
  private final Map<Long, Long> spoolsBegun = new HashMap<>();

  /// From each snapshot on, how many numbers were left out. A fake store's files count the rest.
  private final TreeMap<Long, Long> skipped = new TreeMap<>(Map.of(0L, 0L));

  int turns;
  int replays;
  int lateBatches;
  long newestErasure;
  long purgedThrough;

  Corrections(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    cluster.watch(this);
    for (int producer = 0; producer < PRODUCERS; producer++) {
      cluster.spawn(this::produce);
    }
  }

  /// Adds a producer who reverts, moves the date and sweeps, and keeps one load open throughout.
  Corrections withRevertsAndExpiry() {
    cluster.spawn(
        () -> {
          long open = acknowledged(new ChangeRequest.OpenLoad());
          acknowledged(new ChangeRequest.SetRule(new ExpiryRule("web/", 1)));
          while (true) {
            acknowledged(batchOf(open));
            revert();
            sweep();
            turns++;
            cluster.pass(world.upToMillis(2_000));
          }
        });
    return this;
  }

  /// The cluster abandons a revert that faults have held up until its snapshots expired.
  private void revert() {
    long load = acknowledged(ChangeRequest.OpenLoad.OF_REVERT);
    var commit = new ChangeRequest.CloseLoad(load, ChangeRequest.Fate.COMMITTED);
    for (ChangeRequest.Effect step : List.of(batchOf(load), commit)) {
      var request = new Request(step);
      request.ofRevert = true;
      insist(request);
    }
  }

  private void sweep() {
    int today = cluster.raft.truth.expiry().today();
    cluster.raft.commit(new Command.SetDate(today, Math.max(today, 0) + 1));
    for (Expiry.Sweep due : cluster.raft.truth.expiry().sweeps()) {
      acknowledged(new ChangeRequest.Swept(due, Expiry.Sweep.END));
    }
  }

  private static ChangeRequest.Stage batchOf(long load) {
    return new ChangeRequest.Stage(load, LoadContents.of(1, RoaringBitmap.bitmapOf(1)));
  }

  private void produce() {
    while (true) {
      cluster.pass(world.upToMillis(2_000));
      if (cluster.clients.busy) {
        acknowledged(null);
        switch (world.random.nextInt(3)) {
          case 0 -> acknowledged(null);
          case 1 -> replace();
          default -> newestErasure = acknowledged(new ChangeRequest.Erase());
        }
      }
    }
  }

  private void replace() {
    long load = acknowledged(new ChangeRequest.OpenLoad());
    var stage = batchOf(load);
    acknowledged(stage);
    var racing = new Request(stage);
    sendLater(racing, world.upToMillis(100));
    racing.barredFrom =
        acknowledged(new ChangeRequest.CloseLoad(load, ChangeRequest.Fate.COMMITTED));
    sendLater(racing, world.upToMillis(LATEST_COPY_MILLIS));
  }

  private long acknowledged(ChangeRequest.Effect effect) {
    return insist(new Request(effect));
  }

  private long insist(Request request) {
    sendLater(request, world.upToMillis(20));
    for (send(request); request.snapshot == 0 && !request.abandoned; send(request)) {
      cluster.pass(world.upToMillis(500));
    }
    sendLater(request, world.upToMillis(LATEST_COPY_MILLIS));
    return request.snapshot;
  }

  private void sendLater(Request request, Duration delay) {
    cluster.spawn(
        () -> {
          cluster.pass(delay);
          send(request);
        });
  }

  private void send(Request request) {
    int copy = cluster.clients.nextBatch();
    request.copies.set(copy);
    byte[][] slices = new byte[cluster.groups()][];
    Arrays.fill(slices, FakeStore.slice(copy));
    // The shared part repeats the number, so that blocks of both versions meet every fault.
    var parts = new BlockParts(FakeStore.slice(copy), slices);
    try {
      Saved saved =
          cluster.onGateway(
              gateway ->
                  gateway.writer.append(parts, request.terms, gateway.process.after(TIMEOUT)));
      check(
          request.snapshot == 0 || request.snapshot == saved.snapshot(),
          "a key has two answers",
          saved);
      check(saved.snapshot() < request.barredFrom, "a batch joined a load that had ended", saved);
      request.snapshot = saved.snapshot();
      replays += saved.replayed() ? 1 : 0;
    } catch (Refusal refusal) {
      if (request.ofRevert && request.snapshot == 0 && refusal.detail().contains("abandoned")) {
        request.abandoned = true;
        return;
      }
      boolean late =
          refusal.reason() == Reason.CONFLICT
              && request.terms.effect() instanceof ChangeRequest.Stage
              && request.snapshot == 0;
      lateBatches += late ? 1 : 0;
      check(late || refusal.reason().retryable(), "a retry was refused for good", refusal);
    }
  }

  /// A fake store's file is taken to hold the erased pairs until its folder has the erasure. Harm
  /// that a node cannot know of yet is excused.
  @Override
  public void applied(Command command, Progress before, Progress after) {
    if (after.snapshot() > before.snapshot()) {
      committedAtMillis.put(after.snapshot(), after.timeMillis());
    }
    long step = after.snapshot() - before.snapshot();
    if (step >= Skip.SHORTEST) {
      int made = cluster.raft.truth.page(before.snapshot()).blocks().size();
      skipped.put(after.snapshot(), skipped.lastEntry().getValue() + step - made);
    }
    if (command instanceof Command.BeginSpool) {
      spoolsBegun.putIfAbsent(after.timeMillis(), after.truncated());
    }
    if (command instanceof Command.MarkPurged(long epoch, long through)
        && epoch == before.epoch()) {
      purgedThrough = Math.max(purgedThrough, through);
      Layout layout = cluster.raft.truth.state().layout();
      for (SimNode node : cluster.named(layout.members().stream().map(Member::name).toList())) {
        if (!layout.isDraining(node.member.name()) && !node.harmUnannounced) {
          checkPurged(node, through);
        }
      }
    }
  }

  private void checkPurged(SimNode node, long erasure) {
    for (Path file : node.volume.files(SimNode.LOG).keySet()) {
      if (file.getFileName().toString().equals("log.probe")) {
        continue;
      }
      BlockId block = BlockId.parse(file.getFileName().toString().substring(0, 32)).orElseThrow();
      check(
          block.bornMillis() > committedAtMillis.get(erasure),
          "purged with an old block",
          node,
          file);
      check(
          spoolsBegun.getOrDefault(block.bornMillis(), erasure) >= erasure,
          "purged with a spool of old blocks",
          node,
          file);
    }
    var newestByFolder = new HashMap<Path, Long>();
    for (Path file : node.volume.files(SimNode.SHARDS).keySet()) {
      String[] range = file.getFileName().toString().split("-", -1);
      if (range.length == 2 && range[1].matches("\\d+")) {
        newestByFolder.merge(file.getParent(), Long.valueOf(range[1]), Math::max);
      }
    }
    long place = erasure - skipped.floorEntry(erasure).getValue();
    newestByFolder.forEach(
        (folder, newest) -> check(newest >= place, "purged with an old replica", node, folder));
  }

  @Override
  public void answered(long snapshot, BitSet batches) {
    for (Request request : requests) {
      long effects = request.copies.stream().filter(batches::get).count();
      check(effects == 0 || !request.abandoned, "an abandoned revert went on", request.terms);
      check(effects <= 1, "a key took effect twice", snapshot, request.terms);
      check(
          request.snapshot == 0 || (effects == 1) == (snapshot >= request.snapshot),
          "a request is not in just the snapshots from its answer's on",
          snapshot,
          request.terms);
      if (snapshot >= request.barredFrom) {
        check(
            request.presentAtTheEnd == null || request.presentAtTheEnd == (effects == 1),
            "a batch joined a load that had ended",
            snapshot);
        request.presentAtTheEnd = effects == 1;
      }
    }
  }
}
