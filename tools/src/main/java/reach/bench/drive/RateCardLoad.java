package reach.bench.drive;

import reach.bench.workload.RateCard;
import reach.client.ReachClient;
import reach.generate.Generator;

/// Gives a cluster the prices that the priced mix needs. Sending them again changes nothing.
public final class RateCardLoad {
  private static final int ROWS = 100_000;

  private RateCardLoad() {}

  /// Returns the seconds that it took.
  public static double run(Generator data, ReachClient client) {
    long start = System.nanoTime();
    RateCard card = new RateCard(data);
    for (int from = 0; from < data.segments(); from += ROWS) {
      client.describe(card.csv(from, Math.min(data.segments(), from + ROWS)));
    }
    return (System.nanoTime() - start) / 1e9;
  }
}
