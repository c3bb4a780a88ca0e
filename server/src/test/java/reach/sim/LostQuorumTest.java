package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import reach.manifest.client.ManifestClient;
import reach.runtime.Loop;
import reach.sim.Cluster.Shape;

class LostQuorumTest {
  /// The voters answer pings throughout, but commit nothing.
  @Test
  void aCatalogCountsAsHaltedOnlyOnceItsVotersHaveLongWaitedForANodeAndUntilItAnswers() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode node = cluster.nodes.getLast();
          ManifestClient manifest = node.manifest;
          var votersWait = new AtomicReference<Optional<String>>(Optional.empty());
          new Loop(node.process, "quorum-check").start(() -> manifest.checkQuorum(votersWait::get));
          cluster.raft.putOffElections(Duration.ofSeconds(60));
          cluster.raft.leader().leadsUntilNanos = 0;
          cluster.passSeconds(30);
          assertThat(manifest.lostQuorum()).as("a long election").isEmpty();

          votersWait.set(Optional.of("A voter waits: for n3"));
          cluster.passSeconds(4);
          assertThat(manifest.lostQuorum()).as("a restart").isEmpty();
          cluster.passSeconds(7);
          assertThat(manifest.lostQuorum())
              .hasValueSatisfying(why -> assertThat(why).endsWith("n3"));

          cluster.raft.elect();
          cluster.passSeconds(3);
          assertThat(manifest.lostQuorum()).isEmpty();
        });
  }

  /// The leader's heartbeats still arrive, but the node's own calls do not.
  @Test
  void heartbeatsDoNotHideThatANodeCanCallNoVoter() {
    play(
        Shape.TIGHT,
        cluster -> {
          SimNode node = cluster.nodes.getLast();
          ManifestClient manifest = node.manifest;
          new Loop(node.process, "quorum-check").start(() -> manifest.checkQuorum(Optional::empty));
          cluster.passSeconds(10);
          assertThat(manifest.lostQuorum()).isEmpty();

          cluster.voters().forEach(v -> cluster.network.cut(node.toString(), v.toString()));
          cluster.passSeconds(7);
          for (int i = 0; i < 100; i++) {
            assertThat(manifest.hearsLeader()).isTrue();
            assertThat(manifest.lostQuorum()).isPresent();
            cluster.pass(Duration.ofMillis(100));
          }

          cluster.network.heal();
          cluster.passSeconds(5);
          assertThat(manifest.lostQuorum()).isEmpty();
        });
  }
}
