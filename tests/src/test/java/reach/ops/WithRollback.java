package reach.ops;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import reach.base.Refusal;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// A cluster whose voters are put back on older disks.
abstract class WithRollback extends WithCluster {
  static final String LOST = "the catalog has lost commits";

  void foundAndStop(int nodes) throws Exception {
    up("--nodes", nodes, "--port", TestPorts.reserve()).succeeded();
    ingest("early");
    awaitStored();
    down();
  }

  /// As when whole machines go back, which leaves no sign.
  void restoreImages(String label, int... voters) throws IOException {
    restoreDataVolumes(label, voters);
    for (int voter : voters) {
      SafeFiles.deleteTree(node(voter).resolve("members"));
    }
  }

  /// As when the volumes under `data/` go back, which leaves no sign that the files are copies.
  void restoreDataVolumes(String label, int... voters) throws IOException {
    for (int voter : voters) {
      Path joined = Path.of("catalog", "joined");
      Files.move(
          data(voter).resolve(joined),
          temp.resolve(label + voter).resolve(joined),
          REPLACE_EXISTING);
    }
    restore(label, voters);
  }

  /// Voters wait up to 10 s for a silent node in any case, and give the same cause.
  void awaitLastingWaitFor(String node) {
    String cause = "are silent, such as " + node;
    awaitCause(0, cause);
    await()
        .during(Duration.ofSeconds(15))
        .atMost(WAIT)
        .until(() -> get(0, "/readyz").body().contains(cause));
  }

  void awaitCount(long households, String... segments) {
    await()
        .atMost(WAIT)
        .pollInterval(Duration.ofMillis(500))
        .ignoreExceptionsInstanceOf(Refusal.class)
        .untilAsserted(() -> assertThat(count(segments)).isEqualTo(households));
  }
}
