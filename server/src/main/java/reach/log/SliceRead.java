package reach.log;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import reach.manifest.Block;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Asks a holder for the slices of the groups from `first` up to `end` in some blocks. The reply
/// lists them block by block, each after its block's shared part.
record SliceRead(List<Block> blocks, int first, int end) {
  static final String METHOD = "log.read";

  private static final int VERSION = 2;

  byte[] toBytes() {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    Block.writeAll(blocks, out);
    out.writeInt(first);
    out.writeInt(end);
    return out.toBytes();
  }

  static SliceRead fromBytes(byte[] message, int groups) {
    var in = new WireReader(message);
    in.expectVersion("a read of slices", VERSION);
    var read = new SliceRead(Block.readAll(in), in.readInt(), in.readInt());
    require(0 <= read.first && read.first < read.end && read.end <= groups, "no such groups");
    return read;
  }

  byte[] answer(BlockFiles files) {
    var slices = new ArrayList<byte[]>();
    for (Block block : blocks) {
      BlockParts parts = files.parts(block, first, end);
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
