package reach.manifest;

import java.util.List;

/// The result of comparing a log node's files with the manifest. A block that is garbage can never
/// be committed later, so even a deposed leader's word is enough to delete it. A block that is
/// missing may have been truncated since.
///
/// @param garbage the blocks to delete
/// @param missing the first of the blocks that the node should keep and did not list
/// @param missingCount how many such blocks there are in all
/// @param epoch the manifest's [Progress#epoch] at the time
public record Audit(List<BlockId> garbage, List<Missing> missing, int missingCount, long epoch) {
  /// The call that a log node makes to the catalog's leader.
  public static final String METHOD = "manifest.audit";

  public static final int MAX_MISSING = 2_048;

  public record Missing(long snapshot, Block block) {}

  /// A log node's blocks, sound or damaged.
  public record Request(String node, List<BlockId> sound, List<BlockId> damaged) {}
}
