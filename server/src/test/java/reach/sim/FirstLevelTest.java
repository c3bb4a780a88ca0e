package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.client.Administration;
import reach.runtime.Timing;
import reach.sim.Cluster.Shape;
import reach.wire.FormatLevel;

/// A cluster that was stopped at format level 7, and is started on this release.
class FirstLevelTest {
  private static final Shape THREE_HOLDERS = new Shape(6, 3, 3, 3, 1, 1, 6);

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "SNAPSHOT_EXPIRED"})
  void noCopyAnswersAndTheLevelStaysUntilAllAgree(Reason obstacle) {
    stopped(
        true,
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          holders.get(1).undatedPairs = 1;
          DifferingCopiesTest.refuseDigests(cluster, obstacle);
          holders.forEach(SimNode::start);
          cluster.passSeconds(20);
          holders.forEach(holder -> assertIsHeld(cluster, holder));
          SimNode asker = cluster.voters().getFirst();
          assertThatThrownBy(
                  () ->
                      new Administration(asker.manifest)
                          .upgrade(asker.host.scheduler().after(Timing.LONG_TIMEOUT)))
              .hasMessageContaining("is still comparing");

          int offers = DifferingCopiesTest.offersIn(cluster);
          cluster.network.forgery = (_, _) -> null;
          awaitTheNextLevel(cluster);
          assertThat(DifferingCopiesTest.offersIn(cluster)).isGreaterThan(offers);
          assertThat(cluster.status().warnings()).noneMatch(FirstLevelTest::isDoubt);
        });
  }

  @Test
  void twoCopiesThatAgreeWaitForTheThirdWhichMayBeTheSoundOne() {
    stopped(
        true,
        cluster -> {
          List<SimNode> harmed = cluster.holders(0).subList(0, 2);
          harmed.forEach(holder -> holder.undatedPairs = 1);
          harmed.forEach(SimNode::start);
          cluster.passSeconds(90);
          harmed.forEach(holder -> assertIsHeld(cluster, holder));

          SimNode sound = cluster.holders(0).getLast();
          sound.start();
          awaitTheNextLevel(cluster);
          // The second may be copied from the first, once that is mended.
          assertThat(sound.offers).isPositive();
          assertThat(DifferingCopiesTest.offersIn(cluster)).isEqualTo(2);
          assertThat(harmed).allMatch(holder -> holder.harmedOffers == 0);
        });
  }

  @Test
  void aSpareNodeDoesNotTakeThePlaceOfASoundCopyThatIsLate() {
    stopped(
        true,
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          List<SimNode> harmed = holders.subList(0, 2);
          harmed.forEach(holder -> holder.overduePairs = 200);
          harmed.forEach(holder -> holder.dated = true);
          harmed.forEach(SimNode::start);
          SimNode spare = cluster.addNode();
          spare.overduePairs = 200;
          cluster.passSeconds(4 * Cluster.DEAD_SECONDS);
          assertThat(cluster.holders(0)).isEqualTo(holders);

          holders.getLast().start();
          cluster.await("a warning", () -> isWarning(cluster));
          holders.getLast().overduePairs = 200;
          awaitTheNextLevel(cluster);
        });
  }

  @Test
  void theLevelWaitsForEveryGroupOncePeersAnswerAgain() {
    stopped(
        new Shape(6, 3, 3, 3, 1, 8, 6),
        true,
        cluster -> {
          DifferingCopiesTest.refuseDigests(cluster, Reason.UNAVAILABLE);
          List<SimNode> holders = cluster.holders(0);
          holders.forEach(SimNode::start);
          cluster.passSeconds(20);

          cluster.network.forgery = (_, _) -> null;
          cluster.network.slowness.put("shard.digest", Duration.ofMillis(300));
          cluster.passSeconds(8);
          assertThat(cluster.status().healthy()).isFalse();
          assertThat(level(cluster)).isEqualTo(FormatLevel.FIRST);

          cluster.await("the next level", () -> level(cluster) == FormatLevel.OLDEST);
          for (int group = 0; group < cluster.groups(); group++) {
            for (SimNode holder : holders) {
              assertThat(cluster.query(holder, group, cluster.progress().snapshot())).isNotNull();
            }
          }
          cluster.network.slowness.clear();
        });
  }

  @Test
  void theyGoOnOnceADeadHolderIsDrained() {
    stopped(
        true,
        cluster -> {
          List<SimNode> holders = cluster.holders(0);
          holders.subList(0, 2).forEach(SimNode::start);
          var _ = cluster.addNode();
          cluster.await("a warning", () -> waitsFor(cluster, holders.getLast()));
          Operator.drain(cluster, holders.getLast());
          cluster.await("the next level", () -> level(cluster) == FormatLevel.OLDEST);
          assertThat(cluster.query(holders.getFirst(), 0, cluster.progress().snapshot()))
              .isNotNull();

          holders.getLast().start();
        });
  }

  @Test
  void aClusterThatNeverHadADateComparesNothing() {
    stopped(
        false,
        cluster -> {
          DifferingCopiesTest.refuseDigests(cluster, Reason.UNAVAILABLE);
          cluster.holders(0).forEach(SimNode::start);
          awaitTheNextLevel(cluster);
        });
  }

  @Test
  void statusNamesTheSegmentsInWhichNoCopyIsShownSoundAcrossRestarts() {
    stopped(
        true,
        cluster -> {
          SimNode sound = cluster.holders(0).getLast();
          cluster.holders(0).subList(0, 2).forEach(holder -> holder.overduePairs = 200);
          cluster.holders(0).forEach(SimNode::start);
          cluster.await("a warning", () -> isWarning(cluster));
          sound.overduePairs = 200;
          awaitTheNextLevel(cluster);

          for (SimNode node : List.of(sound, cluster.node(cluster.status().leader()))) {
            node.losePower();
            cluster.passSeconds(40);
            node.start();
            cluster.awaitHealthy();
          }
          assertThat(cluster.status().warnings())
              .filteredOn(FirstLevelTest::isDoubt)
              .singleElement()
              .asString()
              .contains(": segment " + FakeStore.OVERDUE_SEGMENT + ".", "kept on " + sound + ",");
          assertThat(ScenarioTest.files(sound, SimNode.SHARDS.resolve("kept-0-1"))).isNotEmpty();
        });
  }

  private static boolean waitsFor(Cluster cluster, SimNode holder) {
    return cluster.status().warnings().stream()
        .anyMatch(warning -> warning.startsWith("The copies on " + holder + " "));
  }

  private static boolean isWarning(Cluster cluster) {
    return cluster.status().warnings().stream().anyMatch(FirstLevelTest::isDoubt);
  }

  private static boolean isDoubt(String warning) {
    return warning.startsWith(ClusterStatus.DOUBTED);
  }

  private static void assertIsHeld(Cluster cluster, SimNode holder) {
    assertThatThrownBy(() -> cluster.query(holder, 0, cluster.progress().truncated()))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("is comparing");
    assertThat(cluster.status().healthy()).isFalse();
    assertThat(level(cluster)).isEqualTo(FormatLevel.FIRST);
  }

  private static void awaitTheNextLevel(Cluster cluster) {
    cluster.await("the next level", () -> level(cluster) == FormatLevel.OLDEST);
    cluster.awaitHealthy();
  }

  private static int level(Cluster cluster) {
    return cluster.raft.truth.state().layout().view().level();
  }

  private static void stopped(boolean hasADate, Consumer<Cluster> script) {
    stopped(THREE_HOLDERS, hasADate, script);
  }

  /// Runs a script from when the shard nodes have been stopped.
  private static void stopped(Shape shape, boolean hasADate, Consumer<Cluster> script) {
    Cluster.simulate(
        Long.getLong("sim.first", 1),
        shape,
        PlantedBug.NONE,
        cluster -> {
          cluster.raft.holding = Command.RaiseLevel.class::isInstance;
          cluster.awaitHealthy();
          cluster.awaitTruncation();
          cluster.holders(0).forEach(SimNode::kill);
          if (hasADate) {
            cluster.raft.commit(new Command.SetDate(0, 20_000));
          }
          cluster.passSeconds(3);
          cluster.raft.holding = _ -> false;
          script.accept(cluster);
          cluster.demandProgress();
        });
  }
}
