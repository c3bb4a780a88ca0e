package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;

/// A JVM compiles code only once it has run it, so the first plans take several times as long as
/// later ones. The JVM's own log shows that without a clock.
class ColdStartIT extends WithCluster {
  private static final String GREEDY = " reach.sketch.Greedy ";

  @Test
  void aGatewayHasRunThePlannerSoonAfterALoadAndBeforeItIsReadyAgain() throws Exception {
    Path log = upWithALogOfClasses();
    assertThat(log).content().contains(" reach.solver.Solver ").doesNotContain(GREEDY);
    ingest("early");
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.readString(log).contains(GREEDY));

    run("down").succeeded();
    Files.delete(log);
    up().succeeded();
    assertThat(get(0, "/readyz").statusCode()).isEqualTo(200);
    assertThat(log).content().contains(GREEDY);
  }

  private Path upWithALogOfClasses() throws Exception {
    Path log = temp.resolve("classes.log");
    up("--nodes=1", "--port=" + TestPorts.reserve(), "--java-option=-Xlog:class+load:file=" + log)
        .succeeded();
    return log;
  }
}
