package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.BlockPage;
import reach.manifest.Command;
import reach.runtime.Deputies;
import reach.runtime.DeputyCalls;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Versioned;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

/// Log nodes that lose all their deputies.
class DeputiesGoneTest {
  /// n0-n2 vote and take clients, n0-n9 keep blocks, and three of n3-n9 are deputies.
  private static final Shape LARGE = new Shape(48, 3, 10, 6, 1, 1, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logNodesFollowTheLeaderItselfUntilTheDeputiesAreBack(boolean killed) {
    play(
        LARGE,
        cluster -> {
          cluster.clients.busy = false;
          List<SimNode> deputies = deputies(cluster);
          SimNode log = otherLogNode(cluster);
          for (SimNode deputy : deputies) {
            if (killed) {
              deputy.kill();
            } else {
              cluster.voters().forEach(v -> cluster.network.cut(deputy.toString(), v.toString()));
            }
          }
          cluster.passSeconds(3); // The polls that were open have ended by then.
          cluster.await("a batch", () -> cluster.onGateway(cluster.clients::ingest) > 0);
          cluster.passSeconds(killed ? 15 : 35);

          for (int i = 0; i < 20; i++) {
            assertThat(timeToFollow(cluster, log)).isLessThan(Duration.ofSeconds(1));
            cluster.pass(cluster.world.upToMillis(3_000));
          }

          cluster.network.heal();
          deputies.stream().filter(deputy -> !deputy.isAlive()).forEach(SimNode::start);
          cluster.passSeconds(15);
          int polls = cluster.network.calls(BlockPage.DEPUTY_POLL_METHOD);
          cluster.passSeconds(10);
          assertThat(cluster.network.calls(BlockPage.DEPUTY_POLL_METHOD) - polls)
              .as("idle polls of four log nodes")
              .isGreaterThanOrEqualTo(16);
          cluster.clients.busy = true;
        });
  }

  /// A gateway gives up on them in the same 20 s, so its first batch must not start another wait.
  @Test
  void idleLogNodesFindOutThatTheirDeputiesAreCutOff() {
    play(
        LARGE,
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(5);
          for (SimNode deputy : deputies(cluster)) {
            cluster.voters().forEach(v -> cluster.network.cut(deputy.toString(), v.toString()));
          }
          cluster.passSeconds(20);
          assertThat(timeToFollow(cluster, otherLogNode(cluster)))
              .isLessThan(Duration.ofSeconds(4));
          cluster.network.heal();
          cluster.clients.busy = true;
        });
  }

  /// With the delay of a call for names, and deputies that answer pings but hold the call.
  @Test
  void aNodeTurnsToTheVotersWithinTwentySeconds() {
    var tookNanos = new AtomicLong();
    play(
        LARGE,
        cluster -> {
          cluster.clients.busy = false;
          for (SimNode deputy : deputies(cluster)) {
            deputy
                .host
                .transport()
                .serve(
                    "held",
                    (request, _) -> {
                      deputy.host.scheduler().pause(Duration.ofSeconds(10));
                      return request;
                    });
          }
          SimNode caller = cluster.nodes.getLast();
          long start = cluster.world.nanos();
          var calls = new DeputyCalls(caller.host.config(), caller.host.hedger());
          calls.noteClusterRuns();
          var deadline = caller.process.after(Duration.ofSeconds(30));
          var call = new Hedger.Call("held", new byte[0], Duration.ofMillis(800), deadline);
          caller
              .process
              .pool("caller", 1)
              .execute(
                  () -> tookNanos.set(calls.ask(call, _ -> start, cluster.world::nanos) - start));
          cluster.passSeconds(30);
          cluster.clients.busy = true;
        });
    Duration took = Duration.ofNanos(tookNanos.get());
    assertThat(took).isBetween(Duration.ofSeconds(19), Duration.ofSeconds(28));
    assertThat(took.toSeconds()).isLessThanOrEqualTo(20);
  }

  /// The deputies also relay the heartbeats, so the leader is slow to say which nodes are silent.
  @Test
  void aReplicaLeavesThreeDeadLogNodesWithoutTheLeadersWord() {
    play(
        LARGE,
        cluster -> {
          cluster.clients.busy = false;
          SimNode replica = cluster.holders(0).getFirst();
          List<Member> ring = replica.manifest.layout().ring(Role.LOG);
          // Only this node is cut off, so the leader never calls those three silent.
          ring.subList(0, 3).stream()
              .map(Member::name)
              .forEach(log -> cluster.network.cut(replica.toString(), log));
          cluster.passSeconds(3);
          long last = cluster.onGateway(cluster.clients::ingest);
          cluster.passSeconds(10);
          var report = cluster.on(replica, node -> node.roles.shards().orElseThrow().report());
          assertThat(report.claim(0).orElseThrow().applied()).isEqualTo(last);
          cluster.network.heal();
          cluster.clients.busy = true;
        });
  }

  /// Those three answer the replica's pings and the leader's, but never learn of the new block.
  @Test
  void aReplicaLeavesThreeLogNodesThatCannotFollowTheLeader() {
    play(
        new Shape(13, 3, 10, 3, 1, 1, 3),
        cluster -> {
          cluster.clients.busy = false;
          SimNode replica = cluster.holders(0).getFirst();
          List<Member> ring = replica.manifest.layout().ring(Role.LOG);
          for (Member log : ring.subList(0, 3)) {
            cluster
                .node(log.name())
                .host
                .transport()
                .serve(
                    "log.follow",
                    (_, _) -> {
                      throw new Refusal(Reason.UNAVAILABLE, "it has nothing newer");
                    });
          }
          cluster.passSeconds(3);
          for (int i = 0; i < 3; i++) {
            long last = cluster.onGateway(cluster.clients::ingest);
            cluster.passSeconds(10);
            var report = cluster.on(replica, node -> node.roles.shards().orElseThrow().report());
            assertThat(report.claim(0).orElseThrow().applied()).isEqualTo(last);
          }
          cluster.clients.busy = true;
        });
  }

  /// Deputies that are cut off from the voters hold a poll, and the leader is slow to say so.
  @Test
  void aReplicaDoesNotDependOnDeputiesAlone() {
    play(
        new Shape(48, 3, 6, 6, 1, 2, 3),
        cluster -> {
          cluster.clients.busy = false;
          SimNode replica = cluster.holders(1).getFirst();
          assertThat(replica.manifest.layout().ringFrom(Role.LOG, 1, 2).subList(0, 3))
              .containsExactlyInAnyOrderElementsOf(new Deputies(replica.host.config()).all());
          cluster.passSeconds(5);
          for (SimNode deputy : deputies(cluster)) {
            deputy
                .host
                .transport()
                .serve(
                    "log.follow",
                    (_, deadline) -> {
                      deputy.host.scheduler().pause(deadline.remaining());
                      throw new Refusal(Reason.UNAVAILABLE, "it has nothing newer");
                    });
          }
          cluster.passSeconds(2); // The open poll has ended, and the next has not yet failed.
          long last = cluster.onGateway(cluster.clients::ingest);
          cluster.passSeconds(2);
          var report = cluster.on(replica, node -> node.roles.shards().orElseThrow().report());
          assertThat(report.claim(1).orElseThrow().applied()).isEqualTo(last);
          cluster.clients.busy = true;
        });
  }

  @Test
  void aClusterThatGrowsGetsDeputiesAndReplacesOneThatIsDrained() {
    FormatLevel.learn(FormatLevel.THIRD);
    ScenarioTest.play(
        Cluster.Shape.SMALL,
        cluster -> {
          cluster.raft.commit(new Command.RaiseLevel(FormatLevel.THIRD));
          Host gateway = cluster.nodes.getFirst().host;
          Stream.generate(cluster::addNode).limit(Deputies.MIN_NODES - 6).forEach(_ -> {});
          cluster.await("all", () -> cluster.status().nodes().size() > Deputies.MIN_NODES);
          cluster.awaitHealthy();
          cluster.passSeconds(2);
          List<Member> first = gateway.deputies().all();
          assertThat(first).hasSize(3).noneMatch(gateway.config().founders()::contains);
          assertThat(cluster.nodes).allMatch(node -> node.host.deputies().all().equals(first));

          var methods = new HashSet<String>();
          cluster.network.forgery =
              (method, _) -> {
                methods.add(method);
                return null;
              };
          int refused = cluster.clients.refused;
          SimNode retired = cluster.node(first.getFirst().name());
          Operator.drain(cluster, retired);
          cluster.awaitHealthy();
          retired.kill();
          cluster.passSeconds(10);
          assertThat(gateway.deputies().all()).hasSize(3).doesNotContain(retired.member);
          assertThat(methods).contains(BlockPage.DEPUTY_POLL_METHOD, "broadcast.relay");
          assertThat(cluster.clients.refused).isEqualTo(refused);
        });
  }

  private static List<SimNode> deputies(Cluster cluster) {
    var deputies = new Deputies(cluster.nodes.getFirst().host.config());
    return cluster.named(deputies.all().stream().map(Member::name).toList());
  }

  private static SimNode otherLogNode(Cluster cluster) {
    return cluster.nodes.subList(3, 10).stream()
        .filter(node -> !deputies(cluster).contains(node))
        .findFirst()
        .orElseThrow();
  }

  /// From an acknowledgement until a log node can pass the block's record on.
  private static Duration timeToFollow(Cluster cluster, SimNode log) {
    long snapshot = cluster.onGateway(cluster.clients::ingest);
    long start = cluster.world.nanos();
    byte[] request = Versioned.write(new BlockPage.Poll(snapshot - 1, snapshot));
    cluster.onGateway(
        gateway -> {
          var deadline = gateway.process.after(Duration.ofSeconds(9));
          var reply =
              gateway
                  .host
                  .transport()
                  .call(log.member.rpc(), BlockPage.DEPUTY_POLL_METHOD, request, deadline);
          return gateway.process.get(reply, deadline, "the log node");
        });
    return Duration.ofNanos(cluster.world.nanos() - start);
  }
}
