package reach.runtime;

import java.util.List;
import java.util.function.Function;
import reach.base.Deadline;
import reach.rpc.StallClock;

/// For calls that only a leader can answer. It asks nodes in the order given, and follows their
/// redirects. While an attempt is open its node may be a slow leader, which hurrying would slow
/// further, so the others are asked one at a time with the delay between them.
///
/// @param delayNanos the time that a node gets beyond the usual pause
record LeaderPolicy(
    List<Peer> candidates, long delayNanos, Function<Hedger.Reply, Hedger.Verdict> judge)
    implements HedgePolicy {

  @Override
  public long nanosUntilOverdue(Progress progress) {
    return pauseNanos(0, progress.ageNanos()) + delayNanos - progress.idleNanos();
  }

  @Override
  public Deadline attemptDeadline(Deadline ofCall) {
    return StallClock.within(ofCall, Timing.ATTEMPT_TIMEOUT);
  }

  @Override
  public Hedger.Verdict judge(Hedger.Reply reply) {
    return judge.apply(reply);
  }
}
