package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.function.Consumer;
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
          assertThat(between.longestWait).isStrictlyBetween(eager.longestWait, patient.longestWait);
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

  @Test
  void thereAreNoTicksWhileGatewaysOfTheLastReleaseMayRun() {
    atLevel(
        FormatLevel.SECOND,
        cluster ->
            assertThat(feed(cluster, Duration.ofMinutes(1)).longestWait)
                .isLessThan(Duration.ofMillis(50)));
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
    long[] acknowledgedAt = new long[BATCHES];
    long first = gateway.solver.snapshot + 1;
    long longest = 0;
    for (int sent = 0, followed = 0; followed < BATCHES; ) {
      gateway.manifest.reportPatience(patience);
      if (sent < BATCHES) {
        assertThat(cluster.<Long>on(gateway, cluster.clients::ingest)).isEqualTo(first + sent);
        acknowledgedAt[sent++] = cluster.world.nanos();
      }
      cluster.pass(Duration.ofMillis(10));
      for (; followed < sent && first + followed <= gateway.solver.snapshot; followed++) {
        longest = Math.max(longest, cluster.world.nanos() - acknowledgedAt[followed]);
      }
    }
    return new Run(cluster.network.calls("log.follow") - before, Duration.ofNanos(longest));
  }
}
