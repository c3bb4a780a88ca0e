package reach.log;

import static reach.log.BlockFormat.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.change.SliceFormat;
import reach.manifest.Slot;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The parts of a [reach.manifest.Spool]'s block, which has the [BlockFormat] of any other.
///
///     the shared part   a varint format version, the first slot, and then the shared part of each
///                       replaced block, with its length
///     a group's part    its slice of each replaced block, with its length; or nothing, if the
///                       spool lacks the group
final class SpoolFormat {
  private static final int VERSION = 1;
  private static final int LENGTH_BYTES = 5;
  private static final int HEAD_BYTES = 32;

  private SpoolFormat() {}

  /// The most that one block adds to a spool.
  static long mostBytes(BlockParts block) {
    return block.bytes() + LENGTH_BYTES * (1L + block.slices().length);
  }

  /// @param blocks each with just a slice for each of the `kept` groups, in their order
  /// @param groups how many the cluster has
  static BlockParts write(Slot first, List<BlockParts> blocks, List<Integer> kept, int groups) {
    byte[][] parts = new byte[groups][];
    Arrays.fill(parts, new byte[0]);
    for (int i = 0; i < kept.size(); i++) {
      int place = i;
      List<byte[]> slices = blocks.stream().map(block -> block.slices()[place]).toList();
      parts[kept.get(place)] = finish(writerFor(slices), slices);
    }
    List<byte[]> shared = blocks.stream().map(BlockParts::shared).toList();
    WireWriter head = writerFor(shared);
    head.writeVarint(VERSION);
    first.write(head);
    return new BlockParts(finish(head, shared), parts);
  }

  private static WireWriter writerFor(List<byte[]> parts) {
    return new WireWriter(
        HEAD_BYTES + parts.stream().mapToInt(part -> part.length + LENGTH_BYTES).sum());
  }

  private static byte[] finish(WireWriter out, List<byte[]> parts) {
    parts.forEach(out::writeBytes);
    return out.toBytes();
  }

  /// What one group's store applies after a snapshot.
  ///
  /// @param slice the group's place among the parts
  static LogReader.Stretch read(BlockParts spool, int slice, long after) {
    var shared = new WireReader(spool.shared());
    var own = new WireReader(spool.slices()[slice]);
    shared.expectVersion("a spool", VERSION);
    Slot first = Slot.read(shared);
    for (; first.snapshot() <= after; first = first.next()) {
      var _ = next(shared, own);
    }
    var slices = new ArrayList<byte[]>();
    while (shared.hasMore()) {
      slices.add(next(shared, own));
    }
    return new LogReader.Stretch(first, slices);
  }

  private static byte[] next(WireReader shared, WireReader own) {
    check(shared.hasMore() && own.hasMore(), "a spool lacks a slice");
    return SliceFormat.join(List.of(shared.readBytes(), own.readBytes()));
  }
}
