package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.base.Clock;
import reach.base.Reason;
import reach.base.Refusal;

class SlotsTest {
  private final Slots slots = new Slots();
  private final Floods floods = new Floods(Clock.SYSTEM);

  @Test
  void queryThatTimesOutInLineGivesUpItsPlace() {
    List<Slots.Slot> held = Stream.generate(this::takeNow).limit(4).toList();
    assertThatThrownBy(this::takeNow).hasFieldOrPropertyWithValue("reason", Reason.UNAVAILABLE);
    held.getFirst().close();
    held.getFirst().close();
    assertThat(takeNow()).isNotNull();
    assertThatThrownBy(this::takeNow).hasFieldOrPropertyWithValue("reason", Reason.UNAVAILABLE);
  }

  @Test
  void heavyQueriesLeaveTheirSlotsToLightOnes() {
    List<Slots.Slot> held = Stream.generate(this::takeNow).limit(4).toList();
    held.get(0).becomeHeavy();
    held.get(1).becomeHeavy();
    assertThatThrownBy(held.get(2)::becomeHeavy).hasMessageContaining("behind other queries");
    assertThat(Stream.generate(this::takeNow).limit(3).toList()).hasSize(3);
  }

  @Test
  void longerLineGetsMoreSlots() {
    Queue<Slots.Slot> working = new ConcurrentLinkedQueue<>();
    for (int i = 0; i < 40; i++) {
      Thread.startVirtualThread(
          () -> working.add(slots.take(Duration.ZERO, floods.allow(Duration.ofMinutes(1)))));
    }
    await().until(() -> working.size() == 10);
    for (int done = 0; done < 40; done++) {
      await().pollInterval(Duration.ofMillis(1)).until(() -> !working.isEmpty());
      assertThat(working).hasSizeLessThanOrEqualTo(10);
      working.remove().close();
    }
  }

  @Test
  void floodRefusesThoseInAStalledLineAndFreesTheirPlaces() {
    List<Slots.Slot> held = Stream.generate(this::takeNow).limit(4).toList();
    Floods.Allowance allowance = floods.allow(Duration.ofMillis(30));
    floods.note();
    assertThatThrownBy(() -> slots.take(Duration.ZERO, allowance))
        .hasFieldOrPropertyWithValue("reason", Reason.OVERLOADED);
    held.getFirst().close();
    assertThat(takeNow()).isNotNull();
  }

  @Test
  void longLineRefusesEarlyThoseThatWouldEndTooLate() {
    assertThat(servedOf300(200, _ -> {})).isBetween(100, 200);
  }

  @Test
  void longLineRefusesNobodyWhoCanEndInTime() {
    assertThat(servedOf300(660, _ -> {})).isEqualTo(300);
  }

  @Test
  void floodKeepsTheLineToAThirdOfTheTimeout() {
    assertThat(servedOf300(660, Floods::note)).isBetween(110, 220);
  }

  /// They all come at once, and one ends each minute.
  private int servedOf300(int timeoutMinutes, Consumer<Floods> onArrival) {
    AtomicLong now = new AtomicLong();
    Floods simulated = new Floods(now::get);
    Floods.Allowance allowance = simulated.allow(Duration.ofMinutes(timeoutMinutes));
    onArrival.accept(simulated);
    Queue<Slots.Slot> working = new ConcurrentLinkedQueue<>();
    Queue<Reason> refused = new ConcurrentLinkedQueue<>();
    Runnable query =
        () -> {
          try {
            working.add(slots.take(Duration.ZERO, allowance));
          } catch (Refusal refusal) {
            refused.add(refusal.reason());
          }
        };
    List<Thread> queries =
        Stream.generate(() -> Thread.startVirtualThread(query)).limit(300).toList();
    await().until(() -> queries.stream().noneMatch(q -> q.getState() == Thread.State.RUNNABLE));
    int served = 0;
    for (; served + refused.size() < 300; served++) {
      int done = served;
      await()
          .pollInterval(Duration.ofMillis(1))
          .until(() -> !working.isEmpty() || done + refused.size() == 300);
      now.addAndGet(Duration.ofMinutes(1).toNanos());
      Optional.ofNullable(working.poll()).ifPresent(Slots.Slot::close);
    }
    assertThat(refused).isSubsetOf(Reason.OVERLOADED);
    return served;
  }

  private Slots.Slot takeNow() {
    return slots.take(Duration.ZERO, floods.allow(Duration.ZERO));
  }
}
