package reach.log;

import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import reach.manifest.BlockId;
import reach.store.engine.state.SharedHeap;

/// The bands that a log node has lately fetched or is fetching. The oldest are dropped first.
final class BandCache {
  private static final int SLICE_OVERHEAD_BYTES = 64;

  record Key(BlockId block, Bands bands, int band) {}

  private final LinkedHashMap<Key, CompletableFuture<BlockParts>> bands = new LinkedHashMap<>();
  private final LinkedHashMap<Key, Long> sizes = new LinkedHashMap<>();
  private final int divisor;
  private long bytes;

  /// @param divisor it takes one part in this many of a whole cache's heap
  BandCache(int divisor) {
    this.divisor = divisor;
  }

  /// A band's slices, now or later.
  ///
  /// @param onMiss arranges for a [#fill] or a [#fail] of this key, without blocking
  synchronized CompletableFuture<BlockParts> get(Key key, Runnable onMiss) {
    return bands.computeIfAbsent(
        key,
        _ -> {
          onMiss.run();
          return new CompletableFuture<>();
        });
  }

  synchronized void fill(Key key, BlockParts parts) {
    var claim = bands.get(key);
    if (claim != null && claim.complete(parts)) {
      long size = parts.bytes() + (long) SLICE_OVERHEAD_BYTES * parts.slices().length;
      sizes.put(key, size);
      bytes += size;
    }
    long maxBytes = Math.min(128 << 20, SharedHeap.restBytes() / 10) / divisor;
    while (bytes > maxBytes) {
      var oldest = sizes.pollFirstEntry();
      bands.remove(oldest.getKey());
      bytes -= oldest.getValue();
    }
  }

  synchronized void fail(Key key, Throwable failure) {
    var claim = bands.get(key);
    if (claim != null && claim.completeExceptionally(failure)) {
      bands.remove(key);
    }
  }
}
