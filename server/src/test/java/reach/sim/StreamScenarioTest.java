package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.runtime.Timing;
import reach.sim.Cluster.Shape;

/// The stream under chosen faults. [SimSolver] checks every step in these, and in all other runs.
class StreamScenarioTest {
  /// n0-n2 vote, keep blocks and follow the stream. Each of 9 groups has three nodes of its own,
  /// and so many groups are read through relays.
  private static final Shape RELAYED = new Shape(30, 3, 3, 27, 2, 9, 3);

  private static final List<String> POLLS =
      List.of("manifest.poll", "log.follow", "stream.steps", "stream.relay");

  @Test
  void stepsArriveWithinATickWithoutAQueryOrAHeartbeat() {
    play(
        RELAYED,
        cluster -> {
          rest(cluster);
          for (int i = 0; i < 20; i++) {
            assertThat(timeToFollow(cluster)).isLessThan(Timing.LONGEST_TICK.plusMillis(50));
            cluster.pass(cluster.world.upToMillis(3_000));
          }
          assertThat(solver(cluster).batchesSeen).isPositive();
          cluster.clients.busy = true;
        });
  }

  @Test
  void stepsArriveAtOnceIfTheGatewayReportsThatItCannotWait() {
    play(
        RELAYED,
        cluster -> {
          rest(cluster);
          for (int i = 0; i < 20; i++) {
            // A tick would hold back a batch that closely follows another.
            cluster.nodes.getFirst().manifest.reportPatience(Duration.ZERO);
            assertThat(timeToFollow(cluster)).isLessThan(Duration.ofMillis(50));
            cluster.pass(cluster.world.upToMillis(3_000));
          }
          assertThat(solver(cluster).batchesSeen).isPositive();
          cluster.clients.busy = true;
        });
  }

  @Test
  void anIdleClusterMakesOneCallOnEachLinkInTwoSeconds() {
    play(
        RELAYED,
        cluster -> {
          rest(cluster);
          int before = POLLS.stream().mapToInt(cluster.network::calls).sum();
          cluster.passSeconds(20);
          int links = 3 + 27 + 2 * (3 + 9);
          assertThat(POLLS.stream().mapToInt(cluster.network::calls).sum() - before)
              .isLessThanOrEqualTo(links * 11);
          cluster.clients.busy = true;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedOrDeadRelayOrReplicaCostsUnderASecondAndNoLeap(boolean killed) {
    play(
        RELAYED,
        cluster -> {
          rest(cluster);
          int leaps = solver(cluster).leaps;
          // The replicas of group 0 are relays too, and those of group 1 are not.
          for (SimNode node :
              IntStream.range(0, 2).boxed().flatMap(g -> cluster.holders(g).stream()).toList()) {
            if (killed) {
              node.kill();
            } else {
              node.process.freeze(Duration.ofSeconds(4));
            }
            assertThat(timeToFollow(cluster)).isLessThan(Duration.ofSeconds(1));
            if (killed) {
              node.start();
            }
            cluster.passSeconds(5);
            cluster.awaitHealthy();
          }
          assertThat(solver(cluster).leaps).isEqualTo(leaps);
          cluster.clients.busy = true;
        });
  }

  @Test
  void aSpareNodeRelaysAndReplicasTakeOverFromIt() {
    play(
        new Shape(31, 3, 3, 28, 2, 9, 3),
        cluster -> {
          rest(cluster);
          var spares = new ArrayList<>(cluster.nodes.subList(3, 31));
          IntStream.range(0, 9).forEach(group -> spares.removeAll(cluster.holders(group)));
          spares.forEach(node -> node.process.freeze(Duration.ofSeconds(4)));
          // The hedge's delay shows that a spare was asked first.
          assertThat(timeToFollow(cluster))
              .isBetween(Duration.ofMillis(200), Duration.ofSeconds(1));
          cluster.clients.busy = true;
        });
  }

  @Test
  void stepsArriveThoughShardNodesCannotReachEachOther() {
    play(
        RELAYED,
        cluster -> {
          rest(cluster);
          List<SimNode> shards = cluster.nodes.subList(3, 30);
          for (SimNode from : shards) {
            shards.stream()
                .filter(to -> !to.equals(from))
                .forEach(to -> cluster.network.cut(from.toString(), to.toString()));
          }
          cluster.passSeconds(3);
          for (int i = 0; i < 20; i++) {
            assertThat(timeToFollow(cluster)).isLessThan(Duration.ofSeconds(7));
            cluster.pass(cluster.world.upToMillis(3_000));
          }
          cluster.network.heal();
          cluster.clients.busy = true;
        });
  }

  @Test
  void noStepIsPassedOnWhileAGroupIsMissing() {
    play(
        RELAYED,
        cluster -> {
          rest(cluster);
          long before = solver(cluster).snapshot;
          cluster.holders(4).forEach(node -> node.process.freeze(Duration.ofSeconds(9)));
          long snapshot = cluster.on(gateway(cluster), cluster.clients::ingest);
          solver(cluster).follower.lag(snapshot);
          cluster.passSeconds(8);
          assertThat(solver(cluster).snapshot).isEqualTo(before);
          assertThat(solver(cluster).follower.lag(snapshot)).isGreaterThan(Duration.ofSeconds(7));
          cluster.await("the step", () -> solver(cluster).snapshot >= snapshot);
          assertThat(solver(cluster).follower.lag(snapshot)).isZero();
          cluster.clients.busy = true;
        });
  }

  @Test
  void lostRepeatedAndReorderedMessagesLeaveNoGap() {
    play(
        RELAYED,
        cluster -> {
          cluster.network.hostility = 0.03;
          cluster.passSeconds(40);
          cluster.network.hostility = 0;
        });
  }

  /// Each step holds a removal or the addition that the next removes, so one of these pauses ends
  /// with the solver's next removal just kept, and another with it just trimmed.
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2, 3, 4})
  void aSolverThatIsPausedUntilItsStepsAreTrimmedCatchesUpOrLeaps(int surplus) {
    play(
        new Shape(6, 3, 3, 3, 2, 1, 3),
        cluster -> {
          rest(cluster);
          SimSolver paused = cluster.nodes.get(1).solver;
          int leaps = paused.leaps;
          // Cut off, its open poll brings nothing, and the servers' caches of its steps fall idle.
          cluster.holders(0).forEach(node -> cluster.network.cut("n1", node.toString()));
          cluster.passSeconds(10);
          IntStream.range(0, FakeStore.STEPS_KEPT + surplus).forEach(_ -> timeToFollow(cluster));
          gateway(cluster).solver.follower.close();
          cluster.passSeconds(12);
          cluster.nodes.get(1).process.freeze(Duration.ofSeconds(1));
          cluster.network.heal();
          long newest = cluster.progress().snapshot();
          cluster.await("the paused solver", () -> paused.snapshot == newest);
          assertThat(paused.leaps - leaps).isEqualTo(surplus > 0 ? 1 : 0);
          gateway(cluster).solver = new SimSolver(cluster, gateway(cluster));
          cluster.clients.busy = true;
        });
  }

  private static void rest(Cluster cluster) {
    cluster.clients.busy = false;
    cluster.passSeconds(20);
  }

  /// From an acknowledgement until the first gateway has passed on its step. The gateway reads the
  /// catalog, as a query would, but asks no shard.
  private static Duration timeToFollow(Cluster cluster) {
    long snapshot = cluster.on(gateway(cluster), cluster.clients::ingest);
    long start = cluster.world.nanos();
    solver(cluster).follower.want(cluster.on(gateway(cluster), cluster.clients::head));
    cluster.await("a step", Duration.ofMillis(2), () -> solver(cluster).snapshot >= snapshot);
    return Duration.ofNanos(cluster.world.nanos() - start);
  }

  private static SimNode gateway(Cluster cluster) {
    return cluster.nodes.getFirst();
  }

  private static SimSolver solver(Cluster cluster) {
    return gateway(cluster).solver;
  }
}
