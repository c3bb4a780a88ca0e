package reach.plan.like;

import reach.api.SeedCount;
import reach.api.SeedShare;
import reach.question.Audience;
import reach.sketch.Arc;

/// The households of a seed that lie on an arc, and what a segment's share of them says.
///
/// @param households the seed's on the whole circle
/// @param sampled those on the arc
/// @param population the households in any segment
/// @param minOverlap as the request has it
record SeedSample(
    Audience seed, Arc arc, long households, long sampled, long population, int minOverlap) {
  /// With fewer sampled households, the highest indexes would be those of the luckiest segments.
  private static final int LEAST_SAMPLED = 20;

  /// Both bounds of each of 100M segments hold at once with 99.9% confidence, and so also those of
  /// the few that the sample itself put first.
  private static final double NATS = StrictMath.log(2 * 100_000_000 / 0.001);

  private static final int BISECTIONS = 50;

  SeedCount count() {
    long least = arc.isWhole() ? minOverlap : Math.max(minOverlap, scaled(LEAST_SAMPLED));
    return new SeedCount(households, arc.isWhole(), sampled, least);
  }

  /// The sampled households that a segment must hold.
  long leastHeld() {
    return arc.isWhole()
        ? minOverlap
        : Math.max(LEAST_SAMPLED, Math.ceilDiv(minOverlap * sampled, Math.max(1, households)));
  }

  private long scaled(long held) {
    return arc.isWhole() ? held : Math.round((double) held * households / Math.max(1, sampled));
  }

  /// @param held the sampled households that a segment of this size holds
  double index(long held, long size) {
    return indexOf((double) inSeed(held, size), size);
  }

  private long inSeed(long held, long size) {
    return Math.min(scaled(held), size);
  }

  private double indexOf(double inSeed, long size) {
    return inSeed == 0 ? 0 : inSeed * population / ((double) households * size);
  }

  SeedShare share(long held, long size) {
    long inSeed = inSeed(held, size);
    if (arc.isWhole()) {
      return new SeedShare(inSeed, index(held, size), null, null);
    }
    double low = Math.clamp(bound(held, 0) * households, (double) held, (double) inSeed);
    double high = Math.clamp(bound(held, 1) * households, (double) inSeed, (double) size);
    return new SeedShare(inSeed, index(held, size), indexOf(low, size), indexOf(high, size));
  }

  /// The furthest share of the seed, towards 0 or 1, that Chernoff's bound leaves possible.
  private double bound(long held, double end) {
    double seen = (double) held / Math.max(1, sampled);
    double possible = seen;
    double ruledOut = end;
    for (int step = 0; step < BISECTIONS; step++) {
      double share = (possible + ruledOut) / 2;
      if (sampled * (entropy(seen, share) + entropy(1 - seen, 1 - share)) > NATS) {
        ruledOut = share;
      } else {
        possible = share;
      }
    }
    return ruledOut;
  }

  /// One term of the relative entropy.
  private static double entropy(double seen, double share) {
    return seen == 0 ? 0 : seen * StrictMath.log(seen / share);
  }
}
