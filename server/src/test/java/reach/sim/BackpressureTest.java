package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.base.Refusal;
import reach.cluster.Role;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.client.SendWindow;
import reach.manifest.client.SendWindow.Traffic;
import reach.sim.Cluster.Shape;

/// Producers that are far quicker than the replicas, each of which applies five batches a second.
class BackpressureTest {
  /// n0-n2 vote and keep blocks. One group is on three of n3-n6, and the fourth is a spare.
  private static final Shape ONE_SPARE = new Shape(7, 3, 3, 4, 1, 1, 7);

  private static final int SLICE_BYTES = 201;
  private static final Duration PER_BYTE = Duration.ofMillis(1);
  private static final double BATCHES_A_SECOND = 5;

  /// With those of the cluster's usual clients.
  private static final int TWO_SECONDS_OF_SNAPSHOTS = 15;

  /// What a batch counts for in its window.
  private static final int NOMINAL_BYTES = 1 << 20;

  @Test
  void aLoadKeepsTheReplicasBusyAndAboutASecondBehind() {
    play(
        ONE_SPARE,
        cluster -> {
          try (var load = new Producer(cluster, Traffic.BULK, 8)) {
            for (int second = 0; second < 15; second++) {
              assertThat(secondsToApplyTheNewest(cluster)).isLessThan(2.5);
            }
            assertThat(load.rateOver(20)).isGreaterThan(0.9 * BATCHES_A_SECOND);
          }
        });
  }

  @Test
  void aTokenDoesNotWaitBehindAllThatAnotherHasWaiting() {
    play(
        ONE_SPARE,
        cluster -> {
          try (var many = new Producer(cluster, Traffic.BULK, 24);
              var lone = new Producer(cluster, many.window, "second", 1)) {
            assertThat(lone.rateOver(20)).isGreaterThan(BATCHES_A_SECOND / 6);
            assertThat(many.rateOver(10)).isGreaterThan(BATCHES_A_SECOND / 3);
          }
        });
  }

  @Test
  void theLiveFeedIsNotHeldBackBesideALoad() {
    play(
        ONE_SPARE,
        cluster -> {
          try (var load = new Producer(cluster, Traffic.BULK, 8);
              var feed = new Producer(cluster, Traffic.LIVE, 1)) {
            feed.rest = Duration.ofMillis(300);
            assertThat(load.rateOver(30)).isGreaterThan(0.25 * BATCHES_A_SECOND);
            assertThat(feed.held).isZero();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aDeadNodesMoveEndsUnderFullLoad(Traffic traffic) {
    play(
        ONE_SPARE,
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          try (var load = new Producer(cluster, traffic, 8)) {
            cluster.passSeconds(10);
            dead.kill();
            // So that the copy begins far behind.
            cluster.network.slowness.put("shard.read", Duration.ofSeconds(4));
            cluster.await("the move", () -> !cluster.holders(0).contains(dead));
            cluster.awaitTruncation();
            assertThat(load.refused).isZero();
            assertThat(load.rateOver(30)).isGreaterThan(0.8 * BATCHES_A_SECOND);
          }
          dead.start();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRestartedNodeCatchesUpUnderFullLoad(Traffic traffic) {
    play(
        ONE_SPARE,
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          try (var _ = new Producer(cluster, traffic, 8)) {
            cluster.passSeconds(10);
            holders.getFirst().kill();
            cluster.passSeconds(Cluster.DEAD_SECONDS - 2);
            holders.getFirst().start();
            cluster.await(
                "its peers",
                () ->
                    applied(holders.getFirst())
                        >= applied(holders.getLast()) - TWO_SECONDS_OF_SNAPSHOTS);
            assertThat(cluster.holders(0)).isEqualTo(holders);
          }
        });
  }

  @Test
  void aSlowReplicaWithNowhereToGoDoesNotSetTheLoadsPace() {
    play(
        Shape.TIGHT,
        cluster -> {
          try (var load = new Producer(cluster, Traffic.BULK, 8)) {
            cluster.holders(0).getFirst().applyTimePerByte = PER_BYTE.multipliedBy(10);
            assertThat(load.rateOver(40)).isGreaterThan(0.75 * BATCHES_A_SECOND);
          }
        });
  }

  @Test
  void aReplicaThatIsALittleSlowerIsWaitedForAndNotReplaced() {
    play(
        ONE_SPARE,
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          try (var load = new Producer(cluster, Traffic.BULK, 8)) {
            holders.getFirst().applyTimePerByte = PER_BYTE.multipliedBy(4).dividedBy(3);
            assertThat(load.rateOver(80)).isGreaterThan(0.6 * BATCHES_A_SECOND);
            assertThat(cluster.holders(0)).isEqualTo(holders);
          }
        });
  }

  @Test
  void underAFullLiveFeedAnAddedNodeGetsAGroupAndTheClusterIsHealthy() {
    play(
        new Shape(6, 3, 3, 3, 1, 2, 7),
        cluster -> {
          try (var _ = new Producer(cluster, Traffic.LIVE, 8)) {
            cluster.passSeconds(20);
            assertThat(secondsToApplyTheNewest(cluster)).isGreaterThan(3);
            SimNode added = cluster.addNode();
            cluster.await(
                "the move",
                () -> cluster.holders(0).contains(added) || cluster.holders(1).contains(added));
            cluster.awaitHealthy();
          }
        });
  }

  private static double secondsToApplyTheNewest(Cluster cluster) {
    cluster.pass(Duration.ofMillis(300));
    long start = cluster.world.nanos();
    long newest = cluster.progress().snapshot();
    cluster.await(
        "the newest snapshot",
        Duration.ofMillis(50),
        () -> cluster.holders(0).stream().allMatch(node -> applied(node) >= newest));
    return (double) (cluster.world.nanos() - start) / 1e9;
  }

  private static long applied(SimNode node) {
    return node.roles.shards().orElseThrow().report().claim(0).map(c -> c.applied()).orElse(0L);
  }

  /// Senders that share a window at the gateway. The replicas are slow until it is closed.
  private static final class Producer implements AutoCloseable {
    private final Cluster cluster;
    private final SimNode gateway;
    private final SendWindow window;
    private final String token;
    private CompletableFuture<Void> lastAdmitted = CompletableFuture.completedFuture(null);
    private boolean closed;
    private int saved;
    Duration rest = Duration.ZERO;
    Duration held = Duration.ZERO;
    int refused;

    Producer(Cluster cluster, Traffic traffic, int senders) {
      this(
          cluster,
          new SendWindow(cluster.node("n0").manifest, traffic, Role.GATEWAY),
          "first",
          senders);
    }

    Producer(Cluster cluster, SendWindow window, String token, int senders) {
      this.cluster = cluster;
      this.window = window;
      this.token = token;
      gateway = cluster.node("n0");
      cluster.nodes.forEach(node -> node.applyTimePerByte = PER_BYTE);
      for (int sender = 0; sender < senders; sender++) {
        gateway.process.spawn(
            () -> {
              while (!closed) {
                send();
                gateway.process.pause(rest);
              }
            });
      }
    }

    private void send() {
      int number = cluster.clients.nextBatch();
      var slice = ByteBuffer.allocate(SLICE_BYTES).put(FakeStore.slice(number));
      while (slice.hasRemaining()) {
        slice.putInt(number);
      }
      var deadline = gateway.process.after(Duration.ofSeconds(30));
      try (var permit = window.acquire(NOMINAL_BYTES, token, () -> false, deadline)) {
        held = held.plus(permit.held());
        // Batches that really were so large would not all share one block.
        var before = lastAdmitted;
        var own = new CompletableFuture<Void>();
        lastAdmitted = own;
        gateway.process.await(before, Duration.ofSeconds(1));
        gateway.process.later(Duration.ofMillis(15), () -> own.complete(null));
        var parts =
            BlockParts.of(
                Collections.nCopies(cluster.groups(), slice.array()).toArray(byte[][]::new));
        permit.savedIn(gateway.writer.append(parts, ChangeRequest.PLAIN, deadline).snapshot());
        saved++;
      } catch (Refusal _) {
        refused++;
      }
    }

    double rateOver(int seconds) {
      int before = saved;
      cluster.passSeconds(seconds);
      return (double) (saved - before) / seconds;
    }

    @Override
    public void close() {
      closed = true;
      cluster.nodes.forEach(node -> node.applyTimePerByte = Duration.ZERO);
    }
  }
}
