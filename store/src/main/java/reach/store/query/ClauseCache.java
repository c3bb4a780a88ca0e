package reach.store.query;

import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/// The households of the clauses and targets that were read last, so that a plan's later rounds
/// need not read them again. It drops the least recently used, since each is wanted often and then
/// never again. Thread-safe.
final class ClauseCache {
  /// Shared by all of a node's stores.
  static final ClauseCache NODE = new ClauseCache(Runtime.getRuntime().maxMemory() / 64);

  /// More than an entry's own objects take, since a collector's pause grows with their number.
  private static final int ENTRY_BYTES = 8 << 10;

  /// @param segments one clause's, ascending; or else several clauses', each followed by -1
  @SuppressWarnings("ArrayRecordComponent") // Compared by content, and never changed.
  record Key(SnapshotKey snapshot, int[] segments) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && snapshot.equals(key.snapshot)
          && Arrays.equals(segments, key.segments);
    }

    @Override
    public int hashCode() {
      return snapshot.hashCode() * 31 + Arrays.hashCode(segments);
    }
  }

  private final long maxBytes;
  private final LinkedHashMap<Key, HouseholdSet> sets = new LinkedHashMap<>(64, 0.75f, true);
  private long bytes;

  ClauseCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /// The clause's households in some buckets. The set must not be changed.
  synchronized @Nullable HouseholdSet get(Key key) {
    return sets.get(key);
  }

  synchronized void put(Key key, HouseholdSet set) {
    HouseholdSet replaced = sets.put(key, set);
    bytes += bytesOf(key, set) - (replaced == null ? 0 : bytesOf(key, replaced));
    while (bytes > maxBytes) {
      var oldest = sets.pollFirstEntry();
      bytes -= bytesOf(oldest.getKey(), oldest.getValue());
    }
  }

  private static long bytesOf(Key key, HouseholdSet set) {
    return ENTRY_BYTES + (long) Integer.BYTES * key.segments.length + set.bytes();
  }
}
