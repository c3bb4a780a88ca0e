package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.cluster.Role;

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
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes);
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
  void sizesThatWereWrongAreInDoubtUntilAnAuditPasses() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes sizes = withWrongSizes(cluster);
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes);
      cluster.surplusOfOneReplica = 7;
      audit.run();
      assertThat(audit.sawReplicasDiffer()).isTrue();

      cluster.surplusOfOneReplica = 0;
      audit.run();
      assertThat(audit.isInDoubt()).as("just after the count").isTrue();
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
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes);
      int counts = cluster.counts.get();
      cluster.withoutTotals.add(cluster.shardNodes().getFirst());
      audit.run();
      assertThat(audit.isInDoubt()).isFalse();

      cluster.surplusOfOneReplica = 7;
      cluster.withoutTotals.clear();
      audit.run();
      assertThat(audit.sawReplicasDiffer()).as("once it is back, and differs").isTrue();
      assertThat(cluster.counts).hasValue(counts);
    }
  }

  @Test
  void wrongSizesDoNotWaitForANodeThatIsDown() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes sizes = withWrongSizes(cluster);
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes);
      cluster.withoutTotals.add(cluster.shardNodes().getFirst());
      audit.run();
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
    }
  }

  @Test
  void sizesThatAreKnownToBeWrongServeNobodyUntilACountSucceeds() {
    try (var cluster = new GrowingCluster(1, 0)) {
      StandingSizes sizes = withWrongSizes(cluster);
      var audit = new SizeAudit(cluster.routesOf(AUDITOR), sizes);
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
