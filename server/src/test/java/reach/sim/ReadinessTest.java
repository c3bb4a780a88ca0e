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
