package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.solver.CatchUp.Batches.HOLD;
import static reach.solver.CatchUp.Batches.REFUSE;
import static reach.solver.CatchUp.Batches.TAKE;
import static reach.solver.CatchUp.Others.BEHIND;
import static reach.solver.CatchUp.Others.LEVEL;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.solver.CatchUp.Observation;
import reach.solver.CatchUp.Others;

class CatchUpTest {
  private static final Duration LONG_LAG = Duration.ofSeconds(20);

  private long nanos;
  private final CatchUp gateway = new CatchUp(() -> nanos);

  @Test
  void aRestartedGatewayLeavesItsWorkToTheOthersUntilItsSizesAreLevel() {
    see(LONG_LAG, LEVEL);
    assertThat(gateway.isUnready()).isTrue();
    assertThat(gateway.leavesWorkToOthers()).isTrue();
    assertThat(gateway.batches()).isEqualTo(REFUSE);

    see(Duration.ZERO, LEVEL);
    assertThat(gateway.isUnready()).isFalse();
    assertThat(gateway.leavesWorkToOthers()).isFalse();
    assertThat(gateway.batches()).isEqualTo(TAKE);
  }

  @Test
  void afterAnOutageBatchesWaitForTheSizesAndTheEarlyQueriesOnly() {
    see(LONG_LAG, BEHIND);
    assertThat(gateway.allAreStarting()).isTrue();
    assertThat(gateway.batches()).isEqualTo(HOLD);
    CatchUp.Batches duringEarlyQuery =
        gateway.answer(
            () -> {
              see(Duration.ZERO, BEHIND);
              assertThat(gateway.isUnready()).isTrue();
              return gateway.batches();
            });
    assertThat(duringEarlyQuery).isEqualTo(HOLD);
    assertThat(gateway.answer(gateway::batches)).isEqualTo(TAKE);
  }

  @Test
  void aMissingGroupHoldsUpBatchesForThirtySecondsOfTheCatalogAtMost() {
    nanos += Duration.ofHours(1).toNanos();
    gateway.update(new Observation(false, false, Duration.ZERO, BEHIND));
    see(LONG_LAG, BEHIND);
    nanos += Duration.ofSeconds(29).toNanos();
    see(LONG_LAG, BEHIND);
    assertThat(gateway.batches()).isEqualTo(HOLD);
    nanos += Duration.ofSeconds(1).toNanos();
    assertThat(gateway.batches()).isEqualTo(TAKE);
    assertThat(gateway.isUnready()).isFalse();
  }

  @Test
  void lagThatEveryGatewayHasTakesNoneOutOfService() {
    see(Duration.ZERO, BEHIND);
    lagBeside(BEHIND, 10 * CatchUp.LAGGING_UPDATES);
    assertThat(gateway.isUnready()).isFalse();
    assertThat(gateway.batches()).isEqualTo(TAKE);
  }

  @Test
  void aGatewayThatAloneStaysBehindIsUnreadyButRefusesNoBatch() {
    see(Duration.ZERO, LEVEL);
    lagBeside(LEVEL, CatchUp.LAGGING_UPDATES - 1);
    assertThat(gateway.isUnready()).isFalse();
    see(Duration.ZERO, LEVEL);

    lagBeside(LEVEL, CatchUp.LAGGING_UPDATES);
    assertThat(gateway.leavesWorkToOthers()).isTrue();
    assertThat(gateway.batches()).isEqualTo(TAKE);
    assertThat(gateway.isUnready()).isTrue();
  }

  @Test
  void theFirstGatewayToRecoverIsNotGivenTheWorkOfAll() {
    try (var cluster = new GrowingCluster(4, 0)) {
      var level = new AtomicInteger(1);
      List<Member> all = cluster.gateways();
      for (Member other : all.subList(1, 4)) {
        var _ = new OtherGateways(cluster.routesOf(other), () -> all.indexOf(other) <= level.get());
      }
      var others = new OtherGateways(cluster.routesOf(all.getFirst()), () -> false);
      Duration patience = Duration.ofMinutes(1);

      assertThat(await().atMost(patience).until(others::state, is -> is != Others.UNKNOWN))
          .isEqualTo(BEHIND);
      level.set(2);
      await().atMost(patience).until(others::state, LEVEL::equals);
    }
  }

  private void lagBeside(Others others, int updates) {
    for (int update = 0; update < updates; update++) {
      see(LONG_LAG, others);
    }
  }

  private void see(Duration lag, Others others) {
    gateway.update(new Observation(/* hearsCatalog= */ true, /* hasSizes= */ true, lag, others));
  }
}
