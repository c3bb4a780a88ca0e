package reach.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/// Storage for named objects of a few megabytes. A name's parts are separated by `/`. Safe to share
/// between threads and machines.
interface Place extends AutoCloseable {
  /// Whether an object is durably there with this content. It reads the object to tell.
  boolean holds(String name, byte[] content) throws IOException;

  /// Durably makes or replaces an object, whole or not at all.
  void put(String name, byte[] content) throws IOException;

  /// The same without retries, so that no copy of the request is on its way if it succeeds.
  default void putOnce(String name, byte[] content) throws IOException {
    put(name, content);
  }

  /// Makes an object and reads it back, but only in a place that has another. So nothing lands in
  /// the folder under an absent mount.
  default void putBeside(String witness, String name, byte[] content) throws IOException {
    if (get(witness, 0).isEmpty()) {
      throw new NoSuchFileException(witness);
    }
    put(name, content);
    if (!holds(name, content)) {
      throw new IOException("it does not read back as it was written");
    }
  }

  /// An object's content, or at least its first `limit` bytes. Empty if there is no such object.
  Optional<byte[]> get(String name, int limit) throws IOException;

  /// The last parts of the names directly under a folder, in no order.
  List<String> list(String folder) throws IOException;

  /// Durably deletes an object, if there is one.
  void delete(String name) throws IOException;

  @Override
  void close();
}
