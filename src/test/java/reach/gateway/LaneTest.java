package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class LaneTest {
  @Test
  void aFullLaneWithNoQueueRefuses() {
    var lane = new Lane("things", 2, 0, 100, LongUnaryOperator.identity());
    try (var _ = lane.enter(60, () -> {}, () -> {})) {
      assertThatThrownBy(() -> lane.enter(41, () -> {}, () -> {})).hasMessageContaining("no room");
      try (var _ = lane.enter(0, () -> {}, () -> {})) {
        assertThatThrownBy(() -> lane.enter(0, () -> {}, () -> {})).hasMessageContaining("no room");
      }
    }
    assertThat(lane.heldBytes()).isZero();
  }

  @Test
  void onlyTheOldestRequestMayOverdraw() {
    var lane = new Lane("things", 2, 0, 100, LongUnaryOperator.identity());
    try (var oldest = lane.enter(10, () -> {}, () -> {});
        var newer = lane.enter(10, () -> {}, () -> {})) {
      oldest.need(500);
      assertThatThrownBy(() -> newer.need(11)).hasMessageContaining("no room");
      oldest.keep(20);
      newer.need(80);
      assertThat(lane.heldBytes()).isEqualTo(100);
    }
  }

  @Test
  void aTrickleIsDisconnectedEvenAfterAFastStart() throws InterruptedException {
    var lane = new Lane("things", 1, 1, 0, _ -> 0);
    var disconnected = new AtomicBoolean();
    CompletableFuture<Lane.Ticket> newcomer;
    try (var trickle = lane.enter(0, () -> disconnected.set(true), () -> {})) {
      trickle.startTransfer();
      trickle.endTransfer(1 << 30);
      newcomer = CompletableFuture.supplyAsync(() -> lane.enter(0, () -> {}, () -> {}));
      while (!disconnected.get() && !newcomer.isDone()) {
        trickle.startTransfer();
        Thread.sleep(20);
        trickle.endTransfer(1);
      }
    }
    assertThat(disconnected).isTrue();
    newcomer.join().close();
  }
}
