package reach.rpc;

import java.time.Duration;
import reach.base.Clock;
import reach.base.Deadline;

/// A clock that does not count the time in which a call's messages are crossing a link. A deadline
/// on it bounds how long the call waits and stalls, and not how large it is or how slow the link.
/// It steps back with each piece that crosses, so a timer must look at the deadline again.
public final class StallClock implements Clock {
  private final Clock base;
  private final long mostNanos;
  private volatile long discountedNanos;
  private long discountedUntil;

  private StallClock(Clock base, long mostNanos) {
    this.base = base;
    this.mostNanos = mostNanos;
  }

  public static Deadline after(Clock base, Duration timeout) {
    return Deadline.after(new StallClock(base, Long.MAX_VALUE), timeout);
  }

  /// The same for one attempt, which ends by `limit` all the same.
  public static Deadline within(Deadline limit, Duration timeout) {
    long spare = limit.remaining().minus(timeout).toNanos();
    return spare <= 0 || limit.clock() instanceof StallClock
        ? limit.atMost(timeout)
        : Deadline.after(new StallClock(limit.clock(), spare), timeout);
  }

  @Override
  public long nanos() {
    return base.nanos() - discountedNanos;
  }

  /// Leaves out a span of time, once, however many messages were crossing in it.
  synchronized void discount(long from, long until) {
    long fresh =
        discountedNanos == 0 ? until - from : Math.min(until - from, until - discountedUntil);
    if (fresh > 0) {
      discountedNanos = Math.min(mostNanos, discountedNanos + fresh);
      discountedUntil = until;
    }
  }
}
