package reach.io.s3;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IOSupplier;

/// The blocks of objects that were read last, and those that are fetched ahead of their readers.
///
/// Each block is a request of its own. So no connection is idle while a reader is held back, and a
/// reader may be at several places in one object, as one of Parquet is.
final class BlockCache implements AutoCloseable {
  static final int BLOCK_BYTES = 1 << 20;
  static final int REQUESTS_AT_ONCE = 32;

  private static final long MOST_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, 32L * BLOCK_BYTES, 128L * BLOCK_BYTES);

  /// How far ahead of one place it fetches. That leaves room for a dozen places.
  static final long AHEAD_BYTES = MOST_BYTES / 20;

  private record Block(S3Entry object, long start) {
    int length() {
      return (int) Math.min(BLOCK_BYTES, object.size() - start);
    }
  }

  private final RangeFetcher fetcher;
  private final ExecutorService requests =
      Executors.newFixedThreadPool(
          REQUESTS_AT_ONCE, Thread.ofPlatform().name("s3").daemon().factory());

  /// The one that was used longest ago comes first.
  private final SequencedMap<Block, CompletableFuture<byte[]>> blocks = new LinkedHashMap<>();

  private long heldBytes;

  BlockCache(RangeFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /// The bytes from a position in an object to the end of their block.
  ByteBuffer read(S3Entry object, long position) throws IOException {
    int offset = (int) (position % BLOCK_BYTES);
    CompletableFuture<byte[]> bytes = request(new Block(object, position - offset));
    try {
      return ByteBuffer.wrap(bytes.join()).position(offset);
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failed
          ? requireNonNull(failed.getCause())
          : new IOException(e.getCause());
    }
  }

  /// Begins to fetch the blocks of a range.
  void prefetch(S3Entry object, long from, long to) {
    for (long start = from - from % BLOCK_BYTES;
        start < Math.min(to, object.size());
        start += BLOCK_BYTES) {
      var _ = request(new Block(object, start));
    }
  }

  private synchronized CompletableFuture<byte[]> request(Block block) {
    CompletableFuture<byte[]> bytes = blocks.get(block);
    if (bytes == null) {
      IOSupplier<byte[]> fetch = () -> fetcher.fetch(block.object, block.start, block.length());
      bytes = CompletableFuture.supplyAsync(fetch.asSupplier(), requests);
      heldBytes += block.length();
    }
    blocks.putLast(block, bytes);
    while (heldBytes > MOST_BYTES) {
      heldBytes -= blocks.pollFirstEntry().getKey().length();
    }
    return bytes;
  }

  @Override
  public void close() {
    requests.shutdownNow();
  }
}
