package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.wire.FormatLevel;

class SizeAuditTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Member AUDITOR =
      new Member("auditor", List.of(Role.GATEWAY), "d", "auditor", 0);

  @Test
  void wrongSizesAreCountedAfreshOnceTheReplicasAgree() {
    try (var cluster = new GrowingCluster(1, 0)) {
      cluster.growTo(3);
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
      StandingSizes sizes = cluster.sizes.getFirst();
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes, () -> false);
      int counts = cluster.counts.get();
      audit.run();
      sizes.read(
          (table, _) -> {
            table.add(5, -200);
            return table;
          });
      cluster.surplusOfOneReplica = 7;
      audit.run();
      assertThat(cluster.counts).hasValue(counts);

      cluster.surplusOfOneReplica = 0;
      audit.run();

      // A turn of the follower that was under way may still take one step with the old table.
      cluster.growTo(4);
      cluster.newestAt(0, PATIENCE);
      cluster.growTo(5);
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
      assertThat(sizes.mended().times()).isOne();
    }
  }

  @Test
  void noQueryGetsWrongSizesOnceTheGatewayIsHealthyOrKnowsOfThem() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes sizes = withWrongSizes(cluster);
      var hasOldNodes = new AtomicBoolean(true);
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes, hasOldNodes::get);
      cluster.surplusOfOneReplica = 7;
      audit.run();
      assertThat(audit.isInDoubt()).as("during the roll").isFalse();

      hasOldNodes.set(false);
      audit.run();
      cluster.surplusOfOneReplica = 0;
      FormatLevel.learn(FormatLevel.SECOND);
      assertThat(audit.isInDoubt()).as("just after healing").isTrue();

      audit.run();
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
      audit.run();
      assertThat(audit.isInDoubt()).isFalse();
    }
  }

  @Test
  void aNodeThatIsDownLeavesNoDoubtAndStartsNoCount() {
    try (var cluster = new GrowingCluster(1, 0)) {
      cluster.growTo(3);
      cluster.newestAt(0, PATIENCE);
      StandingSizes sizes = cluster.sizes.getFirst();
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes, () -> false);
      int counts = cluster.counts.get();
      cluster.withoutTotals.add(cluster.shardNodes().getFirst());
      audit.run();
      assertThat(audit.isInDoubt()).isFalse();

      cluster.surplusOfOneReplica = 7;
      cluster.withoutTotals.clear();
      audit.run();
      assertThat(audit.isInDoubt()).as("once it is back, and differs").isTrue();
      assertThat(cluster.counts).hasValue(counts);
    }
  }

  @Test
  void wrongSizesWaitForANodeOnTheOlderReleaseButNotForOneThatIsDown() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes sizes = withWrongSizes(cluster);
      var hasOldNodes = new AtomicBoolean(true);
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes, hasOldNodes::get);
      int counts = cluster.counts.get();
      cluster.withoutTotals.add(cluster.shardNodes().getFirst());
      audit.run();
      assertThat(cluster.counts).hasValue(counts);

      hasOldNodes.set(false);
      audit.run();
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
    }
  }

  @Test
  void sizesThatAreKnownToBeWrongServeNobodyUntilACountSucceeds() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes sizes = withWrongSizes(cluster);
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes, () -> false);
      cluster.sumsHaveExpired = true;
      audit.run();
      assertThat(sizes.isUsable()).isFalse();
      assertThat(sizes.hasForPeer(0)).isFalse();

      cluster.sumsHaveExpired = false;
      audit.run();
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
      assertThat(sizes.isUsable()).isTrue();
      assertThat(sizes.hasForPeer(0)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a gateway goes on with its table until an audit finds it wrong",
      withExceptions = AssertionFailedError.class)
  void noQueryGetsWrongSizesOnceTheReplicasAgree() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes _ = withWrongSizes(cluster);
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
    }
  }

  private static StandingSizes withWrongSizes(GrowingCluster cluster) {
    cluster.growTo(3);
    cluster.newestAt(0, PATIENCE);
    StandingSizes sizes = cluster.sizes.getFirst();
    sizes.read(
        (table, _) -> {
          table.add(5, -200);
          return table;
        });
    return sizes;
  }
}
