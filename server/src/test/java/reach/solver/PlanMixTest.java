package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.admission.MemoryPool;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.plan.WorkLimit;

/// Seeded mixes of plans that grow, shrink, fail and time out. The seed fixes the plans, and the
/// promises must hold however their threads interleave.
class PlanMixTest {
  private static final long MIB = 1 << 20;

  private enum Fate {
    ENDS,
    FAILS,
    TIMES_OUT_WAITING,
    TIMES_OUT_GROWING
  }

  /// What the plans themselves say that they hold, apart from the scheduler's own accounts.
  private final AtomicLong held = new AtomicLong();

  private final AtomicLong peak = new AtomicLong();

  @ParameterizedTest(name = "heap of {0} MiB, {1} places, seed {2}")
  @CsvSource({"1792,4,1", "1792,8,11", "1792,16,3", "4096,16,4", "800,8,11", "256,8,6", "64,4,7"})
  void plansWithinTheHeadroomAllEndAfterOneRun(long heapMib, int places, long seed) {
    long headroom = Math.min(WorkLimit.MAX_BYTES, heapMib * MIB / 16 * 5);
    var random = new SplittableRandom(seed);
    List<Plan> plans = Stream.generate(() -> draw(random, headroom)).limit(1_000).toList();
    runAll(plans, heapMib * MIB, places);
    plans.forEach(Plan::assertMetItsFate);
    assertThat(peak.get()).isBetween(headroom, headroom + heapMib * MIB / 4);
  }

  @ParameterizedTest(name = "heap of {0} MiB, seed {1}")
  @CsvSource({"1024,1", "256,2"})
  void onASmallHeapOnlyPlansPastTheHeadroomAreRefused(long heapMib, long seed) {
    long limit = heapMib * MIB / 8 * 5;
    var random = new SplittableRandom(seed);
    List<Plan> plans = new ArrayList<>();
    List<Plan> oversize = new ArrayList<>();
    for (long bytes : new long[] {limit / 4 * 3, limit, limit + 1, WorkLimit.MAX_BYTES}) {
      Stream.generate(() -> draw(random, limit / 2)).limit(100).forEach(plans::add);
      // An earlier step past the headroom could be refused for want of room instead.
      long half = Math.min(bytes, limit) / 2;
      oversize.add(new Plan(Fate.ENDS, new long[] {half / 2, half, bytes}));
      plans.add(oversize.getLast());
    }
    runAll(plans, heapMib * MIB, 8);
    plans.stream().filter(plan -> !oversize.contains(plan)).forEach(Plan::assertMetItsFate);
    for (Plan plan : oversize) {
      if (plan.steps[2] > Math.min(limit, WorkLimit.MAX_BYTES)) {
        assertThat(plan.refusal).isIn(Reason.TOO_LARGE);
      } else {
        assertThat(plan.refusal).isIn(null, Reason.OVERLOADED);
      }
    }
    assertThat(peak.get()).isLessThanOrEqualTo(limit);
  }

  private void runAll(List<Plan> plans, long heapBytes, int places) {
    var pool = new MemoryPool(() -> heapBytes / 8 * 5, WorkLimit.MAX_BYTES);
    var scheduler = new QueryScheduler(places, heapBytes, pool, new SimpleMeterRegistry());
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    CompletableFuture.allOf(
            plans.stream()
                .map(plan -> CompletableFuture.runAsync(() -> plan.run(scheduler), threads))
                .toArray(CompletableFuture[]::new))
        .orTimeout(2, TimeUnit.MINUTES)
        .join();
    assertThat(pool.heldBytes()).isZero();
    assertThat(scheduler.plans.heldBytes()).isZero();
    assertThat(scheduler.plans.admitted() + scheduler.plans.waiting()).isZero();
  }

  /// A third of the plans reach `mostBytes`, so that several often want it at once.
  private Plan draw(SplittableRandom random, long mostBytes) {
    long most = random.nextInt(3) == 0 ? mostBytes : mostBytes >> random.nextInt(10);
    long[] steps = random.longs(random.nextInt(2, 9), 0, most).toArray();
    steps[random.nextInt(steps.length)] = most;
    Fate[] fates = Fate.values();
    return new Plan(
        random.nextInt(4) == 0 ? fates[random.nextInt(fates.length)] : Fate.ENDS, steps);
  }

  private final class Plan {
    private final Fate fate;

    /// What it holds in all at each step.
    private final long[] steps;

    private final AtomicLong nanos = new AtomicLong();
    private final Deadline deadline = Deadline.after(nanos::get, Duration.ofSeconds(30));
    private int runs;
    private long mine;
    private @Nullable Reason refusal;

    Plan(Fate fate, long[] steps) {
      this.fate = fate;
      this.steps = steps;
    }

    void run(QueryScheduler scheduler) {
      if (fate == Fate.TIMES_OUT_WAITING) {
        nanos.set(deadline.atNanos());
      }
      try {
        var _ =
            scheduler.run(
                scheduler.plans, Arrival.now("planner"), deadline, Optional::empty, this::work);
      } catch (Refusal refused) {
        refusal = refused.reason();
      }
    }

    private boolean work(WorkLimit limit) {
      runs++;
      if (fate == Fate.TIMES_OUT_GROWING) {
        limit.holdBytes(steps[0]);
        nanos.set(deadline.atNanos());
      }
      try {
        for (long bytes : steps) {
          hold(Math.min(mine, bytes));
          limit.holdBytes(bytes);
          hold(bytes);
          LockSupport.parkNanos(20_000);
        }
        limit.checkpoint();
        if (fate == Fate.FAILS) {
          throw new Refusal(Reason.SNAPSHOT_EXPIRED, "it failed");
        }
        return true;
      } finally {
        hold(0);
      }
    }

    private void hold(long bytes) {
      peak.accumulateAndGet(held.addAndGet(bytes - mine), Math::max);
      mine = bytes;
    }

    void assertMetItsFate() {
      assertThat(runs).isEqualTo(fate == Fate.TIMES_OUT_WAITING ? 0 : 1);
      switch (fate) {
        case ENDS -> assertThat(refusal).isNull();
        case FAILS -> assertThat(refusal).isEqualTo(Reason.SNAPSHOT_EXPIRED);
        case TIMES_OUT_WAITING -> assertThat(refusal).isIn(Reason.UNAVAILABLE, Reason.OVERLOADED);
        case TIMES_OUT_GROWING -> assertThat(refusal).isEqualTo(Reason.UNAVAILABLE);
      }
    }
  }
}
