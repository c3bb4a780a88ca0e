package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.base.Refusal;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.sim.Cluster.Shape;

/// Failure domains whose links to each other need seconds for one block.
class ThinLinkTest {
  /// Each rack has a voter, a gateway, and three nodes that keep blocks and replicas.
  private static final Shape SITES = new Shape(9, 3, 9, 9, 3, 2, 3);

  private static final int BLOCK_BYTES = 1_000_000;

  private static void runSeeds(Consumer<Cluster> script) {
    SimulationTest.runSeeds(SITES, Long.getLong("sim.thin.seeds", 4), script);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void oneLargeBatchReachesEveryReplicaAndCrossesFewTimes(int secondsToCross) {
    runSeeds(
        cluster -> {
          thin(cluster, secondsToCross);
          long snapshot = await(cluster, sendLargeBatch(cluster, cluster.clients.nextBatch()));
          cluster.await("truncation", () -> cluster.progress().truncated() >= snapshot);
          cluster.awaitHealthy();

          assertThat(cluster.network.squeezedBytes).isLessThan(10L * BLOCK_BYTES);
          cluster.clients.busy = true;
          cluster.demandProgress();
        });
  }

  @Test
  @ExpectedToFail(
      value = "each attempt sends the block from its start, and ends after 30 s",
      withExceptions = MultipleFailuresError.class)
  void aBatchThatNeedsAMinuteToCrossIsSavedByItsRepeats() {
    var saved = new AtomicBoolean();
    ScenarioTest.play(
        SITES,
        cluster -> {
          thin(cluster, 60);
          int number = cluster.clients.nextBatch();
          for (int attempt = 0; attempt < 4 && !saved.get(); attempt++) {
            var sent = sendLargeBatch(cluster, number);
            cluster.await("an answer", sent::isDone);
            saved.set(!sent.isCompletedExceptionally());
          }
          cluster.network.bytesBetweenDomains = BLOCK_BYTES;
          cluster.clients.busy = true;
        });
    assertSoftly(promise -> promise.assertThat(saved).isTrue());
  }

  @Test
  void aBatchOutlastsTheLossOfADomainToWhichItIsCrossing() {
    runSeeds(
        cluster -> {
          thin(cluster, 5);
          var saved = sendLargeBatch(cluster, cluster.clients.nextBatch());
          cluster.pass(cluster.world.upToMillis(5_000));
          String lost = "rack" + (1 + cluster.world.random.nextInt(2));
          var site = cluster.nodes.stream().filter(n -> n.member.domain().equals(lost)).toList();
          site.forEach(node -> node.process.freeze(Duration.ofHours(1)));

          await(cluster, saved);
          site.forEach(node -> node.replaceDisk(new Volume()));
          site.forEach(SimNode::start);
          cluster.clients.busy = true;
          cluster.demandProgress();
        });
  }

  @Test
  void randomFaultsBreakNoPromiseOnThinLinks() {
    runSeeds(
        cluster -> {
          cluster.network.bytesBetweenDomains = 200_000;
          Nemesis.run(cluster);
        });
  }

  private static void thin(Cluster cluster, int secondsToCross) {
    cluster.awaitHealthy();
    cluster.awaitTruncation();
    cluster.clients.busy = false;
    cluster.network.bytesBetweenDomains = BLOCK_BYTES / secondsToCross;
  }

  /// Through the gateway of the first rack, with the default timeout.
  private static CompletableFuture<Saved> sendLargeBatch(Cluster cluster, int number) {
    var rows = ByteBuffer.allocate(BLOCK_BYTES / 2 + 1).put(FakeStore.slice(number));
    while (rows.hasRemaining()) {
      rows.putInt(number);
    }
    var parts = BlockParts.of(new byte[][] {rows.array(), rows.array()});
    SimNode gateway = cluster.nodes.getFirst();
    var saved = new CompletableFuture<Saved>();
    gateway.process.spawn(
        () -> {
          try {
            var deadline = gateway.process.after(Duration.ofSeconds(30));
            saved.complete(gateway.writer.append(parts, ChangeRequest.PLAIN, deadline));
          } catch (Refusal refusal) {
            saved.completeExceptionally(refusal);
          }
        });
    return saved;
  }

  private static long await(Cluster cluster, CompletableFuture<Saved> saved) {
    while (!saved.isDone()) {
      cluster.passSeconds(1);
    }
    return saved.join().snapshot();
  }
}
