package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.ops.deploy.NodeProcesses;

/// A node's folder that has leaked must be made worthless, with no loss of data.
class NewAuthorityIT extends WithCluster {
  @Test
  void theOldKeysAndFoundingTokenAreRefusedAndTheDataStays() throws Exception {
    int port = TestPorts.reserve();
    Path hosts =
        Files.writeString(
            temp.resolve("hosts.txt"),
            IntStream.range(0, 2)
                .mapToObj(
                    node ->
                        "127.0.0.1:%d %s\n"
                            .formatted(
                                port + node * Member.PORTS,
                                node == 0 ? "catalog,log,shard,gateway" : "gateway"))
                .collect(Collectors.joining()));
    run("configure", "--hosts", hosts).succeeded();
    start(0, 1);
    init();
    awaitReady(0);
    awaitReady(1);
    ingest("a");
    String leaked = folder().token();
    kill(0, 1);
    Outcome.ofProcess(temp, "cp", "-R", node(1).resolve("secrets"), "leaked").succeeded();

    run("configure", "--hosts", hosts, "--new-authority").succeeded();
    Path fresh = Files.move(node(1).resolve("secrets"), temp.resolve("fresh"));
    // Its holder can fetch the new authority's certificate, which is public.
    Files.write(temp.resolve("leaked/ca.pem"), Files.readAllBytes(fresh.resolve("ca.pem")));
    Files.move(temp.resolve("leaked"), node(1).resolve("secrets"));
    start(0, 1);
    awaitReady(0);
    assertThat(get(0, "/v1/snapshot", leaked).statusCode()).isEqualTo(401);
    await()
        .atMost(WAIT)
        .ignoreExceptions()
        .until(() -> get(1, "/v1/snapshot", leaked).statusCode() == 503);

    kill(1);
    SafeFiles.deleteTree(node(1).resolve("secrets"));
    Files.move(fresh, node(1).resolve("secrets"));
    start(1);
    awaitReady(1);
    assertThat(count("a")).isEqualTo(2);
  }

  private void awaitReady(int node) {
    await().atMost(WAIT).ignoreExceptions().until(() -> get(node, "/readyz").statusCode() == 200);
  }

  /// `down` is only for clusters that `up` made.
  @Override
  void down() {
    NodeProcesses.running()
        .forEach(
            (folder, process) -> {
              if (folder.startsWith(dir())) {
                process.destroyForcibly();
                await().atMost(WAIT).until(() -> !NodeProcesses.isRunning(process.pid(), folder));
              }
            });
  }

  @Override
  Path node(int number) throws IOException {
    return folder().node(folder().blueprint().members().get(number));
  }
}
