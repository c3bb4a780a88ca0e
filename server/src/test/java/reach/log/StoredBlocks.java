package reach.log;

import java.util.List;
import reach.sketch.Pieces;

/// What a log node's files say of themselves.
public final class StoredBlocks {
  private StoredBlocks() {}

  /// The numbers of groups for which a block can be read without cutting it.
  public static List<Integer> slicedFor(byte[] block, int foundingGroups) {
    Pieces pieces = BlockFormat.whole(block, foundingGroups).pieces();
    return pieces == null ? List.of(foundingGroups) : pieces.groups();
  }
}
