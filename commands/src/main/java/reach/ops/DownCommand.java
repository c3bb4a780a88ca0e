package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.LocalCluster;

/// `reach down`.
@Command(name = "down", description = "Stops a cluster that `up` started, and keeps its data.")
public final class DownCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
  private Path dir;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFolder folder = ClusterFolder.existing(dir);
    try (var _ = folder.lock()) {
      int stopped = LocalCluster.stop(folder);
      spec.commandLine()
          .getOut()
          .printf("Nodes stopped: %d. The data stays in %s.%n", stopped, dir);
    }
    return 0;
  }
}
