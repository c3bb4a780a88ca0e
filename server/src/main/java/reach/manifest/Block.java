package reach.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// What the manifest knows of a block.
///
/// @param checksum of its header, which holds the checksum of every slice
/// @param holders the log nodes that are to keep it; one that lacks it copies it from the others
public record Block(BlockId id, int checksum, int bytes, List<String> holders) {
  /// Stands in the log for a snapshot that adds no pairs.
  public static final Block EMPTY = new Block(new BlockId(0, 0), 0, 0, List.of());

  private static final int MIN_WIRE_BYTES = 25;

  public Block {
    holders = List.copyOf(holders);
  }

  public boolean addsPairs() {
    return bytes > 0;
  }

  public Block withHolder(String node) {
    return new Block(
        id, checksum, bytes, Stream.concat(holders.stream(), Stream.of(node)).distinct().toList());
  }

  public Block withoutHolder(String node) {
    return new Block(
        id, checksum, bytes, holders.stream().filter(each -> !each.equals(node)).toList());
  }

  public static void writeAll(List<Block> blocks, WireWriter out) {
    out.writeVarint(blocks.size());
    for (Block block : blocks) {
      block.id.write(out);
      out.writeInt(block.checksum);
      out.writeInt(block.bytes);
      out.writeVarint(block.holders.size());
      block.holders.forEach(out::writeText);
    }
  }

  public static List<Block> readAll(WireReader in) {
    var blocks = new ArrayList<Block>();
    for (int left = in.readCount(MIN_WIRE_BYTES); left > 0; left--) {
      BlockId id = BlockId.read(in);
      int checksum = in.readInt();
      int bytes = in.readInt();
      var holders = Stream.generate(in::readText).limit(in.readCount(1)).toList();
      blocks.add(new Block(id, checksum, bytes, holders));
    }
    return blocks;
  }
}
