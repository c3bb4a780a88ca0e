package reach.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/// The file operations that replication needs. A power loss may undo any write until [#sync] of its
/// file, and any creation, rename or deletion until [#sync] of its folder.
public interface Disk {
  /// Creates a folder and its missing parents. It syncs the two above it even if it exists, as
  /// whoever made it may have died, or may not have got that far.
  void createFolder(Path folder) throws IOException;

  /// The names in a folder, sorted; none if it is absent.
  List<String> list(Path folder) throws IOException;

  long size(Path file) throws IOException;

  /// Exactly `length` bytes, or an [java.io.EOFException].
  byte[] read(Path file, long offset, int length) throws IOException;

  /// Adds to the end of a file, creating it if absent.
  void append(Path file, byte[] bytes) throws IOException;

  void sync(Path fileOrFolder) throws IOException;

  /// Makes an empty file, syncs it and deletes it.
  default void probe(Path file) throws IOException {
    append(file, new byte[0]);
    sync(file);
    delete(file);
  }

  /// Atomically renames a file, replacing any other, or a folder.
  void rename(Path from, Path to) throws IOException;

  /// Deletes a file, or a folder with all in it, if present.
  void delete(Path path) throws IOException;

  /// The bytes that may still be written under a folder, less a reserve for compaction and for the
  /// catalog. It is negative once the reserve is in use.
  long spareBytes(Path folder) throws IOException;

  /// The same with the part of the reserve that a store's flushes may take.
  default long flushableBytes(Path folder) throws IOException {
    return spareBytes(folder);
  }
}
