package reach.load.input;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/// Bytes to load.
public sealed interface Input {
  /// The size of a pipe that has not ended yet.
  long UNKNOWN_SIZE = -1;

  String name();

  /// In bytes, as stored. Only an input whose size is known can be opened twice.
  long size();

  InputStream open() throws IOException;

  /// The same bytes with random access.
  Ranges ranges() throws IOException;

  /// As [#open], for a reader that holds rows back.
  ///
  /// @param flush runs now and then while the reader may have to wait for more
  default InputStream open(Runnable flush) throws IOException {
    return open();
  }

  /// How much may be read, to tell the format and the header, without waiting for a slow writer.
  default int sampleBytes() {
    return Integer.MAX_VALUE;
  }

  /// Waits until it is known what kind of input this is.
  default Input settled() throws IOException {
    return this;
  }

  /// @param inFolder whether it was found in a folder, and not named
  record Stored(String name, Path path, long size, boolean inFolder, boolean hasListedSize)
      implements Input {
    /// A file whose size no manifest states.
    public Stored(String name, Path path, long size, boolean inFolder) {
      this(name, path, size, inFolder, false);
    }

    @Override
    public InputStream open() throws IOException {
      return Files.newInputStream(path);
    }

    @Override
    public Ranges ranges() throws IOException {
      return Ranges.of(path);
    }
  }

  record Held(String name, ByteBuffer bytes) implements Input {
    static Held of(String name, byte[] bytes) {
      return new Held(name, ByteBuffer.wrap(bytes));
    }

    @Override
    public long size() {
      return bytes.capacity();
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // wraps a whole array
    public InputStream open() {
      return new ByteArrayInputStream(bytes.array());
    }

    @Override
    public Ranges ranges() {
      return Ranges.of(bytes);
    }
  }

  /// A long pipe, copied to a file so that it can be read again.
  record Spooled(String name, Path copy, long size) implements Input {
    public static Spooled of(Input pipe) {
      try {
        Path copy = Files.createTempFile("reach-load", null);
        copy.toFile().deleteOnExit();
        try (InputStream in = pipe.open();
            OutputStream out = Files.newOutputStream(copy)) {
          return new Spooled(pipe.name(), copy, in.transferTo(out));
        }
      } catch (IOException e) {
        throw new BadInput("cannot copy it to a temporary file: " + e.getMessage());
      }
    }

    @Override
    public InputStream open() throws IOException {
      return Files.newInputStream(copy);
    }

    @Override
    public Ranges ranges() throws IOException {
      return Ranges.of(copy);
    }
  }

  /// A pipe that has not yet given enough to tell whether it is short, long or slow.
  record Awaited(String name, CompletableFuture<Input> start) implements Input {
    @Override
    public long size() {
      return UNKNOWN_SIZE;
    }

    @Override
    public InputStream open() throws IOException {
      return settled().open();
    }

    @Override
    public Ranges ranges() throws IOException {
      return settled().ranges();
    }

    @Override
    public Input settled() throws IOException {
      try {
        return start.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof UncheckedIOException failed
            ? Objects.requireNonNull(failed.getCause())
            : new IOException(e.getCause());
      }
    }
  }

  /// A pipe that is long or slow.
  ///
  /// @param start what has been read of it
  @SuppressWarnings("ArrayRecordComponent")
  record Piped(String name, Pipe pipe, byte[] start, int sampleBytes) implements Input {
    @Override
    public long size() {
      return UNKNOWN_SIZE;
    }

    @Override
    public InputStream open() {
      return open(() -> {});
    }

    @Override
    public InputStream open(Runnable flush) {
      return pipe.after(start, flush);
    }

    @Override
    public Ranges ranges() {
      throw new BadInput("Parquet is read from its end, so a large file cannot be piped; name it");
    }
  }
}
