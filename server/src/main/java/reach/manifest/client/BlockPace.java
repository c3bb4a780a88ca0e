package reach.manifest.client;

import java.time.Duration;
import reach.manifest.machine.BlockLog;

/// How long a gateway rests between small blocks, whose batches share the next one meanwhile.
public final class BlockPace {
  /// For each gateway of the cluster, up to 120 ms. That holds the catalog to about 330 such
  /// commits a second, and 8 more for each gateway past 40.
  private static final int MILLIS_PER_GATEWAY = 3;

  /// Once the log has half the blocks that it can hold, the rest doubles with each so many more.
  private static final double DOUBLING_BLOCKS = 15_000;

  /// Well within the 3 s that a dead node may add to a wait.
  private static final long LONGEST_MILLIS = 1_000;

  private BlockPace() {}

  public static Duration of(int gateways, int logBlocks) {
    long usual = Math.clamp((long) MILLIS_PER_GATEWAY * gateways, 10, 120);
    double doublings = Math.max(0, logBlocks - BlockLog.MAX_BLOCKS / 2) / DOUBLING_BLOCKS;
    return Duration.ofMillis(
        (long) Math.min(LONGEST_MILLIS, (double) usual * Math.pow(2, doublings)));
  }
}
