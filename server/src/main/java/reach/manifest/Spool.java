package reach.manifest;

/// What the log keeps of some truncated blocks: the slices of the groups that a replica had yet to
/// flush. They are in a block of their own, which is stored, audited and repaired like any other,
/// under the last snapshot. From format level 9 on.
///
/// @param after the snapshot before the first
/// @param blocks how many it replaces. Their slots follow each other with no break.
/// @param replacedBytes what those took, with every group's slices
public record Spool(long after, Slot last, int blocks, long replacedBytes, Block block) {
  public long through() {
    return last.snapshot();
  }

  public Spool with(Block changed) {
    return new Spool(after, last, blocks, replacedBytes, changed);
  }

  /// How many of the replaced blocks follow a snapshot.
  public long blocksAfter(long snapshot) {
    return Math.clamp(through() - snapshot, 0, blocks);
  }

  /// About what those took.
  public long replacedBytesAfter(long snapshot) {
    return replacedBytes * blocksAfter(snapshot) / blocks;
  }
}
