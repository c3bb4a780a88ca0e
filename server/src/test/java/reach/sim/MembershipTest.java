package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.sim.ScenarioTest.files;
import static reach.sim.ScenarioTest.play;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Command;
import reach.manifest.client.Administration;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Host;
import reach.shard.HeldHouseholds;
import reach.sim.Cluster.Shape;

/// Drains, and where copies go when a node is missing.
class MembershipTest {
  /// n0-n3 keep blocks, and n3-n6 keep replicas.
  private static final Shape FOUR_OF_EACH = new Shape(7, 3, 4, 4, 1, 2, 7);

  @Test
  void noNodeCountsAsDeadWhenEachVoterMissesAnother() {
    var allAlive = new AtomicBoolean();
    play(
        FOUR_OF_EACH,
        cluster -> {
          for (int voter = 0; voter < 3; voter++) {
            cluster.network.cut("n" + voter, "n" + (4 + voter));
          }
          cluster.passSeconds(Cluster.DEAD_SECONDS / 2);
          allAlive.set(cluster.status().nodes().stream().allMatch(node -> node.alive()));
          cluster.network.heal();
        });
    assertThat(allAlive.get()).isTrue();
  }

  @Test
  void aLogNodeThatTheLeaderMissesFollowsTheLogAndIsAuditedUntilItDies() {
    play(
        new Shape(7, 3, 4, 3, 1, 2, 7),
        cluster -> {
          SimNode missed = cluster.node("n3");
          // The fourth log node gets a block only by a hedge.
          cluster.network.lateCalls.put(List.of("n0", "n1", "log.put"), Duration.ofSeconds(1));
          cluster.await("a block", () -> !files(missed, SimNode.LOG).isEmpty());
          cluster.network.lateCalls.clear();
          cluster.network.cut(cluster.raft.leader().toString(), "n3");
          cluster.network.cut("n3", cluster.raft.leader().toString());
          var blocks = files(missed, SimNode.LOG);

          cluster.passSeconds(3 * Cluster.DEAD_SECONDS);

          assertThat(cluster.status().nodes()).allMatch(node -> node.alive());
          assertThat(files(missed, SimNode.LOG)).doesNotContainAnyElementsOf(blocks);
          assertThat(cluster.network.calls(BlockPage.POLL_METHOD + "-relayed")).isPositive();

          missed.kill();
          cluster.await("its death", () -> !cluster.status().nodes().get(3).alive());
          cluster.network.heal();
          missed.start();
          cluster.awaitHealthy();
          int detours = cluster.network.calls("broadcast.relay");
          cluster.passSeconds(5);
          assertThat(cluster.network.calls("broadcast.relay")).isEqualTo(detours);
        });
  }

  @Test
  void aVoterThatTheLeaderMissesCountsAsDown() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          String leader = cluster.raft.leader().toString();
          int missed = leader.equals("n1") ? 2 : 1;
          cluster.network.cut(leader, "n" + missed);
          cluster.passSeconds(Cluster.DEAD_SECONDS / 2);
          assertThat(cluster.status().nodes().get(missed).alive()).isFalse();
          cluster.network.heal();
        });
  }

  @Test
  void aNodeThatTheLeaderMissesGetsNoVote() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          for (int voter = 0; voter < 3; voter++) {
            cluster.network.cut("n" + voter, "n" + (4 + voter));
            cluster.network.cut("n" + (4 + voter), "n" + voter);
          }
          cluster.passSeconds(Cluster.DEAD_SECONDS / 2);
          int leader = Integer.parseInt(cluster.raft.leader().toString().substring(1));
          String missed = "n" + (4 + leader);

          String answer = cluster.on(cluster.node("n3"), node -> giveVote(node, missed));
          assertThat(answer).contains("the leader cannot reach " + missed);
          cluster.network.heal();
        });
  }

  private static String giveVote(SimNode asked, String joining) {
    try {
      new Administration(asked.manifest)
          .changeVoters(joining, null, asked.process.after(Duration.ofSeconds(30)));
      return "accepted";
    } catch (Refusal refusal) {
      return refusal.detail();
    }
  }

  @Test
  void everyFirstLogNodeIsDrainedWhileAReplicaIsDownAndItStillGetsTheBlocks() {
    play(
        new Shape(10, 1, 7, 3, 1, 1, 10),
        cluster -> {
          SimNode down = cluster.node("n9");
          down.kill();
          cluster.onGateway(cluster.clients::ingest);
          var first = cluster.named(cluster.raft.truth.state().log().blocks().getLast().holders());
          first.forEach(node -> Operator.drain(cluster, node));

          cluster.network.slowness.put("log.read", Duration.ofHours(1));
          cluster.passSeconds(3 * Cluster.DEAD_SECONDS);
          assertThat(cluster.status().nodes()).noneMatch(n -> n.drained());
          assertThat(cluster.status().warnings()).anyMatch(each -> each.startsWith("The drain of"));
          cluster.network.slowness.clear();

          cluster.await(
              "the drains",
              () -> cluster.status().nodes().stream().filter(n -> n.drained()).count() == 3);
          first.stream().filter(node -> !cluster.voters().contains(node)).forEach(SimNode::kill);
          down.start();
        });
  }

  @Test
  void aDrainThatLeavesTooFewLiveNodesIsRefused() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          cluster.node("n3").kill();
          assertThatThrownBy(() -> Operator.drain(cluster, cluster.node("n2")))
              .hasMessageContainingAll("fewer than 3 live log nodes", "n3");
          assertThat(cluster.onGateway(cluster.clients::ingest)).isPositive();
          cluster.node("n3").start();
        });
  }

  @Test
  void theMetricsSayThatAddsAreRefusedWhileTooFewLogNodesRun() {
    play(
        new Shape(8, 3, 5, 3, 1, 1, 8),
        cluster -> {
          var meters = new SimpleMeterRegistry();
          ((CompositeMeterRegistry) cluster.node("n0").host.meters()).add(meters);
          Gauge refused = meters.get("reach.cluster.adds.refused").gauge();
          cluster.node("n3").kill();
          cluster.node("n4").kill();
          cluster.passSeconds(5);
          assertThat(refused.value()).isZero();

          cluster.node("n2").kill();
          cluster.await("the metric to rise", () -> refused.value() == 1);
          Stream.of("n2", "n3", "n4").map(cluster::node).forEach(SimNode::start);
          cluster.await("the metric to fall", () -> refused.value() == 0);
        });
  }

  @Test
  void votersThatAllRestartStillKnowTheLimitOfAShardNodeThatIsDown() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          Host down = cluster.node("n6").host;
          cluster.node("n6").kill();
          cluster.voters().forEach(SimNode::kill);
          cluster.voters().forEach(SimNode::start);
          cluster.passSeconds(5);
          assertThat(cluster.raft.leader().machine.state().householdLimits())
              .containsOnlyKeys("n3", "n4", "n5", "n6");
          var fromCheckpoint = new ManifestMachine(down.config());
          fromCheckpoint.restore(cluster.raft.leader().machine.save());
          assertThat(fromCheckpoint.state().householdLimits())
              .containsEntry("n6", HeldHouseholds.limitOf(down));
          cluster.node("n6").start();
        });
  }

  @Test
  void anUndrainedNodeHoldsDataAgainAndALateRepeatOfItsDrainDoesNothing() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode node = cluster.node("n3");
          cluster.raft.holding =
              command -> command instanceof Command.SetDraining && cluster.raft.heldCommands() == 0;
          Operator.drain(cluster, node);
          cluster.awaitHealthy();
          Operator.undrain(cluster, node);
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          cluster.awaitHealthy();
          assertThat(cluster.status().nodes().get(3).groups()).isPositive();
          cluster.node("n2").kill();
          assertThat(cluster.onGateway(cluster.clients::ingest)).isPositive();
          cluster.node("n2").start();
        });
  }

  @Test
  void aCommitThatComesAfterADrainNamesNoDrainedNode() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          var holders = new ArrayList<String>();
          cluster.raft.holding =
              command ->
                  command instanceof Command.Commit commit
                      && holders.addAll(commit.block().holders());
          cluster.await("a block", () -> !holders.isEmpty());
          SimNode drained = cluster.node(holders.getFirst());
          Operator.drain(cluster, drained);
          cluster.awaitHealthy();
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          assertThat(cluster.raft.truth.state().log().blocks())
              .noneMatch(block -> block.holders().contains(drained.member.name()));
          assertThat(cluster.onGateway(cluster.clients::ingest)).isPositive();
        });
  }

  @Test
  void aCommitThatComesAfterADrainHasEndedIsRejectedAndIngestGoesOn() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          var late = new ArrayList<Block>();
          cluster.raft.holding =
              command -> command instanceof Command.Commit commit && late.add(commit.block());
          cluster.await("a block", () -> !late.isEmpty());
          Block block = late.getFirst();
          SimNode replaced = cluster.node(block.holders().getFirst());
          Operator.drain(cluster, replaced);
          cluster.awaitHealthy();
          Operator.undrain(cluster, replaced);
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          assertThat(cluster.raft.truth.state().log().blocks()).doesNotContain(block);
          assertThat(cluster.onGateway(cluster.clients::ingest)).isPositive();
        });
  }

  @Test
  void aCommitThatComesAfterItsHoldersWereEmptiedInTurnIsRejectedAndIngestGoesOn() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          var late = new ArrayList<Block>();
          cluster.raft.holding =
              command -> command instanceof Command.Commit commit && late.add(commit.block());
          cluster.await("a block", () -> !late.isEmpty());
          Block block = late.getFirst();
          for (SimNode holder : cluster.named(block.holders())) {
            holder.kill();
            holder.replaceDisk(new Volume());
            holder.start();
            cluster.awaitHealthy();
          }
          assertThat(block.id().bornMillis())
              .as("it is not too old to commit")
              .isGreaterThan(cluster.progress().barredBeforeMillis());
          cluster.raft.holding = _ -> false;
          cluster.raft.release();
          assertThat(cluster.raft.truth.state().log().blocks()).doesNotContain(block);
          assertThat(cluster.onGateway(cluster.clients::ingest)).isPositive();
        });
  }

  @Test
  void aDrainedNodeThatDropsPacketsSlowsNoRoundAndIsSeenWhenItReturns() {
    play(
        FOUR_OF_EACH,
        cluster -> {
          SimNode drained = cluster.nodes.getLast();
          Operator.drain(cluster, drained);
          cluster.awaitHealthy();
          drained.process.freeze(Duration.ofSeconds(30));
          cluster.passSeconds(5);
          for (int round = 0; round < 10; round++) {
            long start = cluster.world.nanos();
            assertThat(cluster.status().healthy()).isTrue();
            assertThat(Duration.ofNanos(cluster.world.nanos() - start))
                .isLessThan(Duration.ofMillis(500));
          }
          cluster.await("its return", () -> cluster.status().nodes().getLast().alive());
          cluster.await("deletion", () -> files(drained, SimNode.SHARDS).isEmpty());
        });
  }

  @Test
  void aBlockWhoseCopiesShareAFailureDomainGetsAnotherHolder() {
    play(
        new Shape(9, 3, 6, 3, 1, 1, 3),
        cluster -> {
          SimNode laggard = cluster.holders(0).getFirst();
          laggard.kill();
          List<SimNode> rack = cluster.named(List.of("n2", "n5"));
          rack.forEach(node -> node.process.freeze(Duration.ofSeconds(5)));
          cluster.passSeconds(15);
          for (Block block : cluster.raft.truth.state().log().blocks()) {
            assertThat(cluster.named(block.holders()).stream().map(node -> node.member.domain()))
                .contains("rack0", "rack1", "rack2");
          }
          laggard.start();
        });
  }
}
