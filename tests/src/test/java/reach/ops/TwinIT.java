package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.ops.deploy.NodeProcesses;

/// One node's folder runs on two machines, of which the other nodes reach the first.
class TwinIT extends WithCluster {
  @Test
  void theCopyThatTheAddressDoesNotLeadToStops() throws Exception {
    up("--nodes", 2, "--port", TestPorts.reserve()).succeeded();
    ingest("early");
    down();
    Path twin = temp.toRealPath().resolve("twin");
    Outcome.ofProcess(temp, "cp", "-R", node(1), twin).succeeded();
    Path settings = twin.resolve("node.json");
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("(\"bind\" *: *)\"[^\"]*\"", "$1\"127.0.0.2\""));
    up().succeeded();

    Optional<ProcessHandle> process = ProcessHandle.of(NodeProcesses.start(twin));
    try {
      await()
          .atMost(WAIT)
          .until(
              () ->
                  !NodeProcesses.running().containsKey(twin)
                      && Files.readString(twin.resolve("node.log")).contains("n1 already runs at"));
    } finally {
      NodeProcesses.stop(process.map(List::of).orElse(List.of()));
    }
    ingest("late");
    assertThat(count("early", "late")).isEqualTo(4);
  }
}
