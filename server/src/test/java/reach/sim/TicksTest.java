package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.manifest.Command;
import reach.runtime.Timing;
import reach.sim.Cluster.Shape;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// One gateway commits batches in quick succession, and its solver follows them.
class TicksTest {
  private static final int BATCHES = 100;

  /// @param longestWait from an acknowledgement until the solver has its step
  private record Run(int polls, Duration longestWait) {}

  @Test
  void replicasFetchSeveralSnapshotsAtOnceWhileNoQueryNeedsThemSooner() {
    atLevel(
        FormatLevel.THIRD,
        cluster -> {
          Run eager = feed(cluster, Duration.ZERO);
          assertThat(eager.longestWait).isLessThan(Duration.ofMillis(50));

          cluster.passSeconds(3);
          Run patient = feed(cluster, Duration.ofMinutes(1));
          assertThat(patient.polls).isLessThan(eager.polls / 4);
          assertThat(patient.longestWait).isLessThan(Timing.LONGEST_TICK.plusMillis(50));

          Run between = feed(cluster, Duration.ofMillis(80));
          assertThat(between.polls).isStrictlyBetween(patient.polls, eager.polls);
          assertThat(between.longestWait)
              .isStrictlyBetween(eager.longestWait, patient.longestWait)
              .isLessThan(Duration.ofMillis(80 + 50));
        });
  }

  @Test
  void aQueryThatCannotWaitEndsTheTickThatIsUnderWay() {
    atLevel(
        FormatLevel.THIRD,
        cluster -> {
          SimNode gateway = cluster.nodes.getFirst();
          cluster.on(gateway, cluster.clients::ingest);
          long held = cluster.on(gateway, cluster.clients::ingest);
          cluster.pass(Duration.ofMillis(50));
          assertThat(gateway.solver.snapshot).isLessThan(held);

          gateway.manifest.reportPatience(Duration.ZERO);
          cluster.pass(Duration.ofMillis(50));
          assertThat(gateway.solver.snapshot).isEqualTo(held);
        });
  }

  private static void atLevel(int level, Consumer<Cluster> script) {
    play(
        new Shape(9, 3, 3, 6, 1, 2, 3),
        cluster -> {
          cluster.raft.commit(new Command.Found("first", SketchSpec.DEFAULT, level));
          cluster.clients.busy = false;
          cluster.passSeconds(20);
          script.accept(cluster);
          cluster.clients.busy = true;
        });
  }

  private static Run feed(Cluster cluster, Duration patience) {
    SimNode gateway = cluster.nodes.getFirst();
    int before = cluster.network.calls("log.follow");
    long first = gateway.solver.snapshot + 1;
    var followedAt = new LongArrayList();
    watch(cluster, first, followedAt);
    long[] acknowledgedAt = new long[BATCHES];
    for (int batch = 0; batch < BATCHES; batch++) {
      gateway.manifest.reportPatience(patience);
      assertThat(cluster.<Long>on(gateway, cluster.clients::ingest)).isEqualTo(first + batch);
      acknowledgedAt[batch] = cluster.world.nanos();
      cluster.pass(Duration.ofMillis(10));
    }
    cluster.await("the last step", () -> followedAt.size() == BATCHES);
    long longest =
        IntStream.range(0, BATCHES)
            .mapToLong(batch -> followedAt.getLong(batch) - acknowledgedAt[batch])
            .max()
            .orElseThrow();
    return new Run(cluster.network.calls("log.follow") - before, Duration.ofNanos(longest));
  }

  /// Notes when the solver passes each batch, also while the script waits for a slow commit.
  private static void watch(Cluster cluster, long first, LongArrayList followedAt) {
    while (first + followedAt.size() <= cluster.nodes.getFirst().solver.snapshot) {
      followedAt.add(cluster.world.nanos());
    }
    if (followedAt.size() < BATCHES) {
      cluster.world.schedule(Duration.ofMillis(1), () -> watch(cluster, first, followedAt));
    }
  }
}
