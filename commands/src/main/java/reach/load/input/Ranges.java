package reach.load.input;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/// An input's bytes with random access. A file stays open, so one that is renamed over it is not
/// mixed in. For one thread.
public interface Ranges extends Closeable {
  /// Fills `into` with the bytes from `offset` on, or throws [EOFException].
  void read(long offset, ByteBuffer into) throws IOException;

  default byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    read(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /// The bytes from `from` up to `to`, with no buffer. It need not be closed.
  default InputStream stream(long from, long to) {
    return new InputStream() {
      private long position = from;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        if (position >= to) {
          return -1;
        }
        int count = (int) Math.min(length, to - position);
        Ranges.this.read(position, ByteBuffer.wrap(into, offset, count));
        position += count;
        return count;
      }
    };
  }

  @Override
  default void close() throws IOException {}

  static Ranges of(ByteBuffer bytes) {
    return (offset, into) -> {
      if (offset + into.remaining() > bytes.limit()) {
        throw new EOFException();
      }
      into.put(bytes.slice((int) offset, into.remaining()));
    };
  }

  static Ranges of(Path path) throws IOException {
    SeekableByteChannel file = Files.newByteChannel(path);
    return new Ranges() {
      @Override
      public void read(long offset, ByteBuffer into) throws IOException {
        file.position(offset);
        while (into.hasRemaining()) {
          if (file.read(into) < 0) {
            throw new EOFException();
          }
        }
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }
}
