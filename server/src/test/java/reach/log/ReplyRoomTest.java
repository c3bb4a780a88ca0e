package reach.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.SystemScheduler;

class ReplyRoomTest {
  private static final byte[] REPLY = {1};

  private final ReplyRoom room = new ReplyRoom(new SystemScheduler(), 10);
  private final Deadline now = Deadline.after(Duration.ZERO);

  @Test
  void repliesThatFitAreMadeTogether() {
    assertThat(room.make(6, now, () -> room.make(4, now, () -> REPLY))).isEqualTo(REPLY);
  }

  @Test
  void aReplyThatDoesNotFitIsRefusedAtItsDeadlineAndNoRoomIsLost() {
    assertThatThrownBy(() -> room.make(6, now, () -> room.make(5, now, () -> REPLY)))
        .isInstanceOf(Refusal.class)
        .hasFieldOrPropertyWithValue("reason", Reason.UNAVAILABLE);
    assertThat(room.make(11, now, () -> REPLY)).isEqualTo(REPLY);
  }
}
