package reach.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import reach.admission.AdmissionQueue.Forecast;
import reach.admission.AdmissionQueue.Headroom;
import reach.admission.AdmissionQueue.Reservation;

class AdmissionQueueTest {
  private static final Semaphore WAITS = new Semaphore(0);

  private final MemoryPool pool = new MemoryPool(() -> 550, 0);
  private final AdmissionQueue queue = new AdmissionQueue("things", 3, 2, 100, pool);

  private record Patient(String token, long arrivalNanos) implements AdmissionQueue.Request {
    Patient(long arrivalNanos) {
      this("a", arrivalNanos);
    }

    @Override
    public Duration checkWait(Duration waited, Supplier<Optional<Forecast>> forecast) {
      return Duration.ofSeconds(1);
    }
  }

  private record Watched(String token, long arrivalNanos) implements AdmissionQueue.Request {
    Watched(long arrivalNanos) {
      this("a", arrivalNanos);
    }

    @Override
    public Duration checkWait(Duration waited, Supplier<Optional<Forecast>> forecast) {
      WAITS.release();
      return Duration.ofMinutes(1);
    }
  }

  private record Impatient(String token, long arrivalNanos) implements AdmissionQueue.Request {
    Impatient(long arrivalNanos) {
      this("a", arrivalNanos);
    }

    @Override
    public Duration checkWait(Duration waited, Supplier<Optional<Forecast>> forecast) {
      throw new UnsupportedOperationException("will not wait");
    }
  }

  @Test
  void bothTheCountAndTheBytesAreBounded() {
    try (var _ = queue.reserve(new Impatient(1), 60)) {
      assertThatThrownBy(() -> queue.reserve(new Impatient(2), 41)).hasMessage("will not wait");
      try (var _ = queue.reserve(new Impatient(3), 40);
          var _ = queue.reserve(new Impatient(4), 0)) {
        assertThatThrownBy(() -> queue.reserve(new Impatient(5), 0)).hasMessage("will not wait");
      }
    }
    assertThat(queue.heldBytes() + queue.admitted() + queue.waiting()).isZero();
  }

  @Test
  void aRequestLargerThanTheBudgetIsNotOvertakenAndRunsAlone() {
    Reservation first = queue.reserve(new Patient(1), 10);
    CompletableFuture<Reservation> large = queued(2, 500);
    CompletableFuture<Reservation> small = queued(3, 1);
    first.close();
    try (var _ = large.join()) {
      assertThat(queue.heldBytes()).isEqualTo(500);
    }
    assertThat(small.join().bytes()).isEqualTo(1);
  }

  @Test
  void aFullQueueRefusesAtOnceAndIsThenOverloaded() {
    long start = System.nanoTime();
    Reservation first = queue.reserve(new Patient(1), 100);
    CompletableFuture<Reservation> second = queued(2, 1);
    CompletableFuture<Reservation> third = queued(3, 1);
    assertThat(queue.overloadedSince(start)).isFalse();
    assertThatThrownBy(() -> queue.reserve(new Patient(4), 1)).hasMessageContaining("no room");
    assertThat(queue.overloadedSince(start)).isTrue();
    first.close();
    assertThat(second.join().bytes() + third.join().bytes()).isEqualTo(2);
  }

  @Test
  void waitingTokensTakeTurns() {
    Reservation running = queue.reserve(new Patient(1), 550);
    CompletableFuture<Reservation> second = queued("a", 2, 550);
    CompletableFuture<Reservation> other = queued("b", 4, 550);
    running.close();
    CompletableFuture<Reservation> third = queued("a", 3, 550);
    second.join().close();
    await().until(other::isDone);
    assertThat(third).isNotDone();
    other.join().close();
    third.join().close();
  }

  @Test
  void aFullQueueRefusesTheTokenWithMostWaiting() {
    Reservation running = queue.reserve(new Patient(1), 550);
    CompletableFuture<Reservation> second = queued(2, 1);
    CompletableFuture<Reservation> third = queued(3, 1);
    var other = CompletableFuture.supplyAsync(() -> queue.reserve(new Patient("b", 4), 1));
    await().until(third::isDone);
    assertThatThrownBy(third::join).hasMessageContaining("no room");
    running.close();
    assertThat(second.join().bytes() + other.join().bytes()).isEqualTo(2);
  }

  @Test
  void aTokenThatFillsTheBudgetAndWaitsForMoreKeepsNoOtherOut() {
    var wide = new AdmissionQueue("wide", 10, 2, 1_000, new MemoryPool(() -> 10_000, 0));
    try (var oldest = wide.reserve(new Impatient(1), 0);
        var _ = wide.reserve(new Impatient(2), 1_000);
        var third = wide.reserve(new Watched(3), 0)) {
      oldest.growTo(3_000);
      CompletableFuture<Void> grown = growing(third, 1);
      try (var large = wide.reserve(new Impatient("b", 4), 0);
          var small = wide.reserve(new Impatient("c", 5), 0);
          var next = wide.reserve(new Impatient("c", 5), 0)) {
        large.growTo(500);
        assertThatThrownBy(() -> wide.reserve(new Impatient("d", 6), 100))
            .hasMessage("will not wait");
        small.growTo(10);
        next.growTo(10);
        assertThat(grown).isNotDone();
      }
    }
  }

  @Test
  void freedMemoryGoesToTheTokenWithFewestUnderWay() {
    var wide = new AdmissionQueue("wide", 10, 2, 1_000, new MemoryPool(() -> 100, 0));
    try (var first = wide.reserve(new Impatient(1), 100);
        var second = wide.reserve(new Watched(2), 0);
        var other = wide.reserve(new Watched("b", 3), 0)) {
      CompletableFuture<Void> earlier = growing(second, 60);
      CompletableFuture<Void> later = growing(other, 60);
      first.shrinkTo(0);
      assertThat(other.holds(60)).isTrue();
      later.join();
      other.shrinkTo(0);
      earlier.join();
    }
  }

  @Test
  void onlyTheOldestRequestMayOverdraw() {
    try (var oldest = queue.reserve(new Impatient(1), 10);
        var newer = queue.reserve(new Watched(2), 10)) {
      oldest.growTo(500);
      CompletableFuture<Void> grown = growing(newer, 11);
      oldest.shrinkTo(20);
      grown.join();
      newer.growTo(80);
      assertThat(queue.heldBytes()).isEqualTo(100);
      CompletableFuture<Void> overdrawn = growing(newer, 81);
      oldest.shrinkTo(19);
      overdrawn.join();
    }
    assertThat(queue.reserve(new Impatient(3), 100).bytes()).isEqualTo(100);
  }

  @Test
  void aRequestThatWasHeardLateDoesNotBecomeTheOldest() {
    try (var oldest = queue.reserve(new Impatient(2), 10);
        var late = queue.reserve(new Impatient(1), 10)) {
      oldest.growTo(200);
      assertThatThrownBy(() -> late.growTo(11)).hasMessage("will not wait");
    }
  }

  @Test
  void noOtherRequestGrowsIntoTheHeadroom() {
    var shared = new MemoryPool(() -> 1_000, 400);
    var owners = new AdmissionQueue("owners", _ -> 3, 2, 1_000, shared, Headroom.OWNS);
    var others = new AdmissionQueue("others", 3, 2, 1_000, shared);
    var lasting = new AdmissionQueue("lasting", _ -> 3, 2, 1_000, shared, Headroom.NONE);
    try (var oldest = owners.reserve(new Impatient(1), 100);
        var _ = owners.reserve(new Impatient(2), 300);
        var _ = others.reserve(new Impatient(3), 300)) {
      for (AdmissionQueue each : List.of(owners, others, lasting)) {
        assertThatThrownBy(() -> each.reserve(new Impatient(4), 1)).hasMessage("will not wait");
      }
      oldest.growTo(400);
      assertThat(shared.heldBytes()).isEqualTo(1_000);
    }
  }

  @Test
  void classesTogetherNeverHoldMoreThanTheirPool() {
    var other = new AdmissionQueue("others", 3, 2, 100, pool);
    Reservation large = other.reserve(new Impatient(1), 500);
    try (var oldest = queue.reserve(new Watched(2), 50)) {
      assertThat(queue.reserve(new Impatient(3), 0).bytes()).isZero();
      CompletableFuture<Void> grown = growing(oldest, 51);
      CompletableFuture<Reservation> next = queued(4, 1);
      assertThat(pool.heldBytes()).isEqualTo(550);
      large.close();
      grown.join();
      assertThat(next.join().bytes()).isEqualTo(1);
    }
  }

  /// Returns once the reservation, which must be of a [Watched] request, has had to wait.
  private static CompletableFuture<Void> growing(Reservation reservation, long bytes) {
    WAITS.drainPermits();
    var grown =
        CompletableFuture.runAsync(() -> reservation.growTo(bytes), Thread::startVirtualThread);
    await().until(WAITS::tryAcquire);
    assertThat(reservation.holds(bytes)).isFalse();
    return grown;
  }

  private CompletableFuture<Reservation> queued(long arrival, long bytes) {
    return queued("a", arrival, bytes);
  }

  private CompletableFuture<Reservation> queued(String token, long arrival, long bytes) {
    int before = queue.waiting();
    var reservation =
        CompletableFuture.supplyAsync(
            () -> queue.reserve(new Patient(token, arrival), bytes), Thread::startVirtualThread);
    await().until(() -> queue.waiting() > before);
    return reservation;
  }
}
