package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import reach.base.Refusal;
import reach.faults.TestPorts;

/// A cluster whose voters are put back on older disks.
abstract class WithRollback extends WithCluster {
  static final String LOST = "the catalog has lost commits";

  void foundAndStop(int nodes) throws Exception {
    up("--nodes", nodes, "--port", TestPorts.reserve()).succeeded();
    ingest("early");
    awaitStored();
    down();
  }

  void awaitCount(long households, String... segments) {
    await()
        .atMost(WAIT)
        .pollInterval(Duration.ofMillis(500))
        .ignoreExceptionsInstanceOf(Refusal.class)
        .untilAsserted(() -> assertThat(count(segments)).isEqualTo(households));
  }
}
