package reach.solver;

import java.time.Duration;
import reach.base.Clock;
import reach.base.Deadline;
import reach.question.Request;

/// Says which of a node's requests should go to the same replica, for the sake of its caches.
final class Affinity {
  /// A plan that pins nothing seldom falls behind by both of these.
  static final int OLD_SNAPSHOTS = 64;

  static final Duration OLD_AGE = Duration.ofSeconds(2);

  private final Clock clock;
  private long newestAsked;
  private Deadline periodEnds;

  /// The newest that had been asked for when this period of [#OLD_AGE] began, and the one before.
  private long atPeriodStart;

  private long atLastPeriodStart;

  Affinity(Clock clock) {
    this.clock = clock;
    periodEnds = Deadline.after(clock, Duration.ZERO);
  }

  /// [Request#affinityOf], or else an old snapshot's number. Each replica that reads such a
  /// snapshot must first decode part of its change log, so a plan's rounds keep to one.
  long of(byte[] request) {
    long snapshot = Request.snapshotOf(request);
    long own = Request.affinityOf(request);
    return isOld(snapshot) && own == 0 ? snapshot : own == 0 ? reach.runtime.Flags.get("one", 0) : own;
  }

  private synchronized boolean isOld(long snapshot) {
    newestAsked = Math.max(newestAsked, snapshot);
    if (periodEnds.passed()) {
      atLastPeriodStart = atPeriodStart == 0 ? newestAsked : atPeriodStart;
      atPeriodStart = newestAsked;
      periodEnds = Deadline.after(clock, OLD_AGE);
    }
    return snapshot < atLastPeriodStart && newestAsked - snapshot >= OLD_SNAPSHOTS;
  }
}
