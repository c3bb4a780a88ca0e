package reach.load.input;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;

/// Bytes from another program, which may pause for any time. One thread uses it.
///
/// Java cannot read a pipe with a timeout, so each read runs on a thread of its own.
public final class Pipe {
  /// The longest that a row waits for more to follow it. It may wait twice at the start.
  public static final Duration LINGER = Duration.ofMillis(400);

  /// Not virtual ones: a read of a pipe holds its carrier, and uploads need those.
  public static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("pipe").daemon().factory());

  private static final int CHUNK_BYTES = 64 * 1024;

  private final InputStream source;
  private @Nullable Future<byte[]> reading;

  public Pipe(InputStream source) {
    this.source = source;
  }

  /// Reads the start of the pipe. One that ends within `limit` bytes is treated like a file, unless
  /// it is text that goes on for longer than [#LINGER].
  ///
  /// @param usableBytes how much of some text shows its columns, or 0 if more is needed
  public Input toInput(String name, int limit, ToIntFunction<byte[]> usableBytes)
      throws IOException {
    var start = new ByteArrayOutputStream();
    boolean mayBeLive = true;
    Deadline held = null;
    while (start.size() < limit) {
      byte[] chunk = next(held == null || held.passed() ? LINGER : held.remaining());
      if (chunk != null && chunk.length == 0) {
        return Input.Held.of(name, start.toByteArray());
      }
      if (chunk != null) {
        start.writeBytes(chunk);
        held = held == null ? Deadline.after(LINGER) : held;
      }
      if (mayBeLive && held != null && held.passed()) {
        byte[] bytes = start.toByteArray();
        mayBeLive = Format.mayBePlainText(bytes);
        int sampleBytes = mayBeLive ? usableBytes.applyAsInt(bytes) : 0;
        if (sampleBytes > 0) {
          return new Input.Piped(name, this, bytes, sampleBytes);
        }
      }
    }
    return new Input.Piped(name, this, start.toByteArray(), start.size());
  }

  /// The bytes that were read already, and then the rest.
  ///
  /// @param flush runs on the reading thread once in each [#LINGER], however slow the pipe is
  InputStream after(byte[] start, Runnable flush) {
    return new InputStream() {
      private byte[] chunk = start;
      private int position;
      private Deadline nextFlush = Deadline.after(Duration.ZERO);

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        while (length > 0 && chunk.length > 0 && position == chunk.length) {
          refill();
        }
        int count = Math.min(length, chunk.length - position);
        System.arraycopy(chunk, position, into, offset, count);
        position += count;
        return chunk.length == 0 ? -1 : count;
      }

      // So that a writer is not left waiting for a reader that has given up.
      @Override
      public void close() throws IOException {
        source.close();
      }

      private void refill() throws IOException {
        if (nextFlush.passed()) {
          flush.run();
          nextFlush = Deadline.after(LINGER);
        }
        byte[] arrived = next(nextFlush.remaining());
        if (arrived != null) {
          chunk = arrived;
          position = 0;
        }
      }
    };
  }

  /// The next bytes, which are none at the end, or null if it is too early to say.
  private byte @Nullable [] next(Duration patience) throws IOException {
    Future<byte[]> read = reading == null ? startReading() : reading;
    reading = read;
    try {
      byte[] chunk = read.get(patience.toNanos(), TimeUnit.NANOSECONDS);
      reading = null;
      return chunk;
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof IOException cause ? cause : new IOException(failed);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private Future<byte[]> startReading() {
    return THREADS.submit(
        () -> {
          byte[] chunk = new byte[CHUNK_BYTES];
          return Arrays.copyOf(chunk, Math.max(0, source.read(chunk)));
        });
  }
}
