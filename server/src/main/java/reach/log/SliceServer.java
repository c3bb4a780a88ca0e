package reach.log;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Command;
import reach.manifest.Spool;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Workers;

/// Gives a replica its next slices, wherever their blocks are kept, or from a spool once those are
/// truncated.
///
/// The replicas of a set that is being built are many and far behind. They have a few threads and a
/// cache of their own, so that no replica that serves waits for them.
final class SliceServer {
  /// What one reply should carry of a band, if blocks divide evenly between groups.
  static final int BAND_BYTES = 8 << 20;

  /// The replies that are being made may have this many bytes. Each is in the heap three times.
  private static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /// A heap under 512 MiB makes smaller replies.
  static final long REPLY_BYTES = Math.min(BAND_BYTES, ROOM_BYTES / 4);

  /// The most that the blocks of one reply may total, which bounds a reply when they divide
  /// unevenly.
  static final long MAX_SPAN_BYTES = 8 * REPLY_BYTES;

  /// A reply up to this size needs no room, so a replica that keeps up waits for none that is
  /// behind. The threads bound those.
  private static final int SMALL_BYTES = 256 << 10;

  /// They also bound the heap that such replies take.
  private static final int NEW_SET_THREADS = 2;

  private final Host host;
  private final ManifestClient manifest;
  private final BandReader reader;
  private final TailCache tail;
  private final Bands founding;
  private final Workers servers;
  private final ReplyRoom room;
  private final BandReader newSetReader;
  private final Workers newSetServers;

  SliceServer(Host host, ManifestClient manifest, TailCache tail, BandReader reader) {
    this.host = host;
    this.manifest = manifest;
    this.reader = reader;
    this.tail = tail;
    founding = Bands.of(host.config());
    servers = new Workers(host.scheduler(), "log-follow", 16, 4_096);
    room = new ReplyRoom(host.scheduler(), ROOM_BYTES);
    newSetReader = reader.forNewSet();
    newSetServers = new Workers(host.scheduler(), "log-follow-new", NEW_SET_THREADS, 4_096);
  }

  /// Answers a long poll with a [SliceReply] for each group that fits. It takes a thread only once
  /// there is something to send, and room for that.
  byte[] follow(LogReader.Request request, Deadline deadline) {
    List<Integer> groups = request.groups();
    Bands bands = bandsOf(request);
    int first = groups.getFirst() - bands.placeOf(groups.getFirst());
    int band = bands.bandOf(first);
    int end = first + bands.end(band) - bands.first(band);
    require(
        groups.stream().allMatch(group -> group >= first && group < end), "a poll is for one band");
    if (!tail.hold(request.after(), request.wanted(), deadline)) {
      return SliceReply.toBytes(Collections.nCopies(groups.size(), SliceReply.NONE));
    }
    return manifest.layout().sets().isBeingBuilt(groups.getFirst())
        ? newSetServers.call(() -> begin(request, newSetReader, deadline).read.get(), deadline)
        : servers.call(() -> inTurn(begin(request, reader, deadline), deadline), deadline).get();
  }

  private Bands bandsOf(LogReader.Request request) {
    require(!request.groups().isEmpty(), "a poll is for one band");
    return founding.forSetOf(request.groups().getFirst(), manifest.layout());
  }

  /// A reply that has yet to be made, and about how many bytes that takes.
  private record Begun(long bytes, Supplier<byte[]> read) {}

  private Begun begin(LogReader.Request request, BandReader reader, Deadline deadline) {
    if (request.after() < manifest.progress().truncated()) {
      Spool spool = findSpool(request, deadline);
      return new Begun(spool.block().bytes(), () -> read(request, spool, reader, deadline));
    }
    BlockPage page = tail.after(request.after());
    Bands bands = bandsOf(request);
    long limit = Math.min(REPLY_BYTES, request.limit()) * bands.count();
    List<Block> blocks = page.unbroken(Math.min(MAX_SPAN_BYTES, limit));
    return new Begun(bandBytes(blocks, bands), () -> read(request, page, blocks, reader, deadline));
  }

  /// Makes a small reply at once, and leaves the wait for a large one to the caller's thread.
  private Supplier<byte[]> inTurn(Begun begun, Deadline deadline) {
    if (begun.bytes <= SMALL_BYTES) {
      byte[] reply = begun.read.get();
      return () -> reply;
    }
    return () -> room.make(begun.bytes, deadline, () -> servers.call(begun.read::get, deadline));
  }

  private Spool findSpool(LogReader.Request request, Deadline deadline) {
    Spool spool = null;
    if (request.after() >= manifest.progress().keptAfter()) {
      var find = new Command.FindSpool(request.groups().getFirst(), request.after());
      spool = manifest.submit(find, deadline.atMost(Timing.BRIEF_TIMEOUT)).spool();
    }
    if (spool == null) {
      throw new Refusal(
          Reason.UNAVAILABLE, "the log has no block after snapshot " + request.after());
    }
    return spool;
  }

  /// For the first group alone, since the spool may lack the others.
  private byte[] read(
      LogReader.Request request, Spool spool, BandReader reader, Deadline deadline) {
    int group = request.groups().getFirst();
    int part = SpoolFormat.partOf(group, founding.groups());
    var parts = reader.gather(List.of(spool.block()), founding, founding.bandOf(part)).getFirst();
    LogReader.Stretch rest =
        SpoolFormat.read(
            host.scheduler().get(parts, deadline, "a spool's holders"),
            founding.placeOf(part),
            group,
            request.after());
    return SliceReply.toBytes(
        List.of(SliceReply.of(rest.first(), rest.slices(), request.skip(), request.limit())));
  }

  private byte[] read(
      LogReader.Request request,
      BlockPage page,
      List<Block> blocks,
      BandReader reader,
      Deadline deadline) {
    Bands bands = bandsOf(request);
    int band = bands.bandOf(request.groups().getFirst());
    var slices = new ArrayList<BlockParts>();
    try {
      for (var slice : reader.gather(blocks, bands, band)) {
        slices.add(host.scheduler().get(slice, deadline, "a block's holders"));
      }
    } catch (Refusal refusal) {
      long failedAfter = slices.isEmpty() ? request.after() : page.snapshotAt(slices.size() - 1);
      reader.inBackground(() -> tail.recheck(failedAfter));
      if (slices.isEmpty()) {
        throw refusal;
      }
    }
    var replies = new ArrayList<SliceReply>();
    // Each group's slices repeat the shared parts, so together they can far exceed the band.
    long left = SMALL_BYTES + bandBytes(blocks, bands);
    for (int group : request.groups()) {
      List<byte[]> own =
          slices.stream().map(parts -> parts.forStore(bands.placeOf(group))).toList();
      var reply = SliceReply.of(page.slots().getFirst(), own, request.skip(), request.limit());
      left -= reply.mostBytes();
      if (left < 0 && !replies.isEmpty()) {
        break;
      }
      replies.add(reply);
    }
    return SliceReply.toBytes(replies);
  }

  private static long bandBytes(List<Block> blocks, Bands bands) {
    return blocks.stream().mapToLong(Block::bytes).sum() / bands.count();
  }
}
