package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import reach.cluster.NodeConfig;
import reach.ops.deploy.PodFolder;

/// The options that say which pod's node a command is for.
class PodOptions {
  static final String HEADING = "In Kubernetes, where FOLDER is D/pods:%n";
  static final String ANY_INTERFACE = "0.0.0.0";

  @Option(
      names = "--pod",
      paramLabel = "NAME",
      required = true,
      description = "The pod's name, which says which node this is.")
  private String name = "";

  @Option(
      names = "--volumes",
      paramLabel = "FOLDER",
      required = true,
      description = "Where its volumes `data` and `members` are mounted.")
  private Path volumes = Path.of("");

  NodeConfig config(Path folder, String bind) throws IOException {
    return new PodFolder(folder).configOf(name, volumes, bind);
  }
}
