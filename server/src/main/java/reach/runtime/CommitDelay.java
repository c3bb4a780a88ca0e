package reach.runtime;

import java.time.Duration;
import java.util.LongSummaryStatistics;

/// Lets commits wait for each other, so that they share what one costs: a gateway's batches share a
/// block, and blocks share an entry of the catalog.
///
/// It waits only for as many commits as have lately been open at once. So a producer that sends one
/// batch at a time never waits for itself, and several such wait only for each other.
public final class CommitDelay {
  /// About 4,000 rows. Less is committed at once, as is any command without a block.
  static final int SMALL_BLOCK_BYTES = 64 << 10;

  /// Applying this much costs ten times what an entry and its polls do.
  static final int FULL_ENTRY_BYTES = 4 << 20;

  private final Duration longest;
  private int open;
  private long expected = 1;

  /// @param longest from the last shared commit, so an idle cluster holds nothing back
  public CommitDelay(Duration longest) {
    this.longest = longest;
  }

  public synchronized void opened(long blockBytes) {
    if (blockBytes >= SMALL_BLOCK_BYTES) {
      expected = Math.max(expected, ++open);
    }
  }

  /// Call it before the caller is answered, so that its next commit is not taken for another's.
  public synchronized void closed(long blockBytes) {
    if (blockBytes >= SMALL_BLOCK_BYTES) {
      open--;
    }
  }

  /// How long the next shared commit must still wait. Each that waits in vain lowers what is
  /// expected.
  ///
  /// @param waiting the block bytes of each waiting commit
  public synchronized Duration remaining(Duration sinceLast, LongSummaryStatistics waiting) {
    if (waiting.getCount() >= expected
        || waiting.getMin() < SMALL_BLOCK_BYTES
        || waiting.getSum() >= FULL_ENTRY_BYTES) {
      return Duration.ZERO;
    }
    Duration left = longest.minus(sinceLast);
    if (!left.isPositive()) {
      // By one after a late commit, and all the way if just one producer is left.
      expected = Math.min(expected, 2 * waiting.getCount()) - 1;
    }
    return left;
  }
}
