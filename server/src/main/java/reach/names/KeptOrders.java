package reach.names;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static reach.names.NameText.CHUNK;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.runtime.Disk;

/// The chunks' orders, kept so that the next start need not sort them. Each chunk has a file that
/// is named by its number, little-endian:
///
///     131,072 bytes   for each rank, the name's place in the chunk
///           8 bytes   their komihash 5.0, seeded with the chunk's [NameText#digest]
///
/// So a file that is damaged, unfinished or of other names is never used, and none needs a sync.
final class KeptOrders implements OrderCache {
  private static final Logger LOG = LoggerFactory.getLogger(KeptOrders.class);
  private static final int ORDER_BYTES = CHUNK * Character.BYTES;

  private final Disk disk;
  private final Path folder;

  KeptOrders(Disk disk, Path folder) {
    this.disk = disk;
    this.folder = folder;
  }

  @Override
  public Optional<char[]> find(int chunk, long digest) {
    byte[] bytes;
    try (var in = Files.newInputStream(fileOf(chunk))) {
      bytes = in.readNBytes(ORDER_BYTES + Long.BYTES);
    } catch (IOException _) {
      return Optional.empty();
    }
    ByteBuffer file = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    if (bytes.length < ORDER_BYTES + Long.BYTES
        || file.getLong(ORDER_BYTES) != seal(bytes, digest)) {
      return Optional.empty();
    }
    char[] order = new char[CHUNK];
    file.asCharBuffer().get(order);
    return Optional.of(order);
  }

  @Override
  public void keep(int chunk, long digest, char[] order) {
    ByteBuffer file = ByteBuffer.allocate(ORDER_BYTES + Long.BYTES).order(LITTLE_ENDIAN);
    file.asCharBuffer().put(order);
    file.putLong(ORDER_BYTES, seal(file.array(), digest));
    try {
      if (hasRoom()) {
        Files.createDirectories(folder);
        Files.write(fileOf(chunk), file.array());
      }
    } catch (IOException failure) {
      LOG.debug("the next start will sort chunk {} of the names again", chunk, failure);
    }
  }

  /// Deletes them all if the disk is down to its reserve, which the names themselves may need.
  void giveWay() {
    try {
      if (!hasRoom()) {
        disk.delete(folder);
      }
    } catch (IOException | UncheckedIOException failure) {
      LOG.debug("the names' orders stay until the next try", failure);
    }
  }

  private boolean hasRoom() throws IOException {
    return disk.spareBytes(folder.resolveSibling(".")) > 0;
  }

  /// How many of the first chunks have a file, sound or not.
  int chunks() {
    int chunks = 0;
    while (Files.exists(fileOf(chunks))) {
      chunks++;
    }
    return chunks;
  }

  private static long seal(byte[] file, long digest) {
    return Hashing.komihash5_0(digest).hashBytesToLong(file, 0, ORDER_BYTES);
  }

  private Path fileOf(int chunk) {
    return folder.resolve(Integer.toString(chunk));
  }
}
