package reach.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reach.api.Fence;

class SenderTest {
  @Test
  void aChangeBeganWithItsFirstUnansweredAttemptUnlessTheMarksHaveFallenSince() {
    var sender = new Sender();
    Fence first = sender.fence(9_000, null, 0);
    assertThat(sender.fence(9_500, sender.fence(9_200, first, 1), 2).began()).isEqualTo(9_000);
    assertThat(sender.fence(10, first, 1).began()).isEqualTo(10);
  }
}
