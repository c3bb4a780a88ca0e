package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SwitchboardTest {
  @Test
  void oneWayCutHoldsOnlyThatDirectionUntilHealed() throws Exception {
    int port = TestPorts.reserve();
    try (var network = new Switchboard(() -> Map.of("a", ProcessHandle.current().pid()));
        var server = new ServerSocket(port, 1, Switchboard.BEHIND)) {
      network.relay("b", port, false);
      try (var a = new Socket(Switchboard.FRONT, port);
          Socket b = server.accept()) {
        network.cut(List.of("a"), List.of("b"));
        a.getOutputStream().write(1);
        b.getOutputStream().write(2);
        assertThat(a.getInputStream().read()).isEqualTo(2);
        b.setSoTimeout(500);
        assertThatThrownBy(b.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

        network.heal(true);
        b.setSoTimeout(0);
        assertThat(b.getInputStream().read()).isEqualTo(1);
      }
    }
  }

  @Test
  void aBlockEndsOnlyTheConnectionsThatItsCallerDialled() throws Exception {
    int port = TestPorts.reserve();
    try (var network = new Switchboard(() -> Map.of("a", ProcessHandle.current().pid()));
        var server = new ServerSocket(port, 1, Switchboard.BEHIND)) {
      network.relay("b", port, false);
      try (var a = new Socket(Switchboard.FRONT, port);
          Socket b = server.accept()) {
        network.block(List.of("b"), List.of(port), Switchboard.Block.RESET);
        b.getOutputStream().write(1);
        assertThat(a.getInputStream().read()).isEqualTo(1);

        network.block(List.of("a"), List.of(port), Switchboard.Block.RESET);
        b.getOutputStream().write(2);
        assertThat(a.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void aThinLinkIsSharedAndSavesNoIdleTime() {
    var link = new Throttle(1_000);
    long now = System.nanoTime();
    assertThat(link.reserve(500, now)).hasMillis(500);
    assertThat(link.reserve(250, now)).hasMillis(750);
    assertThat(link.reserve(250, now + 9_000_000_000L)).hasMillis(250);
  }
}
