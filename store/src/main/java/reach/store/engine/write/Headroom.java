package reach.store.engine.write;

import java.io.IOException;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;

/// The room that a store needs in order to give room back. No file goes before a new index is
/// written, and no change log before the tables are saved.
public final class Headroom {
  private static final long MOST_BYTES = 64L << 20;
  private static final int DISK_PARTS = 32;
  private static final long MOST_RESERVE_BYTES = 2L << 30;
  private static final int RESERVE_PARTS = 10;

  /// A store deletes no change log before it has saved its tables, beside the old ones.
  public static final int TABLE_BYTES_A_HOUSEHOLD = 16;

  private final Folder folder;

  Headroom(Folder folder) {
    this.folder = folder;
  }

  /// Fails unless the disk has this much free beyond the headroom.
  void require(long bytes) throws IOException {
    long free = folder.disk().freeBytes(folder.path());
    // A disk that does not tell its size does not tell what is free either.
    if (free - bytes < bytes() && folder.diskBytes() != Long.MAX_VALUE) {
      throw new IOException(
          "No space left on the disk of %s: %d bytes are free, and %d must be"
              .formatted(folder.path(), free, bytes + bytes()));
    }
  }

  /// Whether a store's disk is so full that it takes no more adds. The store then gives back all
  /// the room that it can, whatever that costs in writes, since a sweep in parts waits for it.
  public static boolean isNearlyFull(Folder folder, Index index) {
    long tablesBytes =
        Math.max(index.tablesBytes(), TABLE_BYTES_A_HOUSEHOLD * index.totals().population());
    return folder.diskBytes() != Long.MAX_VALUE
        && folder.disk().freeBytes(folder.path()) - tablesBytes < reserveOf(folder.diskBytes());
  }

  /// What adds leave free beyond the tables.
  public static long reserveOf(long diskBytes) {
    return Math.min(MOST_RESERVE_BYTES, diskBytes / RESERVE_PARTS);
  }

  private long bytes() {
    return bytesOf(folder.diskBytes());
  }

  public static long bytesOf(long diskBytes) {
    return Math.min(MOST_BYTES, diskBytes / DISK_PARTS);
  }
}
