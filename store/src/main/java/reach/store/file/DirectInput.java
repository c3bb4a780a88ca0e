package reach.store.file;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/// Reads a file straight from the disk, so that it pushes nothing out of the page cache. For one
/// thread.
final class DirectInput extends InputStream {
  /// Reads start at multiples of this, which the disk's blocks must divide.
  private static final int BUFFER_BYTES = 1 << 19;

  private final FileChannel channel;
  private final Arena arena = Arena.ofConfined();

  /// Given a buffer on the heap, JDK 25 leaks the aligned one that it reads through.
  private final ByteBuffer buffer = arena.allocate(BUFFER_BYTES, BUFFER_BYTES).asByteBuffer();

  private long position;

  private DirectInput(FileChannel channel, long position) {
    this.channel = channel;
    this.position = position;
  }

  /// Fails on a file system that cannot read directly.
  static InputStream open(Path file, long from) throws IOException {
    var channel = FileChannel.open(file, StandardOpenOption.READ, directOption());
    var input = new DirectInput(channel, from);
    try {
      input.fill();
      return input;
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  /// The option is in the module `jdk.unsupported`, which a runtime may leave out.
  private static OpenOption directOption() throws IOException {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return OpenOption.class.cast(options.getField("DIRECT").get(null));
    } catch (ReflectiveOperationException e) {
      throw new IOException("this runtime has no direct reads", e);
    }
  }

  private void fill() throws IOException {
    int skipped = (int) (position % BUFFER_BYTES);
    channel.read(buffer.clear(), position - skipped);
    buffer.flip().position(Math.min(skipped, buffer.limit()));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] bytes, int at, int length) throws IOException {
    if (!buffer.hasRemaining()) {
      fill();
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(bytes, at, count);
    position += count;
    return count == 0 && length > 0 ? -1 : count;
  }

  @Override
  public void close() throws IOException {
    try (arena) {
      channel.close();
    }
  }
}
