package reach.gateway.http;

import java.util.function.BooleanSupplier;
import reach.base.Clock;
import reach.base.Deadline;

/// The clock of one request's deadline. The deadline is brought forward by making this clock jump,
/// which everything that works on the request then sees.
///
/// In a flood a client has already waited for seconds that no gateway can see, in resent packets
/// and in proxies. A request that then took all its time would answer nobody. So it ends earlier in
/// an overload, even one that begins while it waits, and at once when it is given up or the gateway
/// is cut off from the catalog.
public final class RequestClock implements Clock {
  private final BooleanSupplier overloaded;
  private final BooleanSupplier cutOff;
  private final long endNanos;
  private final long overloadJumpNanos;
  private volatile boolean cancelled;

  /// @param endNanos the usual deadline, by [System#nanoTime]
  /// @param overloadEndNanos the deadline in an overload, if it is the earlier
  public RequestClock(
      BooleanSupplier overloaded, BooleanSupplier cutOff, long endNanos, long overloadEndNanos) {
    this.overloaded = overloaded;
    this.cutOff = cutOff;
    this.endNanos = endNanos;
    overloadJumpNanos = Math.max(0, endNanos - overloadEndNanos);
  }

  public Deadline deadline() {
    return new Deadline(this, endNanos);
  }

  boolean isShortened() {
    return overloaded.getAsBoolean();
  }

  void cancel() {
    cancelled = true;
  }

  @Override
  public long nanos() {
    long now = SYSTEM.nanos();
    if (cancelled || cutOff.getAsBoolean()) {
      return now + Math.max(0, endNanos - now);
    }
    return isShortened() ? now + overloadJumpNanos : now;
  }
}
