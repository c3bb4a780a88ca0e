package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import reach.change.SliceFormat;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.sim.Cluster.Shape;

/// When a gateway lets batches wait for each other.
class SharedBlocksTest {
  private static final int BATCHES = 40;

  @Test
  void aSteadyFeedOfBatchesSharesBlocks() {
    playAlone(
        cluster -> {
          List<Long> snapshots = new ArrayList<>();
          for (int i = 0; i < BATCHES; i++) {
            cluster.spawn(() -> snapshots.add(send(cluster)));
            // The first few overlap, as any feed's do now and then.
            cluster.pass(Duration.ofMillis(i < 3 ? 0 : 12));
          }
          cluster.await("the batches", () -> snapshots.size() == BATCHES);

          assertThat(Set.copyOf(snapshots)).hasSizeLessThan(BATCHES / 2);
        });
  }

  @Test
  void aLoneProducerWaitsForNoOtherBatch() {
    playAlone(
        cluster -> {
          long start = cluster.world.nanos();
          for (int i = 0; i < BATCHES; i++) {
            send(cluster);
          }

          assertThat(Duration.ofNanos(cluster.world.nanos() - start).dividedBy(BATCHES))
              .isLessThan(Duration.ofMillis(35));
        });
  }

  private static void playAlone(Consumer<Cluster> script) {
    play(
        Shape.TIGHT,
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(5);
          script.accept(cluster);
          cluster.clients.busy = true;
        });
  }

  /// Sends a batch of 68 kB.
  private static long send(Cluster cluster) {
    byte[] row = FakeStore.slice(cluster.clients.nextBatch());
    var parts = BlockParts.of(new byte[][] {SliceFormat.join(Collections.nCopies(17_000, row))});
    return cluster
        .onGateway(
            gateway ->
                gateway.writer.append(
                    parts, ChangeRequest.PLAIN, gateway.process.after(Duration.ofSeconds(5))))
        .snapshot();
  }
}
