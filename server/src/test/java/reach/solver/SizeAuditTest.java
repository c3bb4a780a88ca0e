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
      cluster.growTo(3);
      cluster.newestAt(0, PATIENCE);
      StandingSizes sizes = cluster.sizes.getFirst();
      sizes.read(
          (table, _) -> {
            table.add(5, -200);
            return table;
          });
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
  @ExpectedToFail(
      value = "a gateway goes on with its table until an audit finds it wrong",
      withExceptions = AssertionFailedError.class)
  void noQueryGetsWrongSizesOnceTheReplicasAgree() {
    try (var cluster = new GrowingCluster(1, 0)) {
      cluster.growTo(3);
      cluster.newestAt(0, PATIENCE);
      StandingSizes sizes = cluster.sizes.getFirst();
      sizes.read(
          (table, _) -> {
            table.add(5, -200);
            return table;
          });
      assertThat(cluster.newestAt(0, PATIENCE)).isEqualTo(cluster.trueSizes());
    }
  }
}
