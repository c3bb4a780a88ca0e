package reach.shard;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import reach.base.Deadline;
import reach.runtime.Retry;
import reach.runtime.Scheduler;

/// Lets copies and backups give way to a node's queries. They keep a third of the time, and so end
/// under constant planning too.
final class QueryLoad {
  private static final int REST_TO_WORK = 2;

  /// Far below any lease. A longer step was waiting for a link or a turn, which cost no query.
  private static final Duration LONGEST_REST = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final BooleanSupplier busy;

  /// @param busy whether queries leave no core idle
  QueryLoad(Scheduler scheduler, BooleanSupplier busy) {
    this.scheduler = scheduler;
    this.busy = busy;
  }

  /// For one job to call between its steps. It waits while queries take every core.
  Runnable givingWay() {
    return new Runnable() {
      private long resumedAtNanos = scheduler.clock().nanos();

      @Override
      public void run() {
        Duration worked = Duration.ofNanos(scheduler.clock().nanos() - resumedAtNanos);
        Deadline latest = scheduler.after(worked.multipliedBy(REST_TO_WORK)).atMost(LONGEST_REST);
        while (busy.getAsBoolean() && !latest.passed()) {
          scheduler.pause(latest.atMost(Retry.SOON).remaining());
        }
        resumedAtNanos = scheduler.clock().nanos();
      }
    };
  }
}
