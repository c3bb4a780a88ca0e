package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import reach.manifest.Bulletin;
import reach.sim.Cluster.Shape;

class LongLogTest {
  @Test
  void gatewaysHearHowLongTheLogIs() {
    ScenarioTest.play(
        Shape.TIGHT,
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          dead.kill();
          cluster.passSeconds(10);
          cluster.clients.busy = false;
          cluster.passSeconds(5);
          assertThat(cluster.node("n0").manifest.logBlocks())
              .isEqualTo(cluster.raft.truth.state().log().blocks().size())
              .isPositive();
          dead.start();
        });
  }

  @Test
  void smallBlocksComeOnceASecondWhileTheLogIsNearlyFull() {
    ScenarioTest.play(
        Shape.TIGHT,
        cluster -> {
          cluster.clients.busy = false;
          var nearlyFull =
              new Bulletin(
                  "n0",
                  cluster.progress(),
                  0,
                  List.of(),
                  false,
                  null,
                  null,
                  false,
                  null,
                  400_000,
                  null);
          var telling = new AtomicBoolean(true);
          cluster.spawn(
              () -> {
                while (telling.get()) {
                  cluster.node("n0").manifest.hear(nearlyFull);
                  cluster.pass(Duration.ofMillis(1));
                }
              });
          assertThat(timeOfThreeBatches(cluster))
              .isBetween(Duration.ofSeconds(2), Duration.ofMillis(3_500));
          telling.set(false);
          cluster.passSeconds(2);
          assertThat(timeOfThreeBatches(cluster)).isLessThan(Duration.ofSeconds(1));
        });
  }

  private static Duration timeOfThreeBatches(Cluster cluster) {
    long start = cluster.world.nanos();
    for (int i = 0; i < 3; i++) {
      cluster.onGateway(cluster.clients::ingest);
    }
    return Duration.ofNanos(cluster.world.nanos() - start);
  }
}
