package reach.solver;

import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import reach.admission.AdmissionQueue;
import reach.admission.HeapShares;
import reach.admission.MemoryPool;
import reach.admission.Offload;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.plan.WorkLimit;
import reach.runtime.Timing;

/// Runs each query within a reservation of memory.
///
/// A query starts in the queue for its kind. If it turns out to need much memory or processor time,
/// it moves to the queue for large queries, where it cannot hold up small ones. A query never waits
/// while it holds memory: if there is no room to grow or move, it drops everything, waits for the
/// larger reservation in its original place, and runs again.
///
/// Running again wastes work, and a queue that holds many ordinary plans starves them. So the
/// limits are above what nearly all plans need, and up to half of the places for plans may be kept
/// by those that are only slow. See journal/dear-plans.md.
final class QueryScheduler {
  static final long FIRST_BYTES = 16L << 20;
  static final long SMALL_BYTES = 160L << 20;
  private static final Duration SMALL_CPU_TIME = Duration.ofSeconds(1);

  /// In a queue this long, every query would start just before its deadline, and none would end. So
  /// those that have only a third of their time left are refused. That also leaves a margin for the
  /// seconds that their clients spent connecting.
  static final int LONG_QUEUE = 32;

  private static final int TIME_PER_RESERVE = 3;

  /// The gateway bounds how many queries there are.
  private static final int ANY_NUMBER = Integer.MAX_VALUE;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final AdmissionQueue searches;
  final AdmissionQueue counts;
  final AdmissionQueue plans;
  final AdmissionQueue large;

  /// A permit for each slow plan that may stay among the small ones.
  private final Semaphore slowPlans;

  QueryScheduler(int plansAtOnce, long heapBytes, MeterRegistry meters) {
    slowPlans = new Semaphore(plansAtOnce / 2);
    MemoryPool pool = HeapShares.REQUESTS;
    searches = new AdmissionQueue("searches", 4, ANY_NUMBER, heapBytes / 16, pool);
    counts = new AdmissionQueue("counts", 6, ANY_NUMBER, heapBytes / 16, pool);
    plans =
        new AdmissionQueue(
            "plans",
            waiting -> Concurrency.withQueue(plansAtOnce, waiting),
            ANY_NUMBER,
            heapBytes / 16 * 6,
            pool);
    large = new AdmissionQueue("large queries", 8, ANY_NUMBER, heapBytes / 16 * 4, pool);
    for (AdmissionQueue queue : List.of(searches, counts, plans, large)) {
      queue.report(meters, "reach.solver", "queue");
    }
  }

  <A> A run(AdmissionQueue queue, Deadline deadline, Function<WorkLimit, A> work) {
    return run(queue, deadline, Optional::empty, work);
  }

  /// @param obstacle what holds up the queries ahead, if it is not load; it must not block
  /// @param work runs on a platform thread, perhaps more than once
  <A> A run(
      AdmissionQueue queue,
      Deadline deadline,
      Supplier<Optional<Refusal>> obstacle,
      Function<WorkLimit, A> work) {
    return new Task(queue, deadline, obstacle).run(work);
  }

  /// Ends a run that must wait for a larger reservation.
  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoRoom() {
      super(null, null, false, false);
    }
  }

  /// One query, through all its runs.
  private final class Task implements AdmissionQueue.Request, WorkLimit {
    private final long arrivalNanos = System.nanoTime();
    private final Deadline deadline;
    private final Duration reserve;
    private final Supplier<Optional<Refusal>> obstacle;
    private AdmissionQueue queue;
    private long wantedBytes = FIRST_BYTES;
    private boolean metLongQueue;
    private long startCpuNanos;
    private boolean staysThoughSlow;

    /// What this run began with, and keeps to its end.
    private long leastBytes;

    @SuppressWarnings("NullAway.Init") // Set before each run.
    private AdmissionQueue.Reservation reservation;

    Task(AdmissionQueue queue, Deadline deadline, Supplier<Optional<Refusal>> obstacle) {
      this.obstacle = obstacle;
      this.queue = queue;
      this.deadline = deadline;
      reserve = deadline.remaining().dividedBy(TIME_PER_RESERVE);
    }

    <A> A run(Function<WorkLimit, A> work) {
      while (true) {
        reservation = queue.reserve(this, wantedBytes);
        leastBytes = wantedBytes;
        try {
          return Offload.call(
              () -> {
                startCpuNanos = THREADS.getCurrentThreadCpuTime();
                checkpoint();
                return work.apply(this);
              });
        } catch (NoRoom _) {
          // Doubling keeps the runs few, however gradually a query grows.
          long most = queue.equals(large) ? MAX_BYTES : SMALL_BYTES;
          wantedBytes = Math.clamp(2 * reservation.bytes(), wantedBytes, most);
        } finally {
          reservation.close();
          stopStaying();
        }
      }
    }

    @Override
    public long arrivalNanos() {
      return arrivalNanos;
    }

    @Override
    public Duration checkWait(Duration waited) {
      if (waited.compareTo(Timing.UPKEEP_PERIOD) > 0 && obstacle.get().isPresent()) {
        checkDeadline("other queries to end");
        return deadline.nextCheck();
      }
      metLongQueue |= queue.waiting() >= LONG_QUEUE;
      if (metLongQueue && deadline.remaining().compareTo(reserve) <= 0) {
        throw new Refusal(
            Reason.OVERLOADED, "too many queries are waiting for this one to end in time");
      }
      deadline.check("other queries to end");
      return deadline.nextCheck();
    }

    @Override
    public void holdBytes(long total) {
      if (total > MAX_BYTES) {
        throw new Refusal(
            Reason.TOO_LARGE,
            "the query needs %d MiB, and the limit is %d"
                .formatted(Math.ceilDiv(total, 1 << 20), MAX_BYTES >> 20));
      }
      wantedBytes = Math.max(wantedBytes, total);
      if (total > SMALL_BYTES && !moveToLarge()) {
        throw noRoomAmongLarge();
      }
      if (!reservation.tryGrowTo(total)) {
        throw new NoRoom();
      }
      if (queue.equals(plans) && total < reservation.bytes()) {
        reservation.shrinkTo(Math.max(total, leastBytes));
      }
    }

    /// Processor time tells a dear query from a cheap one on a busy machine, which the clock
    /// cannot.
    @Override
    public void checkpoint() {
      checkDeadline("the query to end");
      long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
      if (cpuNanos > SMALL_CPU_TIME.toNanos() && !moveToLarge() && !staysThoughSlow) {
        staysThoughSlow = queue.equals(plans) && slowPlans.tryAcquire();
        if (!staysThoughSlow) {
          throw noRoomAmongLarge();
        }
      }
    }

    private void checkDeadline(String awaited) {
      if (deadline.passed()) {
        obstacle
            .get()
            .ifPresent(
                cause -> {
                  throw new Refusal(cause.reason(), cause.detail());
                });
      }
      deadline.check(awaited);
    }

    /// Says whether it is among the large queries now.
    private boolean moveToLarge() {
      if (!queue.equals(large)) {
        large
            .tryReserve(this, wantedBytes)
            .ifPresent(
                moved -> {
                  reservation.close();
                  stopStaying();
                  reservation = moved;
                  queue = large;
                });
      }
      return queue.equals(large);
    }

    private NoRoom noRoomAmongLarge() {
      queue = large;
      return new NoRoom();
    }

    private void stopStaying() {
      if (staysThoughSlow) {
        staysThoughSlow = false;
        slowPlans.release();
      }
    }
  }
}
