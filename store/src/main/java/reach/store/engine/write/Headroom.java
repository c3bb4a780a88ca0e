package reach.store.engine.write;

import java.io.IOException;
import reach.store.engine.state.Folder;

/// The room that a store needs in order to give room back. No file goes before a new index is
/// written, and no change log before the tables are saved.
public final class Headroom {
  private static final long MOST_BYTES = 64L << 20;
  private static final int DISK_PARTS = 32;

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

  private long bytes() {
    return bytesOf(folder.diskBytes());
  }

  public static long bytesOf(long diskBytes) {
    return Math.min(MOST_BYTES, diskBytes / DISK_PARTS);
  }
}
