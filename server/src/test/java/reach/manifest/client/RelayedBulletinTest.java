package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.NodeConfig;
import reach.manifest.Bulletin;
import reach.manifest.Configs;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;

/// A gateway that gets no heartbeats, and has the leader's bulletin from another node.
class RelayedBulletinTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Bulletin SERVABLE =
      new Bulletin("n0", Progress.START, 0, List.of(), false, null, null);

  private final NodeConfig config = Configs.ofVoters(3);
  private final ManifestClient manifest =
      new ManifestClient(
          config,
          new MemoryCatalog(new ManifestMachine(config)::apply),
          Hedgers.over(new LocalNetwork().join(new Address("node", 1))),
          (_, _, _) -> {});

  @BeforeEach
  void missHeartbeats() {
    await().atMost(PATIENCE).until(manifest::missesHeartbeats);
  }

  @Test
  void aRelayedBulletinIsDroppedIfANewEraBeginsWhileItIsFetched() {
    manifest.hearRelayed(
        () -> {
          manifest.noteNewEra();
          return SERVABLE;
        });
    assertThat(manifest.unservable()).isPresent();

    manifest.hearRelayed(() -> SERVABLE);
    assertThat(manifest.unservable()).isEmpty();
  }

  /// It may be older than a revocation.
  @Test
  void aRelayedBulletinDoesNotKeepTheTokensFresh() {
    manifest.head(Deadline.after(PATIENCE));
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              manifest.hearRelayed(() -> SERVABLE);
              return manifest.tokensAreOld();
            });
  }
}
