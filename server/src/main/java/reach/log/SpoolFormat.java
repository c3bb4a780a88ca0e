package reach.log;

import static reach.log.BlockFormat.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import reach.change.SliceFormat;
import reach.manifest.Slot;
import reach.sketch.Sharding;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The parts of a [reach.manifest.Spool]'s block, which has the [BlockFormat] of any other.
///
///     the shared part   a varint format version, the first slot, and then the shared part of each
///                       replaced block, with its length
///     another part      for each kept group whose [#partOf] it is: the group's number, and then
///                       with their total length, its slice of each replaced block with its length
final class SpoolFormat {
  private static final int VERSION = 1;
  private static final int LENGTH_BYTES = 5;
  private static final int HEAD_BYTES = 32;

  private SpoolFormat() {}

  /// The most that one block adds to a spool.
  static long mostBytes(BlockParts block) {
    return block.bytes() + LENGTH_BYTES * (1L + block.slices().length);
  }

  /// A spool has a part for each founding group, though it may keep groups of any set.
  static int partOf(int group, int parts) {
    return Sharding.indexOf(group) % parts;
  }

  /// @param blocks each with just a slice for each of the `kept` groups, in their order
  /// @param groups how many the founding set has
  static BlockParts write(Slot first, List<BlockParts> blocks, List<Integer> kept, int groups) {
    WireWriter[] parts = new WireWriter[groups];
    Arrays.setAll(parts, _ -> new WireWriter(HEAD_BYTES));
    for (int i = 0; i < kept.size(); i++) {
      int place = i;
      List<byte[]> slices = blocks.stream().map(block -> block.slices()[place]).toList();
      WireWriter part = parts[partOf(kept.get(place), groups)];
      part.writeInt(kept.get(place));
      part.writeBytes(finish(writerFor(slices), slices));
    }
    List<byte[]> shared = blocks.stream().map(BlockParts::shared).toList();
    WireWriter head = writerFor(shared);
    head.writeVarint(VERSION);
    first.write(head);
    return new BlockParts(
        finish(head, shared), Stream.of(parts).map(WireWriter::toBytes).toArray(byte[][]::new));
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
  /// @param part where the group's is among these
  static LogReader.Stretch read(BlockParts spool, int part, int group, long after) {
    var shared = new WireReader(spool.shared());
    WireReader own = find(group, new WireReader(spool.slices()[part]));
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

  private static WireReader find(int group, WireReader part) {
    while (true) {
      check(part.hasMore(), "a spool lacks a group");
      int kept = part.readInt();
      byte[] slices = part.readBytes();
      if (kept == group) {
        return new WireReader(slices);
      }
    }
  }

  private static byte[] next(WireReader shared, WireReader own) {
    check(shared.hasMore() && own.hasMore(), "a spool lacks a slice");
    return SliceFormat.join(List.of(shared.readBytes(), own.readBytes()));
  }
}
