package reach.manifest.machine;

import java.util.Map;
import java.util.TreeMap;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The erasures whose pairs may still be on some disk. It knows their snapshots and times, and
/// never their households.
final class ErasureTable {
  /// Erasures this close in time are purged as one, which bounds the table while a node is away.
  private static final long GRAIN_MILLIS = 5_000;

  /// By a catalog time, the newest erasure that was committed at or before it.
  private final TreeMap<Long, Long> pending = new TreeMap<>();

  private long purgedThrough;

  void add(long snapshot, long nowMillis) {
    pending.put(Math.ceilDiv(nowMillis, GRAIN_MILLIS) * GRAIN_MILLIS, snapshot);
  }

  boolean any() {
    return purgedThrough > 0 || !pending.isEmpty();
  }

  /// The snapshot of the newest erasure, or 0.
  long newest() {
    return pending.isEmpty() ? purgedThrough : pending.lastEntry().getValue();
  }

  /// Every erasure at or before this snapshot is purged.
  long purgedThrough() {
    return purgedThrough;
  }

  /// The newest pending erasure that these two findings cover, or 0.
  ///
  /// @param cleanThrough no store holds pairs that were erased at or before this snapshot
  /// @param oldestBlockMillis no log node holds a block that was born before this time
  long newestCovered(long cleanThrough, long oldestBlockMillis) {
    long covered = 0;
    for (long snapshot : pending.headMap(oldestBlockMillis).values()) {
      if (snapshot > cleanThrough) {
        break;
      }
      covered = snapshot;
    }
    return covered;
  }

  void markPurged(long through) {
    purgedThrough = Math.max(purgedThrough, through);
    while (!pending.isEmpty() && pending.firstEntry().getValue() <= through) {
      pending.pollFirstEntry();
    }
  }

  void write(WireWriter out) {
    out.writeLong(purgedThrough);
    out.writeVarint(pending.size());
    for (Map.Entry<Long, Long> erasure : pending.entrySet()) {
      out.writeLong(erasure.getKey());
      out.writeLong(erasure.getValue());
    }
  }

  static ErasureTable read(WireReader in) {
    var table = new ErasureTable();
    table.purgedThrough = in.readLong();
    for (int left = in.readCount(2 * Long.BYTES); left > 0; left--) {
      table.pending.put(in.readLong(), in.readLong());
    }
    return table;
  }
}
