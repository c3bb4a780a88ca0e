package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import org.junit.jupiter.api.Test;

/// The only node that does not vote is gone when the voters restart.
class GoneNodeIT extends WithRollback {
  private static final int[] VOTERS = {0, 1, 2};

  @Test
  void statusNamesItAndAnAcceptedLossKeepsEveryBatchAndOutlastsARestart() throws Exception {
    foundAndStop(4);
    start(VOTERS);
    for (int voter : VOTERS) {
      awaitCause(voter, "are silent, such as n3.");
    }
    await()
        .atMost(WAIT)
        .untilAsserted(
            () -> assertThat(get(0, "/v1/status").body()).contains("n3.", "accept the loss"));

    for (int voter : VOTERS) {
      acceptLoss(voter);
    }
    await().atMost(WAIT).until(this::forksAreSettled);
    kill(VOTERS);
    start(VOTERS);

    awaitCount(2, "early");
  }
}
