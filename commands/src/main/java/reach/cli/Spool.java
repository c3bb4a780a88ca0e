package reach.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Requests that wait in a temporary file, which is made for the first of them.
final class Spool implements Closeable {
  private final List<Integer> lengths = new ArrayList<>();
  private @Nullable FileChannel file;

  synchronized void add(byte[] request) {
    try {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("reach-requests", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      Channels.newOutputStream(file).write(request);
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("its temporary copy failed: " + e.getMessage(), e));
    }
    lengths.add(request.length);
  }

  synchronized void forEach(Consumer<byte[]> sender) throws IOException {
    if (file != null) {
      InputStream in = Channels.newInputStream(file.position(0));
      for (int length : lengths) {
        sender.accept(in.readNBytes(length));
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
