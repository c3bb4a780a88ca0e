package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.client.ReachClient;
import reach.faults.TestPorts;

/// A proxy holds a change until its sender has gone and a later change is acknowledged.
class LateRequestsIT extends WithCluster {
  private final List<Process> senders = new ArrayList<>();
  private URI gateway;

  @BeforeEach
  void startCluster() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    gateway = folder().blueprint().urls().getFirst();
    ingest("s");
  }

  @AfterEach
  void stopSenders() {
    senders.forEach(Process::destroyForcibly);
  }

  @Test
  void aKilledLoadUndoesNoLaterOne() throws Exception {
    Path pairs = Files.writeString(temp.resolve("pairs.csv"), "segment,household\ns,late\n");
    for (boolean removes : List.of(false, true)) {
      try (var proxy = new HoldingProxy(gateway)) {
        var load =
            new ProcessBuilder(
                Outcome.LAUNCHER.toString(),
                "load",
                "--url",
                proxy.url().toString(),
                "--dir",
                dir().toString(),
                pairs.toString());
        if (removes) {
          load.command().add("--remove");
        }
        Process first = launch(load);
        await().atMost(WAIT).until(proxy::holds);
        first.destroyForcibly().waitFor();
        (removes ? run("load", pairs) : run("load", "--remove", pairs)).succeeded();

        assertThat(proxy.release()).isEqualTo(412);
        assertThat(count("s")).isEqualTo(removes ? 3 : 2);
      }
    }
  }

  @Test
  void aLoadThatWasOvertakenAndThenKilledUndoesNothingOfARunningSenders() throws Exception {
    Path pairs = Files.writeString(temp.resolve("pairs.csv"), "segment,household\ns,late\n");
    try (ReachClient feed = client()) {
      Callable<?> remove = () -> feed.ingest(rows("s,late,remove"));
      remove.call();
      try (var proxy = new HoldingProxy(gateway, List.of(remove))) {
        Process load =
            launch(
                new ProcessBuilder(
                    Outcome.LAUNCHER.toString(),
                    "load",
                    "--url",
                    proxy.url().toString(),
                    "--dir",
                    dir().toString(),
                    pairs.toString()));
        await().atMost(WAIT).until(proxy::holds);
        load.destroyForcibly().waitFor();
        remove.call();

        assertThat(proxy.release()).isEqualTo(412);
        assertThat(count("s")).isEqualTo(2);
      }
    }
  }

  @Test
  void busySendersWhoseChangesCouldUndoEachOtherAllGetThrough() throws Exception {
    List<Callable<Void>> feeds = new ArrayList<>();
    for (int feed = 0; feed < 8; feed++) {
      String household = "s,h" + feed + "-";
      feeds.add(
          () -> {
            try (ReachClient client = client()) {
              for (int n = 1; n <= 20; n++) {
                client.ingest(rows(household + n + ",add", household + (n - 1) + ",remove"));
              }
            }
            return null;
          });
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> feed : threads.invokeAll(feeds)) {
        feed.get();
      }
    }
    assertThat(count("s")).isEqualTo(2 + 8);
  }

  private static byte[] rows(String... rows) {
    return ("segment,household,op\n" + String.join("\n", rows)).getBytes(UTF_8);
  }

  private Process launch(ProcessBuilder sender) throws IOException {
    Path log = temp.resolve("sender-" + senders.size() + ".log");
    senders.add(sender.redirectErrorStream(true).redirectOutput(log.toFile()).start());
    return senders.getLast();
  }
}
