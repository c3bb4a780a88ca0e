package reach.ops;

import static picocli.CommandLine.Help.Visibility.NEVER;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.node.Node;
import reach.node.NodeFile;

/// `reach node`.
///
/// The node has no orderly shutdown. It must survive a power loss at any instant, so a signal only
/// lets HTTP requests finish before it ends the process, and every stop exercises the same
/// recovery.
@Command(name = "node", description = "Runs one node from its folder, until it is stopped.")
public final class NodeCommand implements Callable<Integer> {
  private static final int FATAL_EXIT = 70;
  private static final Duration STOP_LIMIT = Duration.ofSeconds(30);

  /// A gateway admits and refuses requests on virtual threads. The operating system shares the
  /// cores out by thread, so with one carrier a core they would starve beside the plans at work.
  private static final int GATEWAY_CARRIERS = 16;

  @Parameters(
      paramLabel = "FOLDER",
      showDefaultValue = NEVER,
      description = "A folder made by `configure` or `up`.")
  private Path folder;

  @ArgGroup(exclusive = false, heading = PodOptions.HEADING)
  private @Nullable InPod pod;

  private static final class InPod extends PodOptions {
    @Option(names = "--bind", paramLabel = "ADDRESS", description = "The interface to listen on.")
    String bind = ANY_INTERFACE;
  }

  NodeCommand() {
    this(Path.of(""));
  }

  public NodeCommand(Path folder) {
    this.folder = folder;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(NodeCommand::halt);
    NodeConfig config = pod == null ? NodeFile.load(folder) : pod.config(folder, pod.bind);
    if (config.self().has(Role.GATEWAY)) {
      int carriers = Math.max(GATEWAY_CARRIERS, Runtime.getRuntime().availableProcessors());
      System.getProperties()
          .putIfAbsent("jdk.virtualThreadScheduler.parallelism", String.valueOf(carriers));
    }
    try (Node node = Node.start(config)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> node.finishRequests(STOP_LIMIT)));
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
