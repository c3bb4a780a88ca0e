package reach.io.s3;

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
    if (position >= GLANCE_BYTES) {
      blocks.prefetch(object, position, position + BlockCache.AHEAD_BYTES);
    }
    ByteBuffer bytes = blocks.read(object, position);
    int count = Math.min(into.remaining(), bytes.remaining());
    into.put(bytes.limit(bytes.position() + count));
    position += count;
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
