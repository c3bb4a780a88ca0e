package reach.manifest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.NodeConfig;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;

/// A node that knows a token, and then gets no answer from its three voters.
class MonitorTokenTest {
  private final NodeConfig config = Configs.ofVoters(3);
  private final LocalNetwork network = new LocalNetwork();
  private final MemoryCatalog catalog = new MemoryCatalog(new ManifestMachine(config)::apply);
  private final ManifestClient manifest =
      new ManifestClient(
          config, catalog, Hedgers.over(network.join(new Address("node", 1))), (_, _, _) -> {});
  private String secret = "";

  @BeforeEach
  void issueTokenAndLoseTheCatalog() {
    config.voters().forEach(voter -> network.join(voter.rpc()));
    secret =
        new Administration(manifest).createToken("monitor", Token.Role.PLANNER, () -> {}, soon());
    manifest.head(Deadline.after(Duration.ofMinutes(1)));
    catalog.setDown(true);
    await().until(manifest::tokensAreOld);
  }

  @Test
  void itIsRefusedWhileTheVotersAreOnlySlow() {
    network.kill(voter(0));
    assertThatThrownBy(this::authenticate).isInstanceOf(Refusal.class);
  }

  @Test
  void itIsRefusedWhileTheNodeIsCutOffFromVotersThatCouldRevokeIt() {
    config.voters().forEach(voter -> network.pause(voter.rpc()));
    assertThatThrownBy(this::authenticate).isInstanceOf(Refusal.class);
  }

  @Test
  void itIsRefusedIfTheLeaderHadAnnouncedAChangeThatTheNodeLacks() {
    long newer = manifest.layout().view().version() + 1;
    manifest.hear(new Bulletin("n0", Progress.START, newer, List.of(), false, null, null));
    config.voters().forEach(voter -> network.kill(voter.rpc()));
    assertThatThrownBy(this::authenticate).isInstanceOf(Refusal.class);
  }

  private Optional<Token> authenticate() {
    return new Authenticator(manifest).authenticateMonitor(secret, soon());
  }

  private Address voter(int number) {
    return config.voters().get(number).rpc();
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(3));
  }
}
