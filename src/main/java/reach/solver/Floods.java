package reach.solver;

import java.time.Duration;
import java.util.function.Function;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Cuts short a query's waits while its gateway is flooded.
///
/// In a flood a caller has already waited for seconds that no gateway can see, in resent packets
/// and in proxies. A query that then waited out its timeout would reply to nobody. So it must start
/// work within a third of its time, or is refused. Otherwise it may wait for all of it.
final class Floods {
  /// A flood's last callers come after there is room again.
  private static final Duration AFTERMATH = Duration.ofSeconds(10);

  private static final int TIMEOUT_PER_WAIT = 3;

  private final Clock clock;
  private volatile long endNanos;

  Floods(Clock clock) {
    this.clock = clock;
    endNanos = clock.nanos();
  }

  /// The gateway is flooded now.
  void note() {
    endNanos = clock.nanos() + AFTERMATH.toNanos();
  }

  /// For a query that arrives now.
  Allowance allow(Duration timeout) {
    return new Allowance(timeout);
  }

  /// How long one query may wait.
  final class Allowance {
    private final long arrivalNanos = clock.nanos();
    private final Deadline deadline;
    private final Deadline inFlood;

    private Allowance(Duration timeout) {
      deadline = Deadline.after(clock, timeout);
      inFlood = Deadline.after(clock, timeout.dividedBy(TIMEOUT_PER_WAIT));
    }

    /// When the answer is due.
    Deadline deadline() {
      return deadline;
    }

    /// When the work must start, as things stand.
    Deadline startBy() {
      return metFlood() ? inFlood : deadline;
    }

    /// Waits in two parts, since a flood may be noticed only after the wait has begun.
    ///
    /// @param wait refuses at its deadline, or just before it as `UNAVAILABLE`, and can be repeated
    <T> T await(Function<Deadline, T> wait) {
      try {
        return wait.apply(inFlood);
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.UNAVAILABLE && !inFlood.passed()) {
          throw refusal;
        }
        if (metFlood()) {
          throw new Refusal(Reason.OVERLOADED, "this gateway is flooded: " + refusal.detail());
        }
      }
      return wait.apply(deadline);
    }

    private boolean metFlood() {
      return endNanos - arrivalNanos > 0;
    }
  }
}
