package reach.ops;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;

/// `reach upgrade`.
@Command(
    name = "upgrade",
    description = {
      "Moves the cluster to the formats of the new release, once every node runs it.",
      "Until then a node can go back to the older release. Afterwards none can."
    })
public final class UpgradeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (ReachClient client = connection.open()) {
      spec.commandLine().getOut().printf("The cluster is at format level %d.%n", client.upgrade());
      return 0;
    }
  }
}
