package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.ops.deploy.NodeProcesses;

/// Only an operator founds a cluster, and only once.
class FoundingIT extends WithCluster {
  private static final String BLANK = "run `reach init";

  @Test
  void foundersOnNewMachinesWaitForTheNodesThatWereAdded() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    up("--nodes", 2).succeeded();
    ingest("late");
    down();
    SafeFiles.deleteTree(data(0));
    SafeFiles.deleteTree(node(0).resolve("members"));

    start(0);
    awaitRefusal(0, BLANK);
    await()
        .during(Duration.ofSeconds(5))
        .atMost(WAIT)
        .until(() -> get(0, "/readyz").body().contains(BLANK));

    start(1);
    awaitRefusal(0, "the catalog has lost its data");
    assertThat(run("init").err()).contains("already founded: n1 belongs to it");
    awaitRefusal(0, "the catalog has lost its data");
  }

  @Test
  void anInterruptedUpAsksForInitAndOneOfManyOrdersFoundsTheCluster() throws Exception {
    Outcome interrupted = up("--nodes", 3, "--port", TestPorts.reserve(), "--wait-seconds", 0);
    assertThat(interrupted.err()).contains("run `reach init --dir " + folder().dir());
    assertThat(up().err()).contains(BLANK);
    assertThat(node(0).resolve(NodeProcesses.LOG_NAME)).content().contains(BLANK);
    Path wrong = Files.writeString(temp.resolve("wrong"), "wrong");
    assertThat(run("init", "--token-file", wrong, "--wait-seconds", 0).exit()).isEqualTo(1);
    awaitCause(0, BLANK);

    List<CompletableFuture<Outcome>> racing =
        Stream.generate(
                () -> CompletableFuture.supplyAsync(() -> run("init"), Thread::startVirtualThread))
            .limit(4)
            .toList();

    List<Outcome> outcomes = racing.stream().map(CompletableFuture::join).toList();
    assertThat(outcomes).filteredOn(outcome -> outcome.exit() == 0).hasSize(1);
    assertThat(outcomes).filteredOn(each -> each.err().contains("already founded")).hasSize(3);
    up().succeeded();
    ingest("a");
    assertThat(run("init").err()).contains("already founded");
    assertThat(count("a")).isEqualTo(2);
  }

  @Test
  void anOrderWhoseAnswerWasLostCanBeRepeatedUnderItsKey() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve(), "--wait-seconds", 0);
    awaitCause(0, BLANK);
    try (ReachClient client = client()) {
      client.init(WAIT, "first");
      client.init(WAIT, "first");
      assertThatThrownBy(() -> client.init(WAIT, "second"))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("already founded");
    }
  }
}
