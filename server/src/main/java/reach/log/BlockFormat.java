package reach.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.BlockId;
import reach.sketch.Pieces;
import reach.sketch.Sharding;
import reach.wire.Checksum;

/// A block, on disk and on the wire: immutable, little-endian.
///
///     offset  bytes  field
///          0      4  magic "RBLK"
///          4      4  format version
///          8     16  block id, which exposes a misplaced file
///         24      4  part count p
///         28     8p  for each part: where it ends, and its CRC32C
///      28+8p     16  only in version 3: the shards, and the groups of up to three shardings, or 0
///                 4  CRC32C of everything above, which the manifest also holds
///                    the parts: the slices, and from version 2 the shared part
///
/// Versions 1 and 2 have a slice for each founding group. Version 3 has one for each of its
/// shardings' [Pieces], and is written from format level 10 on.
///
/// One part can be read and checked without the others. A block of founding groups whose shared
/// part is empty has version 1, so a block's parts decide its bytes, and a repair makes the file that the manifest
/// names whichever release wrote it.
final class BlockFormat {
  static final int MOST_SHARDINGS = 3;

  private static final int MAGIC = 0x4B4C4252;
  private static final int PLAIN_VERSION = 1;
  private static final int SHARING_VERSION = 2;
  private static final int PIECES_VERSION = 3;
  private static final int PIECES_BYTES = 4 * (1 + MOST_SHARDINGS);
  private static final int VERSION = 4;
  private static final int PART_COUNT = 24;
  private static final int TABLE = 28;

  private final ByteBuffer header;
  private final int slices;
  private final int parts;
  private final int headerBytes;

  /// What the start of a block claims, which its checksum has yet to confirm.
  private BlockFormat(byte[] start, int groups) {
    check(start.length >= TABLE, "a block ends within its header");
    header = ByteBuffer.wrap(start).order(ByteOrder.LITTLE_ENDIAN);
    int claimed = header.getInt(PART_COUNT);
    slices = isInPieces() ? Math.clamp(claimed - 1L, 1, Sharding.MAX_SHARDS) : groups;
    parts = isInPieces() || claimed == groups + 1 ? slices + 1 : slices;
    headerBytes = headerBytes(parts) + (isInPieces() ? PIECES_BYTES : 0);
  }

  /// In versions 1 and 2.
  static int headerBytes(int parts) {
    return TABLE + 8 * parts + 4;
  }

  /// How long a header claims to be.
  ///
  /// @param groups how many the founding set has, here and below
  static int headerBytesOf(byte[] start, int groups) {
    return new BlockFormat(start, groups).headerBytes;
  }

  static byte[] encode(BlockId id, BlockParts contents) {
    var parts = new ArrayList<>(List.of(contents.slices()));
    Pieces pieces = contents.pieces();
    boolean sharing = pieces != null || contents.shared().length > 0;
    if (sharing) {
      parts.add(contents.shared());
    }
    int end = headerBytes(parts.size()) + (pieces == null ? 0 : PIECES_BYTES);
    var out = ByteBuffer.allocate(end + (int) contents.bytes()).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(MAGIC);
    out.putInt(pieces != null ? PIECES_VERSION : sharing ? SHARING_VERSION : PLAIN_VERSION);
    out.putLong(id.bornMillis()).putLong(id.nonce()).putInt(parts.size());
    for (byte[] part : parts) {
      end += part.length;
      out.putInt(end).putInt(Checksum.of(part));
    }
    if (pieces != null) {
      out.putInt(pieces.shards());
      List<Integer> groups = pieces.groups();
      for (int at = 0; at < MOST_SHARDINGS; at++) {
        out.putInt(at < groups.size() ? groups.get(at) : 0);
      }
    }
    out.putInt(Checksum.of(out.array(), 0, out.position()));
    parts.forEach(out::put);
    return out.array();
  }

  /// Checks the header at the start of `bytes`.
  static BlockFormat header(byte[] bytes, int groups) {
    var block = new BlockFormat(bytes, groups);
    check(bytes.length >= block.headerBytes, "a block ends within its header");
    check(
        block.header.getInt(0) == MAGIC
            && block.header.getInt(PART_COUNT) == block.parts
            && block.checksum() == Checksum.of(bytes, 0, block.headerBytes - 4),
        "a block's header fails its checksum");
    int version = block.header.getInt(VERSION);
    if (!block.isInPieces()
        && version != (block.hasSharedPart() ? SHARING_VERSION : PLAIN_VERSION)) {
      throw new Refusal(
          Reason.MISMATCH,
          "a block has format version %d; this build reads 1 to 3".formatted(version));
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
    return header.getInt(headerBytes - 4);
  }

  private boolean isInPieces() {
    return header.getInt(VERSION) == PIECES_VERSION;
  }

  /// Null if its slices are the founding groups'.
  @Nullable Pieces pieces() {
    if (!isInPieces()) {
      return null;
    }
    int shardsAt = TABLE + 8 * parts;
    List<Integer> groups =
        IntStream.rangeClosed(1, MOST_SHARDINGS)
            .mapToObj(at -> header.getInt(shardsAt + 4 * at))
            .filter(count -> count > 0)
            .toList();
    return new Pieces(header.getInt(shardsAt), groups);
  }

  int slices() {
    return slices;
  }

  /// If so, it is the part after the last slice.
  boolean hasSharedPart() {
    return parts > slices;
  }

  int start(int part) {
    return part == 0 ? headerBytes : end(part - 1);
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
