package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.admission.AdmissionQueue;
import reach.base.Deadline;
import reach.base.Reason;
import reach.plan.WorkLimit;

class QuerySchedulerTest {
  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES = 1_600 * MIB;
  private static final long SEED = 11;
  private static final int PLANS_AT_ONCE = 8;

  private QueryScheduler scheduler =
      new QueryScheduler(PLANS_AT_ONCE, HEAP_BYTES, new SimpleMeterRegistry());
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final AtomicLong nanos = new AtomicLong();
  private final Deadline deadline = Deadline.after(nanos::get, Duration.ofSeconds(30));

  @AfterEach
  void release() {
    released.complete(null);
  }

  /// @param share the MiB that small plans may hold together, which is three eighths of the heap
  @ParameterizedTest
  @ValueSource(ints = {300, 600})
  void aThousandPlansOfAnySizeAllEndWithinTheBudgets(int share) {
    scheduler = new QueryScheduler(PLANS_AT_ONCE, share * MIB / 3 * 8, new SimpleMeterRegistry());
    var random = new SplittableRandom(SEED);
    var held = new AtomicLong();
    var peak = new AtomicLong();
    List<CompletableFuture<Boolean>> plans =
        random
            .longs(1_000, 0, 10)
            .map(power -> MIB << power)
            .mapToObj(bytes -> start(limit -> growInSteps(limit, bytes, held, peak)))
            .toList();
    assertThat(plans).as("seed %d", SEED).allMatch(CompletableFuture::join);
    assertThat(peak.get()).isBetween(WorkLimit.MAX_BYTES, WorkLimit.MAX_BYTES + share * MIB);
    assertThat(scheduler.plans.heldBytes() + scheduler.large.heldBytes()).isZero();
  }

  @Test
  void smallPlansGetTheirShareOfTheHeapAndNoMore() {
    expectRoomFor(6, 100 * MIB, scheduler.plans);
  }

  @Test
  void largePlansGetTheirShareOfTheHeapAndNoMore() {
    expectRoomFor(2, 200 * MIB, scheduler.large);
  }

  /// Starts plans one at a time, so that the queue is filled to the byte before the last comes.
  private void expectRoomFor(int count, long bytes, AdmissionQueue queue) {
    for (int started = 1; started <= count; started++) {
      long held = started * bytes;
      var _ = start(limit -> holdUntilReleased(limit, bytes));
      await().until(() -> queue.heldBytes() == held);
    }
    CompletableFuture<Boolean> last = start(limit -> limit.holdBytes(bytes));
    await().until(() -> queue.waiting() == 1 || last.isDone());
    assertThat(last).isNotDone();
    assertThat(queue.heldBytes()).isEqualTo(count * bytes);
    release();
    assertThat(last.join()).isTrue();
  }

  @Test
  void largePlansWaitWithoutMemoryAndSmallOnesPassThem() {
    List<CompletableFuture<Boolean>> large =
        start(80, limit -> holdUntilReleased(limit, WorkLimit.MAX_BYTES));
    await().until(() -> scheduler.large.waiting() == 79);
    assertThat(scheduler.plans.heldBytes()).isZero();
    assertThat(start(limit -> limit.holdBytes(QueryScheduler.SMALL_BYTES)).join()).isTrue();
    release();
    assertThat(large).allMatch(CompletableFuture::join);
  }

  @Test
  void aPlanThatComputesForLongLeavesTheQueueOfSmallOnes() {
    CompletableFuture<Boolean> dear =
        start(
            limit -> {
              while (true) {
                limit.checkpoint();
              }
            });
    await().atMost(Duration.ofMinutes(1)).until(() -> scheduler.large.admitted() == 1);
    await().until(() -> scheduler.plans.admitted() == 0);
    nanos.set(deadline.atNanos());
    assertRefused(dear, Reason.UNAVAILABLE);
  }

  @Test
  void slowPlansKeepAtMostHalfOfThePlacesWhileLargeOnesFillTheirQueue() {
    var _ = start(limit -> holdUntilReleased(limit, WorkLimit.MAX_BYTES));
    await().until(() -> scheduler.large.admitted() == 1);
    var runs = new AtomicLong();
    int half = PLANS_AT_ONCE / 2;
    List<CompletableFuture<Boolean>> slow =
        start(
            half + 1,
            limit -> {
              runs.incrementAndGet();
              while (!released.isDone()) {
                limit.checkpoint();
              }
            });
    await().atMost(Duration.ofMinutes(2)).until(() -> scheduler.large.waiting() == 1);
    assertThat(scheduler.plans.admitted()).isEqualTo(half);
    assertThat(start(_ -> {}).join()).isTrue();
    release();
    assertThat(slow).allMatch(CompletableFuture::join);
    assertThat(runs).hasValue(half + 2);
  }

  @Test
  void aPlanGivesBackMemoryThatItNoLongerHolds() {
    var _ =
        start(
            limit -> {
              limit.holdBytes(QueryScheduler.SMALL_BYTES);
              holdUntilReleased(limit, 2 * QueryScheduler.FIRST_BYTES);
            });
    await().until(() -> scheduler.plans.heldBytes() == 2 * QueryScheduler.FIRST_BYTES);
  }

  @Test
  void searchesAndCountsPassPlans() {
    List<CompletableFuture<Boolean>> plans = start(80, _ -> released.join());
    await().until(() -> scheduler.plans.admitted() + scheduler.plans.waiting() == 80);
    assertThat(scheduler.<String>run(scheduler.searches, deadline, _ -> "found"))
        .isEqualTo("found");
    assertThat(scheduler.<String>run(scheduler.counts, deadline, _ -> "seven")).isEqualTo("seven");
    assertThat(plans).noneMatch(Future::isDone);
  }

  /// Or it would work through them with half of the cores, while the other half are idle.
  @Test
  void aGatewayThatGetsItsNeighboursPlannersRunsTheirPlansToo() {
    var small = new QueryScheduler(4, HEAP_BYTES, new SimpleMeterRegistry());
    startAndHold(small, 20, 0);
    assertThat(small.plans.admitted()).isEqualTo(4);
    startAndHold(small, 60, 0);
    assertThat(small.plans.admitted()).isEqualTo(8);
  }

  /// Plans that run out of memory start again.
  @Test
  void aLongQueueAddsNoPlansWhileMemoryIsShort() {
    var small = new QueryScheduler(4, HEAP_BYTES, new SimpleMeterRegistry());
    startAndHold(small, 4, 100 * MIB);
    await().until(() -> small.plans.heldBytes() == 400 * MIB);
    startAndHold(small, 76, 0);
    assertThat(small.plans.admitted()).isEqualTo(4);
  }

  @Test
  void aLongQueueRefusesPlansBeforeTheirDeadline() {
    List<CompletableFuture<Boolean>> running = start(PLANS_AT_ONCE, _ -> released.join());
    await().until(() -> scheduler.plans.admitted() == running.size());
    List<CompletableFuture<Boolean>> waiting = start(100, _ -> {});
    await().until(() -> scheduler.plans.waiting() == waiting.size());
    nanos.set(Duration.ofSeconds(26).toNanos());
    await().until(() -> scheduler.plans.waiting() < QueryScheduler.LONG_QUEUE);
    assertRefused(waiting.stream().filter(Future::isDone).findAny().get(), Reason.OVERLOADED);
  }

  @Test
  void aShortQueueLetsPlansWaitUntilTheirDeadline() {
    List<CompletableFuture<Boolean>> running = start(PLANS_AT_ONCE, _ -> released.join());
    await().until(() -> scheduler.plans.admitted() == running.size());
    CompletableFuture<Boolean> waiting = start(_ -> {});
    await().until(() -> scheduler.plans.waiting() == 1);
    nanos.set(deadline.atNanos());
    assertRefused(waiting, Reason.UNAVAILABLE);
  }

  @Test
  void aPlanPastTheHardBoundIsRefused() {
    assertRefused(start(limit -> limit.holdBytes(WorkLimit.MAX_BYTES + 1)), Reason.TOO_LARGE);
  }

  private static void growInSteps(WorkLimit limit, long bytes, AtomicLong held, AtomicLong peak) {
    long mine = 0;
    try {
      while (mine < bytes) {
        limit.holdBytes(mine + bytes / 8);
        mine += bytes / 8;
        peak.accumulateAndGet(held.addAndGet(bytes / 8), Math::max);
      }
    } finally {
      held.addAndGet(-mine);
    }
  }

  private void holdUntilReleased(WorkLimit limit, long bytes) {
    limit.holdBytes(bytes);
    released.join();
  }

  private void startAndHold(QueryScheduler at, int count, long bytes) {
    int before = at.plans.admitted() + at.plans.waiting();
    for (int i = 0; i < count; i++) {
      var _ = start(at, limit -> holdUntilReleased(limit, bytes));
    }
    await().until(() -> at.plans.admitted() + at.plans.waiting() == before + count);
  }

  private static void assertRefused(CompletableFuture<?> plan, Reason reason) {
    assertThatThrownBy(plan::join).cause().hasFieldOrPropertyWithValue("reason", reason);
  }

  private List<CompletableFuture<Boolean>> start(int count, Consumer<WorkLimit> work) {
    return Stream.generate(() -> start(work)).limit(count).toList();
  }

  private CompletableFuture<Boolean> start(Consumer<WorkLimit> work) {
    return start(scheduler, work);
  }

  private CompletableFuture<Boolean> start(QueryScheduler at, Consumer<WorkLimit> work) {
    return CompletableFuture.supplyAsync(
        () ->
            at.run(
                at.plans,
                deadline,
                limit -> {
                  work.accept(limit);
                  return true;
                }),
        Thread::startVirtualThread);
  }
}
