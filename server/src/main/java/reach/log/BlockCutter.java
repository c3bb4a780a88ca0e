package reach.log;

import java.util.Arrays;
import java.util.LinkedHashMap;
import reach.change.Resharding;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.sketch.Sharding;
import reach.store.engine.state.SharedHeap;

/// Reads this node's blocks for any set of groups. One that was not [sliced][BlockSlicing] for the
/// set is decoded and cut again, which is slow: it is from before the set or from below format
/// level 10, or has details.
final class BlockCutter {
  private static final int SLICE_OVERHEAD_BYTES = 32;

  private record Key(BlockId block, int groups) {}

  private final BlockFiles files;
  private final Sharding founding;

  /// The oldest comes first.
  private final LinkedHashMap<Key, BlockParts> recent = new LinkedHashMap<>();

  private long bytes;

  BlockCutter(BlockFiles files, Sharding founding) {
    this.files = files;
    this.founding = founding;
  }

  /// As [BlockFiles#parts], in a set of so many groups.
  BlockParts parts(Block block, int groups, int first, int end) {
    return files
        .parts(block, groups, first, end)
        .orElseGet(
            () -> {
              BlockParts all = cut(block, groups);
              return all.withSlices(Arrays.copyOfRange(all.slices(), first, end));
            });
  }

  /// One at a time, which bounds the heap that they take.
  private synchronized BlockParts cut(Block block, int groups) {
    var key = new Key(block.id(), groups);
    BlockParts cut = recent.get(key);
    if (cut == null) {
      BlockParts stored = files.parts(block);
      var sharding = new Sharding(founding.shards(), groups);
      cut = new BlockParts(stored.shared(), Resharding.of(stored.slices(), sharding));
      long maxBytes = Math.min(64 << 20, SharedHeap.restBytes() / 20);
      while (!recent.isEmpty() && bytes + sizeOf(cut) > maxBytes) {
        bytes -= sizeOf(recent.pollFirstEntry().getValue());
      }
      recent.put(key, cut);
      bytes += sizeOf(cut);
    }
    return cut;
  }

  private static long sizeOf(BlockParts parts) {
    return parts.bytes() + (long) SLICE_OVERHEAD_BYTES * parts.slices().length;
  }
}
