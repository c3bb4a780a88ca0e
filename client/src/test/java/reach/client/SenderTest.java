package reach.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SenderTest {
  @Test
  void aSenderBeginsOnceInAClusterThatWasRebuiltWithLowerMarks() {
    var sender = new Sender();
    assertThat(sender.fence(9_000, 0).began()).isEqualTo(9_000);
    assertThat(sender.fence(10, 0).began()).isEqualTo(10);
    assertThat(sender.fence(20, 0).began()).isEqualTo(10);
  }
}
