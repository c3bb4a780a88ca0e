package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ClusterStatus;
import reach.manifest.Restore;
import reach.sim.Cluster.Shape;

class DifferingCopiesTest {
  /// Only the sounder copy compares here, so the others never give way.
  @Test
  void statusWaitsWhileCopiesDifferButNotForAPeerThatCannotCompare() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          for (int place = 0; place < 3; place++) {
            SimNode holder = cluster.holders(0).get(place);
            holder.kill();
            holder.undatedPairs = 1L + place;
            holder.compares = place == 0;
            holder.start();
          }
          cluster.passSeconds(15);
          for (int second = 0; second < 5; second++) {
            cluster.passSeconds(1);
            assertThat(cluster.status().healthy()).isFalse();
          }
          assertThat(cluster.status().nodes())
              .extracting(ClusterStatus.Node::converting)
              .containsOnlyOnce("comparing its replicas with the other copies");

          cluster.holders(0).subList(1, 3).forEach(peer -> peer.givesDigests = false);
          cluster.await("health", () -> cluster.status().healthy());
        });
  }

  @Test
  void aHungPeerIsWaitedForOnceAndComparedWhenItGoesOn() {
    play(
        new Shape(6, 3, 3, 3, 1, 8, 6),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          SimNode harmed = cluster.holders(0).get(1);
          cluster.network.slowness.put("shard.digest", Duration.ofSeconds(30));
          harmed.kill();
          harmed.undatedPairs = 1;
          harmed.start();

          cluster.passSeconds(20);
          assertThat(cluster.status().nodes())
              .extracting(ClusterStatus.Node::converting)
              .containsOnlyNulls();

          int offers = offersIn(cluster);
          cluster.network.slowness.clear();
          cluster.await("a rebuild", () -> offersIn(cluster) > offers);
        });
  }

  @Test
  void twoCopiesThatDifferWaitForTheThirdOnlyUntilItIsDead() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          SimNode sound = cluster.holders(0).getFirst();
          SimNode harmed = cluster.holders(0).get(1);
          SimNode dead = cluster.holders(0).getLast();
          harmed.kill();
          sound.givesDigests = false;
          harmed.undatedPairs = 1;
          harmed.start();
          cluster.passSeconds(10);
          dead.kill();
          sound.givesDigests = true;

          cluster.await(
              "a doubt",
              () -> cluster.status().nodes().stream().anyMatch(node -> node.converting() != null));
          assertThat(sound.offers).isZero();
          cluster.await("a rebuild", () -> sound.offers > 0);
          dead.start();
        });
  }

  /// It cannot be rebuilt before a gateway has named its segments.
  @Test
  void aCopyThatMustGiveWayAnswersNothingMeanwhile() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          SimNode loser = cluster.holders(0).getLast();
          cluster.network.lostCalls.add(List.of("" + loser, "names.lookup"));
          loser.kill();
          for (SimNode winner : cluster.holders(0).subList(0, 2)) {
            winner.kill();
            winner.overduePairs = 200;
            winner.start();
          }
          loser.dated = true;
          loser.start();
          cluster.passSeconds(20);
          assertThatThrownBy(() -> cluster.query(loser, 0, cluster.progress().snapshot()))
              .hasMessageContaining("is comparing");
          assertThat(cluster.status().healthy()).isFalse();
          assertThat(cluster.query(cluster.holders(0).getFirst(), 0, cluster.progress().snapshot()))
              .isNotNull();

          loser.overduePairs = 200;
          cluster.network.lostCalls.clear();
          cluster.awaitHealthy();
          assertThat(cluster.query(loser, 0, cluster.progress().snapshot())).isNotNull();
        });
  }

  static void refuseDigests(Cluster cluster, Reason reason) {
    cluster.network.forgery =
        (method, _) -> {
          if (method.equals("shard.digest")) {
            throw new Refusal(reason, "it gives no digest");
          }
          return null;
        };
  }

  static int offersIn(Cluster cluster) {
    return cluster.holders(0).stream().mapToInt(holder -> holder.offers).sum();
  }

  @Test
  void aCopyThatGivesWayIsMadeFromTheSounderOne() {
    play(
        new Shape(6, 3, 3, 3, 1, 1, 6),
        cluster -> {
          cluster.await("truncation", () -> !Restore.isOrigin(cluster.progress().truncated()));
          SimNode sound = cluster.holders(0).getFirst();
          SimNode harmed = cluster.holders(0).get(1);
          SimNode stillHarmed = cluster.holders(0).getLast();
          stillHarmed.kill();
          stillHarmed.undatedPairs = 2;
          stillHarmed.compares = false;
          stillHarmed.start();
          for (int round = 1; round <= 6; round++) {
            harmed.kill();
            harmed.undatedPairs = 1;
            harmed.start();

            cluster.passSeconds(10);

            assertThat(stillHarmed.offers).isZero();
            assertThat(sound.offers).isEqualTo(round);
          }
          stillHarmed.kill();
          stillHarmed.start();
        });
  }
}
