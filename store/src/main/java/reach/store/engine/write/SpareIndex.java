package reach.store.engine.write;

import java.io.IOException;
import java.nio.file.Files;
import reach.store.engine.state.Folder;
import reach.store.file.Disk;
import reach.wire.FormatLevel;

/// A second copy of the index, which no other replica could give. It also holds the room of the
/// next index, against other programs too.
///
/// It is deleted before the index is replaced, and written afterwards. So it needs no sync: if it
/// passes its checksum, it has the last commit that was reported.
public record SpareIndex(Folder folder) {
  /// Release 0.7.0 would leave a copy stale. So while a node can go back to that, there are only
  /// zeros, on a disk that is filling.
  static boolean isCopy() {
    return FormatLevel.current() >= FormatLevel.SECOND;
  }

  public void delete() throws IOException {
    if (!Files.notExists(folder.spareIndexFile())) {
      folder.disk().delete(folder.spareIndexFile());
    }
  }

  /// Says whether there is a copy now. A commit stands without one.
  boolean write(byte[] index) {
    boolean copy = isCopy();
    if (!copy && !new Headroom(folder).isFilling()) {
      return false;
    }
    try (Disk.Output out = folder.disk().open(folder.spareIndexFile(), 0)) {
      out.write(copy ? index : new byte[index.length], index.length);
      return copy;
    } catch (IOException _) {
      return false;
    }
  }
}
