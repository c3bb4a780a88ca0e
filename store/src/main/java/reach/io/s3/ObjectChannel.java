package reach.io.s3;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;

/// Reads one version of an object. For one thread.
final class ObjectChannel implements SeekableByteChannel {
  /// A reader that stops within this many bytes was only looking at the start.
  private static final int GLANCE_BYTES = 128 << 10;

  private final S3Entry object;
  private final BlockCache blocks;

  /// By each place where a read has ended, the bytes that were read in a row up to it.
  private final Long2LongMap stretches = new Long2LongOpenHashMap();

  private long position;
  private boolean open = true;

  ObjectChannel(S3Entry object, BlockCache blocks) {
    this.object = object;
    this.blocks = blocks;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (position >= object.size()) {
      return -1;
    }
    long stretch = stretches.remove(position);
    if (stretch >= GLANCE_BYTES) {
      // One that began in the middle, as in a column of Parquet, may end soon.
      long ahead =
          stretch == position ? BlockCache.AHEAD_BYTES : Math.min(stretch, BlockCache.AHEAD_BYTES);
      blocks.prefetch(object, position, position + ahead);
    }
    ByteBuffer bytes = blocks.read(object, position);
    int count = Math.min(into.remaining(), bytes.remaining());
    into.put(bytes.limit(bytes.position() + count));
    position += count;
    stretches.put(position, stretch + count);
    return count;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public SeekableByteChannel position(long next) {
    position = next;
    return this;
  }

  @Override
  public long size() {
    return object.size();
  }

  @Override
  public int write(ByteBuffer from) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
  }
}
