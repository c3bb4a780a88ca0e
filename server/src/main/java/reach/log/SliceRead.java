package reach.log;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import reach.manifest.Block;
import reach.sketch.Sharding;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Asks a holder for the slices of the groups from `first` up to `end` in some blocks. The reply
/// lists them block by block, each after its block's shared part.
///
/// @param groups how many their set has. It is sent only if the founding set has another number,
///   and so only from format level 9.
record SliceRead(List<Block> blocks, int groups, int first, int end) {
  static final String METHOD = "log.read";

  private static final int VERSION = 2;

  byte[] toBytes(Sharding founding) {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    Block.writeAll(blocks, out);
    out.writeInt(first);
    out.writeInt(end);
    if (groups != founding.groups()) {
      out.writeInt(groups);
    }
    return out.toBytes();
  }

  static SliceRead fromBytes(byte[] message, Sharding founding) {
    var in = new WireReader(message);
    in.expectVersion("a read of slices", VERSION);
    List<Block> blocks = Block.readAll(in);
    int first = in.readInt();
    int end = in.readInt();
    int groups = in.hasMore() ? in.readInt() : founding.groups();
    require(0 <= first && first < end && end <= groups, "no such groups");
    return new SliceRead(blocks, groups, first, end);
  }

  byte[] answer(BlockCutter files) {
    var slices = new ArrayList<byte[]>();
    for (Block block : blocks) {
      BlockParts parts = files.parts(block, groups, first, end);
      slices.add(parts.shared());
      slices.addAll(List.of(parts.slices()));
    }
    return new Slices(slices).toBytes();
  }

  /// The parts of each block.
  List<BlockParts> parse(byte[] reply) {
    List<byte[]> slices = Slices.fromBytes(reply).slices();
    int width = 1 + end - first;
    require(slices.size() == blocks.size() * width, "a holder sent the wrong number of slices");
    var byBlock = new ArrayList<BlockParts>();
    for (int from = 0; from < slices.size(); from += width) {
      byte[][] own = slices.subList(from + 1, from + width).toArray(byte[][]::new);
      byBlock.add(new BlockParts(slices.get(from), own));
    }
    return byBlock;
  }
}
