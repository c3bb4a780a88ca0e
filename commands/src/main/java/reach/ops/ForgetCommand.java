package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.ops.blueprint.Blueprint;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.NodeProcesses;
import reach.ops.deploy.PodFolder;

/// `reach forget`.
@Command(
    name = "forget",
    description = {
      "Drops a drained node that has no vote from the cluster, for good.",
      "With --dir it also leaves cluster.json, and on one machine it is stopped.",
      "An added node that has never joined needs --dir, and no drain."
    })
public final class ForgetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "NODE", description = "Its name, as `status` shows it.")
  private String name;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFolder folder = ownFolder();
    try (ReachClient client = connection.open()) {
      // Without the folder's word, a name that the cluster lacks is taken for a typing mistake.
      if (folder != null
          && folder.blueprint().added().stream().anyMatch(member -> member.name().equals(name))
          && StatusCommand.fetch(client).nodes().stream().noneMatch(n -> n.name().equals(name))) {
        client.forgetUnjoined(name);
      } else {
        client.forget(name);
      }
    }
    if (folder != null) {
      dropFrom(folder);
    }
    spec.commandLine().getOut().println(name + " is forgotten.");
    return 0;
  }

  /// A pod's Secret is only a read-only copy.
  private @Nullable ClusterFolder ownFolder() throws IOException {
    Path dir = connection.dir();
    return dir != null && ClusterFolder.holdsCluster(dir) && !new PodFolder(dir).exists()
        ? ClusterFolder.existing(dir)
        : null;
  }

  private void dropFrom(ClusterFolder folder) throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      Blueprint blueprint = folder.blueprint();
      for (Member member : blueprint.members()) {
        if (member.name().equals(name)) {
          folder.forget(blueprint, member);
          ProcessHandle process =
              NodeProcesses.running().get(NodeProcesses.real(folder.node(member)));
          if (blueprint.local() && process != null) {
            NodeProcesses.stop(List.of(process));
          }
        }
      }
    }
  }
}
