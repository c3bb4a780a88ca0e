package reach.ops;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.base.Json;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.manifest.ClusterStatus;

/// `reach status`.
@Command(
    name = "status",
    description = "Shows every node and any missing copies. Exits with 0 only if all is healthy.")
public final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--json", description = "Print the HTTP answer.")
  private boolean json;

  static ClusterStatus fetch(ReachClient client) {
    return client.get("/v1/status", ClusterStatus.class);
  }

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    try (ReachClient client = connection.open()) {
      ClusterStatus status = fetch(client);
      if (json) {
        out.println(Json.MAPPER.writeValueAsString(status));
      } else {
        StatusText.lines(status).forEach(out::println);
      }
      return status.healthy() && !status.awaitsRestore() ? 0 : 1;
    }
  }
}
