package reach.ops;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.cluster.Member;
import reach.manifest.ClusterStatus;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.LocalRoles;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.LocalCluster;

/// `reach up`.
@Command(
    name = "up",
    description = {
      "Starts a cluster on this machine, one process a node.",
      "On an existing D it starts the nodes that are down. It returns when every node has caught up"
          + " and all data has its full number of copies."
    })
public final class UpCommand implements Callable<Integer> {
  static final int DEFAULT_PORT = 7400;

  /// Five voters, and two other nodes to notice if the voters' machines go back in time.
  private static final int DEFAULT_NODES = 7;

  @Spec private CommandSpec spec;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
  private Path dir;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "Nodes. From 6 up, any one can fail unnoticed. A larger number adds nodes to an existing"
              + " cluster. Default: 7.")
  private @Nullable Integer nodes;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port; each node takes three. Default: 7400.")
  private @Nullable Integer port;

  @Option(
      names = "--wait-seconds",
      paramLabel = "SECONDS",
      description = "How long to wait for the nodes to catch up.")
  private int waitSeconds = 900;

  @Mixin private ClusterOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFolder folder = ClusterFolder.at(dir);
    Blueprint blueprint;
    Map<Member, Long> pids;
    boolean isNew;
    try (var _ = folder.lock()) {
      isNew = !ClusterFolder.holdsCluster(dir);
      blueprint = isNew ? founded() : grown(folder);
      pids = LocalCluster.start(folder, blueprint);
    }
    var readiness = new Readiness(folder, blueprint, pids);
    readiness.await(
        /* found= */ isNew, Duration.ofSeconds(waitSeconds), spec.commandLine().getErr());
    spec.commandLine()
        .getOut()
        .printf(
            "Ready: %d nodes, %d shards in %d groups.%nAddress: %s%nToken:   %s%n",
            pids.size(),
            blueprint.sharding().shards(),
            readiness.groups(),
            blueprint.urls().getFirst(),
            folder.dir().resolve("token"));
    return 0;
  }

  private Blueprint founded() {
    List<Member> founders =
        LocalRoles.founders(
            requireNonNullElse(nodes, DEFAULT_NODES), requireNonNullElse(port, DEFAULT_PORT));
    return options.found(founders, /* local= */ true, /* https= */ false);
  }

  private Blueprint grown(ClusterFolder folder) throws IOException, InterruptedException {
    Blueprint existing = LocalCluster.blueprintOf(folder);
    options.checkUnchanged(existing);
    ClusterOptions.unchanged("--port", port, existing.founders().getFirst().port());
    List<Member> members = existing.members();
    int wanted = requireNonNullElse(nodes, members.size());
    LocalRoles.checkRange(wanted, members.getFirst().port());
    Set<String> drained = wanted > members.size() ? drainedNodes(folder, existing) : Set.of();
    return existing.with(LocalRoles.newcomers(members, drained, wanted));
  }

  /// The forgotten ones too, which the status leaves out. Only the running cluster knows, so this
  /// first starts the nodes that are down.
  private Set<String> drainedNodes(ClusterFolder folder, Blueprint existing)
      throws IOException, InterruptedException {
    var readiness = new Readiness(folder, existing, LocalCluster.start(folder, existing));
    Set<String> active =
        readiness.awaitStatus(Duration.ofSeconds(waitSeconds)).nodes().stream()
            .filter(node -> !node.draining())
            .map(ClusterStatus.Node::name)
            .collect(Collectors.toSet());
    return existing.members().stream()
        .map(Member::name)
        .filter(name -> !active.contains(name))
        .collect(Collectors.toSet());
  }
}
