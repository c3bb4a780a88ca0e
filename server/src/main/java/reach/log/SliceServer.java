package reach.log;

import static reach.base.Checks.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Slot;
import reach.runtime.Host;
import reach.runtime.Workers;

/// Gives a replica its next slices, wherever their blocks are kept. A whole band is read and cached
/// at a time: from this node's disk if it can be, and otherwise from the holders, many blocks a
/// call.
final class SliceServer {
  /// What one reply should carry of a band, if blocks divide evenly between groups.
  static final int BAND_BYTES = 8 << 20;

  /// The replies that are being made may have this many bytes. Each is in the heap three times.
  private static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /// A heap under 512 MiB makes smaller replies.
  private static final long REPLY_BYTES = Math.min(BAND_BYTES, ROOM_BYTES / 4);

  /// The most that the blocks of one reply may total, which bounds a reply when they divide
  /// unevenly.
  private static final long MAX_SPAN_BYTES = 8 * REPLY_BYTES;

  /// A reply up to this size needs no room, so a replica that keeps up waits for none that is
  /// behind. The threads bound those.
  private static final int SMALL_BYTES = 256 << 10;

  private static final int FETCHERS = 16;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
  private static final byte[] NO_PAIRS = {};

  private final Host host;
  private final BlockFiles files;
  private final BlockFetcher fetcher;
  private final TailCache tail;
  private final Bands bands;
  private final BandCache cache = new BandCache();
  private final Workers servers;
  private final ReplyRoom room;
  private final Executor fetchThreads;

  SliceServer(Host host, TailCache tail, BlockFiles files, BlockFetcher fetcher) {
    this.host = host;
    this.files = files;
    this.fetcher = fetcher;
    this.tail = tail;
    bands = Bands.of(host.config());
    servers = new Workers(host.scheduler(), "log-follow", 16, 4_096);
    room = new ReplyRoom(host.scheduler(), ROOM_BYTES);
    fetchThreads = host.scheduler().pool("log-fetch", FETCHERS);
  }

  /// Answers a long poll with a [SliceReply] for each group that fits. It takes a thread only once
  /// there is something to send, and room for that.
  byte[] follow(LogReader.Request request, Deadline deadline) {
    List<Integer> groups = request.groups();
    require(
        groups.stream().allMatch(group -> group >= 0 && group < bands.groups()), "no such group");
    require(groups.stream().map(bands::bandOf).distinct().count() == 1, "a poll is for one band");
    return tail.hold(request.after(), request.wanted(), deadline)
        ? servers.call(() -> begin(request, deadline), deadline).get()
        : SliceReply.toBytes(Collections.nCopies(groups.size(), SliceReply.NONE));
  }

  /// Makes a small reply at once, and leaves the wait for a large one to the caller's thread.
  private Supplier<byte[]> begin(LogReader.Request request, Deadline deadline) {
    BlockPage page = tail.after(request.after());
    List<Block> blocks = span(page, request.limit());
    long bytes = bandBytes(blocks);
    if (bytes <= SMALL_BYTES) {
      byte[] reply = read(request, page, blocks, deadline);
      return () -> reply;
    }
    return () ->
        room.make(
            bytes,
            deadline,
            () -> servers.call(() -> read(request, page, blocks, deadline), deadline));
  }

  private byte[] read(
      LogReader.Request request, BlockPage page, List<Block> blocks, Deadline deadline) {
    var slices = new ArrayList<IntFunction<byte[]>>();
    try {
      for (var slice : gather(blocks, bands.bandOf(request.groups().getFirst()))) {
        slices.add(host.scheduler().get(slice, deadline, "a block's holders"));
      }
    } catch (Refusal refusal) {
      long failedAfter = slices.isEmpty() ? request.after() : page.snapshotAt(slices.size() - 1);
      fetchThreads.execute(() -> tail.recheck(failedAfter));
      if (slices.isEmpty()) {
        throw refusal;
      }
    }
    var replies = new ArrayList<SliceReply>();
    // Each group's slices repeat the shared parts, so together they can far exceed the band.
    long left = SMALL_BYTES + bandBytes(blocks);
    for (int group : request.groups()) {
      List<byte[]> own = slices.stream().map(band -> band.apply(group)).toList();
      var reply = SliceReply.of(page.slots().getFirst(), own, request.skip(), request.limit());
      left -= reply.mostBytes();
      if (left < 0 && !replies.isEmpty()) {
        break;
      }
      replies.add(reply);
    }
    return SliceReply.toBytes(replies);
  }

  private long bandBytes(List<Block> blocks) {
    return blocks.stream().mapToLong(Block::bytes).sum() / bands.count();
  }

  private List<Block> span(BlockPage page, long limit) {
    List<Block> blocks = page.blocks();
    List<Slot> slots = page.slots();
    long left = Math.min(MAX_SPAN_BYTES, Math.min(REPLY_BYTES, limit) * bands.count());
    int count = 0;
    while (count < blocks.size()
        && left > 0
        && (count == 0 || slots.get(count).equals(slots.get(count - 1).next()))) {
      left -= blocks.get(count++).bytes();
    }
    return blocks.subList(0, count);
  }

  /// For each block, the slices of the band's groups.
  private List<CompletableFuture<IntFunction<byte[]>>> gather(List<Block> blocks, int band) {
    var slices = new ArrayList<CompletableFuture<IntFunction<byte[]>>>();
    var missed = new ArrayList<Block>();
    for (Block block : blocks) {
      slices.add(
          block.addsPairs()
              ? cache
                  .get(new BandCache.Key(block.id(), band), () -> missed.add(block))
                  .thenApply(all -> group -> all.forStore(group - bands.first(band)))
              : CompletableFuture.completedFuture(_ -> NO_PAIRS));
    }
    var toFetch = new LinkedHashMap<List<String>, List<Block>>();
    for (Block block : missed) {
      if (!readHere(block, band)) {
        var sameHolders = block.holders().stream().sorted().toList();
        toFetch.computeIfAbsent(sameHolders, _ -> new ArrayList<>()).add(block);
      }
    }
    Deadline deadline = host.scheduler().afterStall(FETCH_TIMEOUT);
    toFetch.values().forEach(some -> fetchThreads.execute(() -> fetch(some, band, deadline)));
    return slices;
  }

  /// Fills the cache from this node's disk, and says whether it could.
  private boolean readHere(Block block, int band) {
    if (!block.holders().contains(host.name())) {
      return false;
    }
    try {
      BlockParts parts = files.parts(block, bands.first(band), bands.end(band));
      cache.fill(new BandCache.Key(block.id(), band), parts);
      return true;
    } catch (Refusal lostOrDamaged) {
      return false;
    }
  }

  private void fetch(List<Block> blocks, int band, Deadline deadline) {
    try {
      var read = fetcher.read(new SliceRead(blocks, bands.first(band), bands.end(band)), deadline);
      for (int i = 0; i < blocks.size(); i++) {
        cache.fill(new BandCache.Key(blocks.get(i).id(), band), read.get(i));
      }
    } catch (RuntimeException failure) {
      if (blocks.size() > 1 && !deadline.passed()) {
        // No holder has them all, but each may still be on one.
        fetch(blocks.subList(0, 1), band, deadline);
      }
      blocks.forEach(block -> cache.fail(new BandCache.Key(block.id(), band), failure));
    }
  }
}
