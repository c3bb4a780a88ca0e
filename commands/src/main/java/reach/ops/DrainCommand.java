package reach.ops;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.manifest.ClusterStatus;
import tools.jackson.databind.JsonNode;

/// `reach drain`.
@Command(
    name = "drain",
    description = "Moves all blocks and shards off a node, and waits until that is done.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "NODE", description = "Its name, as `status` shows it.")
  private String name;

  @Option(names = "--no-wait", description = "Return once the move has begun.")
  private boolean noWait;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (ReachClient client = connection.open()) {
      client.post("/v1/nodes/" + ReachClient.encode(name) + "/drain", Map.of(), JsonNode.class);
      out.printf("Draining %s. That goes on if this command is stopped.%n", name);
      if (noWait) {
        return 0;
      }
      Set<String> said = new HashSet<>();
      for (var status = StatusCommand.fetch(client);
          !isDrained(status);
          status = StatusCommand.fetch(client)) {
        status.warnings().stream()
            .filter(warning -> warning.startsWith("The drain of " + name + " "))
            .filter(said::add)
            .forEach(out::println);
        Thread.sleep(POLL);
      }
      out.printf("%s is drained: it holds no blocks or shards.%n", name);
      return 0;
    }
  }

  private boolean isDrained(ClusterStatus status) {
    ClusterStatus.Node node =
        status.nodes().stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
    if (node == null) {
      // It has been forgotten since, which only a drained node can be.
      return true;
    }
    if (!node.draining()) {
      throw new Refusal(Reason.CONFLICT, "the drain of " + name + " has been undone");
    }
    return node.drained();
  }
}
