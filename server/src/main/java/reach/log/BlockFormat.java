package reach.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.BlockId;
import reach.wire.Checksum;

/// A block, on disk and on the wire: immutable, little-endian.
///
///     offset  bytes  field
///          0      4  magic "RBLK"
///          4      4  format version
///          8     16  block id, which exposes a misplaced file
///         24      4  part count p
///         28     8p  for each part: where it ends, and its CRC32C
///      28+8p      4  CRC32C of everything above, which the manifest also holds
///      32+8p         the parts: each founding group's slice, and in version 2 the shared part
///
/// One part can be read and checked without the others. A block whose shared part is empty has
/// version 1, so a block's parts decide its bytes, and a repair makes the file that the manifest
/// names whichever release wrote it.
final class BlockFormat {
  private static final int MAGIC = 0x4B4C4252;
  private static final int PLAIN_VERSION = 1;
  private static final int SHARING_VERSION = 2;
  private static final int PART_COUNT = 24;
  private static final int TABLE = 28;

  private final ByteBuffer header;
  private final int groups;
  private final int parts;

  private BlockFormat(byte[] bytes, int groups) {
    this.header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    this.groups = groups;
    parts = partsOf(bytes, groups);
  }

  static int headerBytes(int parts) {
    return TABLE + 8 * parts + 4;
  }

  /// How many parts a block claims to have, which its checksum has yet to confirm.
  ///
  /// @param start at least the bytes of a header with no shared part
  static int partsOf(byte[] start, int groups) {
    check(start.length >= headerBytes(groups), "a block ends within its header");
    int claimed = ByteBuffer.wrap(start).order(ByteOrder.LITTLE_ENDIAN).getInt(PART_COUNT);
    return claimed == groups + 1 ? claimed : groups;
  }

  static byte[] encode(BlockId id, BlockParts contents) {
    var parts = new ArrayList<>(List.of(contents.slices()));
    boolean sharing = contents.shared().length > 0;
    if (sharing) {
      parts.add(contents.shared());
    }
    int end = headerBytes(parts.size());
    var out = ByteBuffer.allocate(end + (int) contents.bytes()).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(MAGIC).putInt(sharing ? SHARING_VERSION : PLAIN_VERSION);
    out.putLong(id.bornMillis()).putLong(id.nonce()).putInt(parts.size());
    for (byte[] part : parts) {
      end += part.length;
      out.putInt(end).putInt(Checksum.of(part));
    }
    out.putInt(Checksum.of(out.array(), 0, out.position()));
    parts.forEach(out::put);
    return out.array();
  }

  /// Checks the header at the start of `bytes`.
  static BlockFormat header(byte[] bytes, int groups) {
    var block = new BlockFormat(bytes, groups);
    check(bytes.length >= headerBytes(block.parts), "a block ends within its header");
    check(
        block.header.getInt(0) == MAGIC
            && block.header.getInt(PART_COUNT) == block.parts
            && block.checksum() == Checksum.of(bytes, 0, headerBytes(block.parts) - 4),
        "a block's header fails its checksum");
    int version = block.header.getInt(4);
    if (version != (block.hasSharedPart() ? SHARING_VERSION : PLAIN_VERSION)) {
      throw new Refusal(
          Reason.MISMATCH,
          "a block has format version %d; this build reads 1 and 2".formatted(version));
    }
    for (int part = 0; part < block.parts; part++) {
      check(block.end(part) >= block.start(part), "a block's parts overlap");
    }
    return block;
  }

  /// Checks every byte of a block.
  static BlockFormat whole(byte[] bytes, int groups) {
    BlockFormat block = header(bytes, groups);
    check(block.end(block.parts - 1) == bytes.length, "a block has the wrong length");
    for (int part = 0; part < block.parts; part++) {
      block.checkPart(part, bytes, block.start(part));
    }
    return block;
  }

  BlockId id() {
    return new BlockId(header.getLong(8), header.getLong(16));
  }

  int checksum() {
    return header.getInt(headerBytes(parts) - 4);
  }

  /// If so, it is the part after the last group's.
  boolean hasSharedPart() {
    return parts > groups;
  }

  int start(int part) {
    return part == 0 ? headerBytes(parts) : end(part - 1);
  }

  int end(int part) {
    return header.getInt(TABLE + 8 * part);
  }

  void checkPart(int part, byte[] bytes, int offset) {
    check(
        Checksum.of(bytes, offset, end(part) - start(part)) == header.getInt(TABLE + 8 * part + 4),
        "a block's part fails its checksum");
  }

  static void check(boolean sound, String detail) {
    if (!sound) {
      throw new Refusal(Reason.DAMAGED, detail);
    }
  }
}
