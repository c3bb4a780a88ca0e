package reach.solver;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.runtime.Timing;

/// Tells the queries that wait in a queue whether those ahead of them wait for a missing group. One
/// call at a time serves them all.
final class RollCall {
  private record Finding(@Nullable Refusal missing, Deadline stale) {}

  private final Routes routes;
  private final AtomicBoolean calling = new AtomicBoolean();
  private volatile @Nullable Finding last;

  RollCall(Routes routes) {
    this.routes = routes;
  }

  /// The refusal that named a missing group just now, if any. It never blocks.
  Optional<Refusal> missing(long snapshot) {
    if (calling.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> call(snapshot));
    }
    return Optional.ofNullable(last).filter(found -> !found.stale.passed()).map(Finding::missing);
  }

  private void call(long snapshot) {
    Deadline deadline = Deadline.after(Timing.BRIEF_TIMEOUT);
    Refusal missing = null;
    try {
      routes.gather(snapshot, deadline).callTheRoll();
    } catch (Refusal refusal) {
      missing = refusal.reason().retryable() ? refusal : null;
    } finally {
      last = new Finding(missing, Deadline.after(Timing.ATTEMPT_TIMEOUT));
      routes.scheduler().schedule(deadline.remaining(), () -> calling.set(false));
    }
  }
}
