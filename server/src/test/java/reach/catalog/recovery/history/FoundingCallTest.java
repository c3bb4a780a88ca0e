package reach.catalog.recovery.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.sketch.Sharding;

class FoundingCallTest {
  @Test
  void anOrderThatReachesNoLeaderSaysWhy(@TempDir Path dir) {
    var self = new Member("n0", List.of(Role.values()), "n0", "127.0.0.1", 10);
    var config =
        new NodeConfig(
            "test",
            self,
            List.of(self),
            new Sharding(6, 3),
            self.host(),
            false,
            dir,
            dir,
            3600,
            60);
    var transport = new LocalNetwork().join(self.rpc());
    transport.serve(
        FoundingCall.METHOD,
        (_, _) -> {
          throw new Refusal(Reason.UNAVAILABLE, "it needs a newer release");
        });
    var call = new FoundingCall(Host.of(config, transport, new SimpleMeterRegistry()));

    assertThatThrownBy(() -> call.found("key", Deadline.after(Duration.ZERO)))
        .hasMessageContainingAll("it needs a newer release", "n0");
  }
}
