package reach.store.engine.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.store.engine.state.Folder;
import reach.store.file.Disk;
import reach.wire.Checksum;

/// A second copy of the index, which no other replica could give. It also holds the room of the
/// next index, against other programs too.
///
/// It is deleted before the index is replaced, and written afterwards. So it needs no sync: if it
/// passes its checksum, it has the last commit that was reported.
public record SpareIndex(Folder folder) {
  public void delete() throws IOException {
    for (Path file : folder.spareIndexFiles()) {
      if (!Files.notExists(file)) {
        folder.disk().delete(file);
      }
    }
  }

  /// Refuses one that is damaged. A crash may have left none, or an empty one.
  public void verify() throws IOException {
    Path file = folder.spareIndexFile();
    if (Files.exists(file) && Files.size(file) > 0) {
      var _ =
          Checksum.unseal(
              Files.readAllBytes(file),
              "the spare index of %s, which its node writes again at a start,"
                  .formatted(folder.identity()));
    }
  }

  /// Says whether there is a copy now. A commit stands without one.
  boolean write(byte[] index) {
    try (Disk.Output out = folder.disk().open(folder.spareIndexFile(), 0)) {
      out.write(index, index.length);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
