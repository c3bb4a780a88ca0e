package reach.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.runtime.Scheduler;

/// Scrubs a node's replicas in short turns, and rests after each. A turn takes longer on a busy
/// node, and so does its rest.
final class Scrubber {
  private static final Duration TURN = Duration.ofMillis(20);

  /// It rests this many times as long as it worked.
  private static final int ROUTINE_REST = 50;

  /// The same, for files that are not verified yet, or are suspected. The log and repairs wait for
  /// those.
  private static final int URGENT_REST = 2;

  private final Scheduler scheduler;
  private final Supplier<List<ScrubSchedule>> replicas;
  private Deadline nextRoutine;
  private int turns;

  Scrubber(Scheduler scheduler, Supplier<List<ScrubSchedule>> replicas) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    nextRoutine = scheduler.after(Duration.ZERO);
  }

  /// Takes a turn if one is due, and returns how long to rest.
  Duration turn() throws IOException {
    List<ScrubSchedule> due = replicas.get().stream().filter(ScrubSchedule::isDue).toList();
    List<ScrubSchedule> urgent = due.stream().filter(ScrubSchedule::isUrgent).toList();
    if (!urgent.isEmpty()) {
      return workOnNext(urgent).multipliedBy(URGENT_REST);
    }
    if (due.isEmpty() || !nextRoutine.passed()) {
      return ReplicaManager.PERIOD;
    }
    Duration took = workOnNext(due);
    nextRoutine = scheduler.after(took.multipliedBy(ROUTINE_REST));
    return Duration.ZERO;
  }

  /// Returns how long it took.
  private Duration workOnNext(List<ScrubSchedule> waiting) throws IOException {
    ScrubSchedule replica = waiting.get(Math.floorMod(turns++, waiting.size()));
    long start = scheduler.clock().nanos();
    Deadline end = scheduler.after(TURN);
    boolean urgent = replica.isUrgent();
    do {
      replica.step();
    } while (replica.isDue() && replica.isUrgent() == urgent && !end.passed());
    return Duration.ofNanos(scheduler.clock().nanos() - start);
  }
}
