package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import reach.node.Node;
import reach.node.NodeFile;

/// `reach node`.
///
/// The node has no orderly shutdown. It must survive a power loss at any instant, so a signal just
/// ends the process, and every stop exercises the same recovery.
@Command(name = "node", description = "Runs one node from its folder, until it is stopped.")
public final class NodeCommand implements Callable<Integer> {
  private static final int FATAL_EXIT = 70;

  @Parameters(paramLabel = "FOLDER", description = "A folder made by `configure` or `up`.")
  private Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(NodeCommand::halt);
    try (var _ = Node.start(NodeFile.load(folder))) {
      Thread.currentThread().join();
    }
    return 0;
  }

  private static void halt(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(Node.class).error("stopping: {} failed", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT);
    }
  }
}
