package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.faults.TestPorts;

/// A JVM compiles code only once it has run it, so the first plans take several times as long as
/// later ones. The JVM's own log shows that without a clock.
class ColdStartIT extends WithCluster {
  private static final class Cold extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  void aGatewayThatIsReadyHasRunThePlanner() throws Exception {
    Path log = upWithALogOfClasses();
    ingest("early");
    awaitStored();
    assertThat(get(0, "/readyz").statusCode()).isEqualTo(200);

    String loaded = Files.readString(log);
    assertThat(loaded).contains(" reach.solver.Solver ");
    assertThat(loaded.contains(" reach.sketch.Greedy ")).as("the planner has run").isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the rehearsal leaves out the queues and the calls between nodes",
      withExceptions = Cold.class)
  void aGatewayThatIsReadyHasTakenAQueryThroughItsQueues() throws Exception {
    String loaded = Files.readString(upWithALogOfClasses());

    assertThat(loaded).contains(" reach.solver.QueryScheduler ");
    if (!loaded.contains(" reach.solver.QueryScheduler$Task ")) {
      throw new Cold();
    }
  }

  private Path upWithALogOfClasses() throws Exception {
    Path log = temp.resolve("classes.log");
    up("--nodes=1", "--port=" + TestPorts.reserve(), "--java-option=-Xlog:class+load:file=" + log)
        .succeeded();
    return log;
  }
}
