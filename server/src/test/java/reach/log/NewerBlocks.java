package reach.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import reach.wire.Checksum;

/// Blocks as a later build might write them.
public final class NewerBlocks {
  private NewerBlocks() {}

  /// The same block with a later format version, and a sound checksum.
  public static byte[] from(byte[] block, int groups) {
    var newer = ByteBuffer.wrap(block.clone()).order(ByteOrder.LITTLE_ENDIAN);
    newer.putInt(4, 4);
    int checksumAt = BlockFormat.headerBytes(groups) - 4;
    return newer.putInt(checksumAt, Checksum.of(newer.array(), 0, checksumAt)).array();
  }
}
