package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.sim.Cluster.Shape;

/// What a shard node's `/readyz` goes by.
class ReadinessTest {
  /// n0-n2 vote, n0-n3 keep blocks, and n3-n6 keep replicas.
  private static final Shape FOUR_OF_EACH = new Shape(7, 3, 4, 4, 1, 2, 7);

  @Test
  void aGatewayWithNoRoomForNamesIsNotReadyAndTheStatusSaysWhy() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode gateway = cluster.node("n0");
          gateway.noRoomForNames = true;
          assertThat(gateway.roles.ready()).isFalse();
          assertThat(cluster.status().healthy()).isFalse();
          assertThat(cluster.status().warnings())
              .contains("The disk of n0 is full, fails or hangs.");
          gateway.noRoomForNames = false;
          assertThat(gateway.roles.ready()).isTrue();
        });
  }

  @Test
  void aRestartedNodeIsNotReadyUntilItCanBeCalled() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode replaced = cluster.node("n5");
          replaced.kill();
          cluster.network.unresolved.add("n5");
          replaced.start();
          for (int probe = 0; probe < 20; probe++) {
            cluster.pass(Duration.ofMillis(400));
            assertThat(replaced.roles.ready()).isFalse();
          }
          cluster.network.unresolved.clear();
          cluster.await("its return", replaced.roles::ready);
        });
  }

  @Test
  void aRestartedShardNodeIsReadyOnlyOnceItHasWhatItMissed() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode behind = cluster.node("n5");
          behind.kill();
          cluster.passSeconds(5);
          cluster.network.slowness.put("log.read", Duration.ofHours(1));
          cluster.network.slowness.put("log.follow", Duration.ofHours(1));
          behind.start();
          cluster.passSeconds(10);
          assertThat(behind.roles.ready()).isFalse();
          cluster.network.slowness.clear();
          cluster.await("its return", behind.roles::ready);
        });
  }

  @Test
  void aShardNodeThatFallsFarBehindIsNotReadyUntilItCatchesUp() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode behind = cluster.node("n5");
          cluster.await("its start", behind.roles::ready);
          cluster.network.slowness.put("log.read", Duration.ofHours(1));
          cluster.network.slowness.put("log.follow", Duration.ofHours(1));
          cluster.passSeconds(10);
          assertThat(behind.roles.ready()).isTrue();
          cluster.passSeconds(30);
          assertThat(behind.roles.ready()).isFalse();
          cluster.network.slowness.clear();
          cluster.await("its return", behind.roles::ready);
        });
  }
}
