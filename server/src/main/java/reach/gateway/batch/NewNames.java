package reach.gateway.batch;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.names.NameList;
import reach.wire.Checksum;

/// A queue of the names that a batch would add, which must wait until the whole batch is known to
/// be good. They can take 256 MB, so all but the first few lists wait in a temporary file.
final class NewNames implements AutoCloseable {
  private static final int HEAP_BYTES = 16 << 20;

  private final Path dir;
  private final Queue<byte[]> held = new ArrayDeque<>();
  private final Queue<Integer> spilledLengths = new ArrayDeque<>();
  private @Nullable FileChannel file;
  private long heapBytes;
  private long readOffset;

  NewNames(Path dir) {
    this.dir = dir;
  }

  long heapBytes() {
    return heapBytes;
  }

  /// Every list must be added before the first is removed.
  void add(NameList names) {
    byte[] packed = names.packed();
    if (heapBytes < HEAP_BYTES) {
      held.add(packed);
      heapBytes += packed.length;
      return;
    }
    try {
      byte[] sealed = Checksum.seal(packed);
      for (var bytes = ByteBuffer.wrap(sealed); bytes.hasRemaining(); ) {
        file().write(bytes);
      }
      spilledLengths.add(sealed.length);
    } catch (IOException e) {
      throw diskFailed(e);
    }
  }

  NameList remove() {
    if (!held.isEmpty()) {
      return NameList.unpack(held.remove());
    }
    try {
      int length = spilledLengths.remove();
      byte[] sealed = Channels.newInputStream(file().position(readOffset)).readNBytes(length);
      readOffset += length;
      return NameList.unpack(Checksum.unseal(sealed, "the batch's file on this gateway's disk"));
    } catch (IOException e) {
      throw diskFailed(e);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(Files.createDirectories(dir), "batch", null);
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private static Refusal diskFailed(IOException e) {
    return new Refusal(
        Reason.UNAVAILABLE, "this gateway's disk cannot hold the batch: " + e.getMessage());
  }
}
