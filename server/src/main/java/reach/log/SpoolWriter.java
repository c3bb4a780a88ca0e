package reach.log;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Command;
import reach.manifest.Progress;
import reach.manifest.Slot;
import reach.manifest.client.ManifestClient;
import reach.rpc.StallClock;
import reach.runtime.Host;
import reach.runtime.Timing;

/// Carries out a [SpoolOrder]. Each spool is synced on a quorum of log nodes before the commit that
/// drops its blocks, so a crash leaves only garbage, which the audits delete.
final class SpoolWriter {
  /// No further spool is begun after this, so that the next order can go to another node.
  private static final Duration TURN = Duration.ofSeconds(5);

  private record Band(Bands bands, int number) {}

  /// A spool, and the last snapshot in it.
  private record Gathered(BlockParts spool, long through) {}

  private final Host host;
  private final ManifestClient manifest;
  private final BandReader reader;
  private final BlockPlacer placer;
  private final BlockPlacer reservePlacer;
  private final Bands founding;

  SpoolWriter(Host host, ManifestClient manifest, BandReader reader) {
    this.host = host;
    this.manifest = manifest;
    this.reader = reader;
    placer = new BlockPlacer(host, manifest, LogNode.PUT);
    reservePlacer = new BlockPlacer(host, manifest, LogNode.PUT_IN_RESERVE);
    founding = Bands.of(host.config());
  }

  void write(SpoolOrder order, Deadline deadline) {
    Deadline turn = host.scheduler().after(TURN);
    Progress begun = manifest.submit(new Command.BeginSpool(), deadline).progress();
    long after = begun.truncated();
    while (after < order.through() && !turn.passed()) {
      Gathered next = gather(after, order, deadline);
      var id = new BlockId(begun.timeMillis(), host.scheduler().randomLong());
      Block block = store(id, next.spool, order, deadline);
      manifest.submit(
          new Command.CommitSpool(
              order.epoch(), order.viewVersion(), after, next.through, order.groups(), block),
          deadline);
      after = next.through;
    }
  }

  /// A full log gets room only through a spool, so one that is smaller than its blocks may then use
  /// the disks' reserves. It does not while enough other nodes have room.
  private Block store(BlockId id, BlockParts spool, SpoolOrder order, Deadline deadline) {
    try {
      return placer.store(id, spool, deadline);
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.OVERLOADED || hasAWholeSet(order)) {
        throw refusal;
      }
      return reservePlacer.store(id, spool, deadline);
    }
  }

  private boolean hasAWholeSet(SpoolOrder order) {
    return manifest.layout().sets().all().stream()
        .anyMatch(set -> order.groups().stream().filter(set::has).count() == set.size());
  }

  /// As much as one reply to a replica should carry, or one block if that has more.
  private Gathered gather(long after, SpoolOrder order, Deadline deadline) {
    BlockPage page = pageAfter(after, order, deadline);
    Slot first = page.slots().getFirst();
    var taken = new ArrayList<BlockParts>();
    long bytes = 0;
    for (Slot next = first; page.slots().getFirst().equals(next); ) {
      for (BlockParts block : read(page, order.groups(), deadline)) {
        bytes += SpoolFormat.mostBytes(block);
        if (bytes > SliceServer.REPLY_BYTES && !taken.isEmpty()) {
          return join(first, taken, order);
        }
        taken.add(block);
        next = next.next();
      }
      long through = next.snapshot() - 1;
      if (through >= order.through()) {
        break;
      }
      page = through < page.last() ? page.from(through) : pageAfter(through, order, deadline);
    }
    return join(first, taken, order);
  }

  private Gathered join(Slot first, List<BlockParts> blocks, SpoolOrder order) {
    return new Gathered(
        SpoolFormat.write(first, blocks, order.groups(), founding.groups()),
        first.snapshot() + blocks.size() - 1);
  }

  /// Some of the ordered blocks that directly follow a snapshot.
  private BlockPage pageAfter(long after, SpoolOrder order, Deadline deadline) {
    BlockPage page = manifest.page(after, StallClock.within(deadline, Timing.BRIEF_TIMEOUT));
    int ordered = page.countThrough(order.through());
    if (page.after() != after || ordered == 0) {
      throw new Refusal(Reason.UNAVAILABLE, "the log has no block after snapshot " + after);
    }
    return page.from(after, ordered);
  }

  /// The parts of a page's first blocks, with only these groups' slices.
  private List<BlockParts> read(BlockPage page, List<Integer> groups, Deadline deadline) {
    List<Band> bands = groups.stream().map(this::bandOf).toList();
    List<Band> needed = bands.stream().distinct().toList();
    double share = needed.stream().mapToDouble(band -> 1.0 / band.bands.count()).sum();
    long limit = Math.round(SliceServer.REPLY_BYTES / share);
    List<Block> blocks = page.unbroken(Math.min(SliceServer.MAX_SPAN_BYTES, limit));
    var byBand = new HashMap<Band, List<CompletableFuture<BlockParts>>>();
    needed.forEach(band -> byBand.put(band, reader.gather(blocks, band.bands, band.number)));
    var read = new ArrayList<BlockParts>();
    for (int i = 0; i < blocks.size(); i++) {
      byte[] shared = {};
      var slices = new ArrayList<byte[]>();
      for (int at = 0; at < groups.size(); at++) {
        Band band = bands.get(at);
        var coming = requireNonNull(byBand.get(band)).get(i);
        BlockParts parts = host.scheduler().get(coming, deadline, "a block's holders");
        shared = parts.shared();
        slices.add(parts.slices()[band.bands.placeOf(groups.get(at))]);
      }
      read.add(new BlockParts(shared, slices.toArray(byte[][]::new)));
    }
    return read;
  }

  private Band bandOf(int group) {
    Bands bands = founding.forSetOf(group, manifest.layout());
    return new Band(bands, bands.bandOf(group));
  }
}
