package reach.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/// The bits that peers have sent for snapshots that a replica has yet to apply. When it is full,
/// those that would be needed last go first. Safe to share between threads.
final class BitsInbox {
  static final int MOST_BYTES = 1 << 20;

  /// The heap that a message takes besides its bits.
  private static final long OVERHEAD_BYTES = 256;

  private final NavigableMap<Long, List<ShareBits>> bySnapshot = new TreeMap<>();
  private long bytes;

  synchronized void add(ShareBits bits) {
    bySnapshot.computeIfAbsent(bits.slot().snapshot(), _ -> new ArrayList<>()).add(bits);
    bytes += bytesOf(bits);
    while (bytes > MOST_BYTES) {
      List<ShareBits> _ = remove(bySnapshot.lastKey());
    }
  }

  /// What has come for a snapshot since the last call. It drops whatever is for an earlier one.
  synchronized List<ShareBits> take(long snapshot) {
    while (!bySnapshot.isEmpty() && bySnapshot.firstKey() < snapshot) {
      List<ShareBits> _ = remove(bySnapshot.firstKey());
    }
    return remove(snapshot);
  }

  private List<ShareBits> remove(long snapshot) {
    List<ShareBits> removed = bySnapshot.remove(snapshot);
    if (removed == null) {
      return List.of();
    }
    bytes -= removed.stream().mapToLong(BitsInbox::bytesOf).sum();
    return removed;
  }

  private static long bytesOf(ShareBits bits) {
    return OVERHEAD_BYTES + bits.present().size() / Byte.SIZE;
  }
}
