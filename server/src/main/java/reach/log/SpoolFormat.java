package reach.log;

import static reach.log.BlockFormat.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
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
///
/// An instance builds one.
final class SpoolFormat {
  private static final int VERSION = 1;

  private final WireWriter shared = new WireWriter();
  private final SortedMap<Integer, WireWriter> slices = new TreeMap<>();

  SpoolFormat(Slot first, List<Integer> groups) {
    shared.writeVarint(VERSION);
    first.write(shared);
    groups.forEach(group -> slices.put(group, new WireWriter()));
  }

  /// Adds the next block's parts.
  ///
  /// @param block with a slice for each of the spool's groups, in ascending order
  void add(BlockParts block) {
    shared.writeBytes(block.shared());
    int next = 0;
    for (WireWriter own : slices.values()) {
      own.writeBytes(block.slices()[next++]);
    }
  }

  long bytes() {
    return shared.size() + slices.values().stream().mapToLong(WireWriter::size).sum();
  }

  /// @param groups how many the cluster has
  BlockParts toParts(int groups) {
    byte[][] parts = new byte[groups][];
    Arrays.fill(parts, new byte[0]);
    slices.forEach((group, own) -> parts[group] = own.toBytes());
    return new BlockParts(shared.toBytes(), parts);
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
