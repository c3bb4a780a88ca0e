package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.manifest.Placement;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

class RepairLimitsTest {
  /// n0-n2 vote, n0-n5 keep blocks, and n6-n14 keep three groups, in three racks.
  private static final Shape RACKS = new Shape(15, 3, 6, 9, 1, 3, 3);

  @BeforeEach
  void raiseTheLevel() {
    FormatLevel.learn(FormatLevel.THIRD);
  }

  private static List<SimNode> lastRack(Cluster cluster) {
    return cluster.nodes.stream().filter(node -> node.member.domain().equals("rack2")).toList();
  }

  private static List<Placement> placements(Cluster cluster) {
    return cluster.raft.truth.layout().view().placements();
  }

  private static long moving(Cluster cluster) {
    return placements(cluster).stream().filter(each -> each.incoming() != null).count();
  }

  private static boolean keepsAGroup(Cluster cluster, SimNode node) {
    return placements(cluster).stream().anyMatch(each -> each.holders().contains("" + node));
  }

  @Test
  void oneDeadHostIsRepairedPromptly() {
    play(
        RACKS,
        cluster -> {
          SimNode dead = cluster.holders(0).getFirst();
          dead.kill();
          cluster.passSeconds(Cluster.DEAD_SECONDS + 8);
          assertThat(keepsAGroup(cluster, dead)).isFalse();
          dead.start();
        });
  }

  @Test
  void aSilentDomainIsRepairedOnlyAfterTenTimesAsLongAndThenAFewGroupsAtATime() {
    play(
        RACKS,
        cluster -> {
          List<Placement> before = placements(cluster);
          lastRack(cluster).forEach(SimNode::kill);
          cluster.passSeconds(10 * Cluster.DEAD_SECONDS - 5);
          assertThat(placements(cluster)).isEqualTo(before);
          assertThat(cluster.status().warnings())
              .anyMatch(each -> each.startsWith("The failure domain rack2 is silent"));

          cluster.await(
              "the repairs",
              Duration.ofMillis(50),
              () -> {
                assertThat(moving(cluster)).isLessThanOrEqualTo(2);
                return lastRack(cluster).stream().noneMatch(node -> keepsAGroup(cluster, node));
              });
          lastRack(cluster).forEach(SimNode::start);
        });
  }

  @Test
  void aGroupThatIsDownToOneCopyDoesNotWaitForItsDomain() {
    play(
        RACKS,
        cluster -> {
          lastRack(cluster).forEach(SimNode::kill);
          SimNode further =
              cluster.holders(0).stream().filter(SimNode::isAlive).findFirst().orElseThrow();
          further.kill();
          cluster.passSeconds(Cluster.DEAD_SECONDS + 20);
          assertThat(cluster.holders(0))
              .filteredOn(SimNode::isAlive)
              .hasSizeGreaterThanOrEqualTo(2);
          further.start();
          lastRack(cluster).forEach(SimNode::start);
        });
  }

  @Test
  void theWaitForADomainEndsBeforeTheLogFillsItsDisks() {
    play(
        RACKS,
        cluster -> {
          List<SimNode> logs = cluster.nodes.subList(0, 6);
          logs.forEach(node -> node.volume.capacity = 12_000);
          lastRack(cluster).forEach(SimNode::kill);
          cluster.passSeconds(5);
          int refused = cluster.clients.refused;
          cluster.passSeconds(8 * Cluster.DEAD_SECONDS);
          assertThat(lastRack(cluster)).noneMatch(node -> keepsAGroup(cluster, node));
          assertThat(cluster.clients.refused).isEqualTo(refused);
          logs.forEach(node -> node.volume.capacity = Long.MAX_VALUE);
          lastRack(cluster).forEach(SimNode::start);
        });
  }

  @Test
  void aDrainEndsTheWaitForADomain() {
    play(
        RACKS,
        cluster -> {
          SimNode drained = cluster.node("n14");
          lastRack(cluster).forEach(SimNode::kill);
          cluster.passSeconds(2 * Cluster.DEAD_SECONDS);
          assertThat(keepsAGroup(cluster, drained)).isTrue();
          Operator.drain(cluster, drained);
          cluster.passSeconds(10);
          assertThat(keepsAGroup(cluster, drained)).isFalse();
          lastRack(cluster).forEach(SimNode::start);
        });
  }
}
