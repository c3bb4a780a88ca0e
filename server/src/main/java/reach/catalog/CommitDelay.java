package reach.catalog;

import java.time.Duration;
import java.util.LongSummaryStatistics;

/// Lets the commits of blocks wait for each other, so that they share an entry. Log nodes, replicas
/// and solvers then get all those snapshots by one poll each.
///
/// An entry waits only for as many commits as have lately been open at once. So a producer that
/// sends one batch at a time never waits for itself, and several such wait only for each other.
final class CommitDelay {
  /// From the last entry, so an idle catalog holds nothing back. With 120 ms, acknowledgements
  /// passed 300 ms at the p99.
  static final Duration LONGEST = Duration.ofMillis(70);

  /// About 4,000 rows. A smaller block is committed at once, as is any command without a block.
  static final int SMALL_BLOCK_BYTES = 64 << 10;

  /// Applying this much costs ten times what an entry and its polls do.
  static final int FULL_ENTRY_BYTES = 4 << 20;

  private int open;
  private long expected = 1;

  synchronized void opened(long blockBytes) {
    if (blockBytes >= SMALL_BLOCK_BYTES) {
      expected = Math.max(expected, ++open);
    }
  }

  /// Call it before the caller is answered, so that its next commit is not taken for another's.
  synchronized void closed(long blockBytes) {
    if (blockBytes >= SMALL_BLOCK_BYTES) {
      open--;
    }
  }

  /// How long the next entry must still wait. Each that waits in vain lowers what is expected.
  ///
  /// @param waiting the block bytes of each waiting commit
  synchronized Duration remaining(Duration sinceLastEntry, LongSummaryStatistics waiting) {
    if (waiting.getCount() >= expected
        || waiting.getMin() < SMALL_BLOCK_BYTES
        || waiting.getSum() >= FULL_ENTRY_BYTES) {
      return Duration.ZERO;
    }
    Duration left = LONGEST.minus(sinceLastEntry);
    if (!left.isPositive()) {
      // By one after a late commit, and all the way if just one producer is left.
      expected = Math.min(expected, 2 * waiting.getCount()) - 1;
    }
    return left;
  }
}
