package reach.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientLagTest {
  @Test
  void aTrickleFallsBehindEvenAfterAFastStart() throws InterruptedException {
    var lag = new ClientLag();
    lag.startTransfer();
    lag.endTransfer(1 << 30);
    for (int i = 0; i < 55; i++) {
      lag.startTransfer();
      Thread.sleep(20);
      lag.endTransfer(1);
    }
    assertThat(lag.isExcessive()).as("while the gateway is not waiting for it").isFalse();
    lag.startTransfer();
    assertThat(lag.isExcessive()).isTrue();
  }
}
