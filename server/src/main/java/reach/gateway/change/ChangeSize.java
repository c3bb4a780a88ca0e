package reach.gateway.change;

import reach.api.ChangeLimits;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.sketch.Sharding;

/// The most that a commit or a deletion would change. Plans wait while the stores apply it, so it
/// has a limit. Only the gateway checks that: replicas apply whatever is committed.
public record ChangeSize(long segments, long pairs, Sharding sharding) {
  public static long maxPairs(Sharding sharding) {
    return ChangeLimits.PAIRS_PER_GROUP * sharding.groups();
  }

  /// One segment always fits, since it cannot be split.
  public boolean fits() {
    return segments <= 1 || (segments <= ChangeLimits.SEGMENTS && pairs <= maxPairs(sharding));
  }

  /// @param change what is judged, for the message
  public void check(String change) {
    if (!fits()) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "%s may change %s pairs in %s segments, and the limits are %s and %s; split it by segment"
              .formatted(
                  change,
                  Words.grouped(pairs),
                  Words.grouped(segments),
                  Words.grouped(maxPairs(sharding)),
                  Words.grouped(ChangeLimits.SEGMENTS)));
    }
  }
}
