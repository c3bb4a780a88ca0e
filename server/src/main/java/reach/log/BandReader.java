package reach.log;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.runtime.Host;

/// Reads and caches a whole band of some blocks at a time: from this node's disk if it can, and
/// otherwise from the holders, many blocks a call.
final class BandReader {
  private static final int FETCHERS = 16;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

  private final Host host;
  private final BlockCutter files;
  private final BlockFetcher fetcher;

  private final BandCache cache;
  private final Executor fetchThreads;

  BandReader(Host host, BlockCutter files, BlockFetcher fetcher) {
    this(host, files, fetcher, "log-fetch", 1);
  }

  /// @param divisor of the usual threads and cache
  private BandReader(Host host, BlockCutter files, BlockFetcher fetcher, String name, int divisor) {
    this.host = host;
    this.files = files;
    this.fetcher = fetcher;
    cache = new BandCache(divisor);
    fetchThreads = host.scheduler().pool(name, FETCHERS / divisor);
  }

  /// A smaller one, which takes neither this one's threads nor its cache.
  BandReader forNewSet() {
    return new BandReader(host, files, fetcher, "log-fetch-new", 4);
  }

  /// Runs something that waits for another node.
  void inBackground(Runnable task) {
    fetchThreads.execute(task);
  }

  /// For each block, its shared part and the slices of the band's groups.
  List<CompletableFuture<BlockParts>> gather(List<Block> blocks, Bands bands, int band) {
    var slices = new ArrayList<CompletableFuture<BlockParts>>();
    var noPairs = BlockParts.of(new byte[bands.end(band) - bands.first(band)][0]);
    var missed = new ArrayList<Block>();
    for (Block block : blocks) {
      slices.add(
          block.addsPairs()
              ? cache.get(new BandCache.Key(block.id(), bands, band), () -> missed.add(block))
              : CompletableFuture.completedFuture(noPairs));
    }
    var toFetch = new LinkedHashMap<List<String>, List<Block>>();
    for (Block block : missed) {
      if (!readHere(block, bands, band)) {
        var sameHolders = block.holders().stream().sorted().toList();
        toFetch.computeIfAbsent(sameHolders, _ -> new ArrayList<>()).add(block);
      }
    }
    Deadline deadline = host.scheduler().afterStall(FETCH_TIMEOUT);
    toFetch
        .values()
        .forEach(some -> fetchThreads.execute(() -> fetch(some, bands, band, deadline)));
    return slices;
  }

  /// Fills the cache from this node's disk, and says whether it could.
  private boolean readHere(Block block, Bands bands, int band) {
    if (!block.holders().contains(host.name())) {
      return false;
    }
    try {
      BlockParts parts = files.parts(block, bands.groups(), bands.first(band), bands.end(band));
      cache.fill(new BandCache.Key(block.id(), bands, band), parts);
      return true;
    } catch (Refusal lostOrDamaged) {
      return false;
    }
  }

  private void fetch(List<Block> blocks, Bands bands, int band, Deadline deadline) {
    try {
      var read =
          fetcher.read(
              new SliceRead(blocks, bands.groups(), bands.first(band), bands.end(band)), deadline);
      for (int i = 0; i < blocks.size(); i++) {
        cache.fill(new BandCache.Key(blocks.get(i).id(), bands, band), read.get(i));
      }
    } catch (RuntimeException failure) {
      if (blocks.size() > 1 && !deadline.passed()) {
        // No holder has them all, but each may still be on one.
        fetch(blocks.subList(0, 1), bands, band, deadline);
      }
      blocks.forEach(block -> cache.fail(new BandCache.Key(block.id(), bands, band), failure));
    }
  }
}
