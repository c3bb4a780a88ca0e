package reach.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.gateway.batch.Backlog.Ticket;

class BacklogTest {
  private long nanos;
  private boolean parserIsBusy = true;
  private final Backlog backlog = new Backlog(() -> nanos, 1, () -> parserIsBusy);

  @Test
  void freshBatchesGoInTheirOrderAndStaleOnesLastWithTheNewestFirst() {
    Ticket stalest = backlog.join();
    Ticket stale = backlog.join();
    nanos += Backlog.STALE_AFTER.toNanos();
    Ticket first = backlog.join();
    Ticket second = backlog.join();

    List<Ticket> order = List.of(first, second, stale, stalest);
    for (int turn = 0; turn < order.size(); turn++) {
      assertThat(order.subList(turn + 1, order.size())).noneMatch(backlog::tryStart);
      assertThat(backlog.tryStart(order.get(turn))).isTrue();
      backlog.leave(order.get(turn));
    }
    assertThat(backlog.isEmpty()).isTrue();
  }

  @Test
  void aTurnIsKeptWhileTheParserIsBusyAndLostByASlowUpload() {
    Ticket slow = backlog.join();
    Ticket next = backlog.join();
    Ticket last = backlog.join();
    assertThat(backlog.tryStart(slow)).isTrue();
    nanos += Backlog.IDLE_GAP.toNanos();
    assertThat(backlog.tryStart(next)).isFalse();

    parserIsBusy = false;
    assertThat(backlog.tryStart(next)).isTrue();
    assertThat(backlog.tryStart(last)).isFalse();
    backlog.leave(next);
    assertThat(backlog.tryStart(last)).isTrue();
  }
}
