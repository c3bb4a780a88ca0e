package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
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
      "With --dir it also leaves cluster.json, and on one machine it is stopped."
    })
public final class ForgetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "NODE", description = "Its name, as `status` shows it.")
  private String name;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ReachClient client = connection.open()) {
      client.forget(name);
    }
    Path dir = connection.dir();
    // A pod's Secret is only a read-only copy.
    if (dir != null && ClusterFolder.holdsCluster(dir) && !new PodFolder(dir).exists()) {
      dropFrom(ClusterFolder.existing(dir));
    }
    spec.commandLine().getOut().printf("%s is forgotten.%n", name);
    return 0;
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
