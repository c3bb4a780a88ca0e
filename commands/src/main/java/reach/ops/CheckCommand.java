package reach.ops;

import static reach.base.Checks.require;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.base.Refusal;
import reach.catalog.recovery.history.IncarnationTracker;
import reach.catalog.voter.Voter;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.node.FolderLock;
import reach.node.FolderOwner;
import reach.node.NodeFile;
import reach.shard.DiskStores;
import reach.shard.ShardNode;

/// `reach check`.
@Command(
    name = "check",
    description = {
      "Checks every checksum on a stopped node's disk, and changes nothing.",
      "It exits with 1 if it finds damage. It cannot tell that a disk is old or empty; a node finds"
          + " that out from its peers when it starts."
    })
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "The node's folder, such as D/nodes/n0.")
  private Path folder;

  @ArgGroup(exclusive = false, heading = PodOptions.HEADING)
  private @Nullable PodOptions pod;

  private boolean damaged;

  private interface Check {
    void run() throws IOException;
  }

  @Override
  public Integer call() throws IOException {
    NodeConfig config =
        pod == null ? NodeFile.load(folder) : pod.config(folder, PodOptions.ANY_INTERFACE);
    require(Files.isDirectory(config.data()), config.data() + " does not exist");
    PrintWriter out = spec.commandLine().getOut();
    try (var _ = FolderLock.share(config.data())) {
      FolderOwner.requireOwn(config);
      report("history", () -> IncarnationTracker.verify(config));
      if (config.self().has(Role.CATALOG) || Voter.hasFiles(config)) {
        report("catalog", () -> Voter.verify(config));
      }
      if (config.self().has(Role.LOG)) {
        report("log", () -> LogNode.verify(config));
      }
      if (config.self().has(Role.SHARD)) {
        ShardNode.verify(
            config,
            (replica, identity) ->
                report(
                    config.data().relativize(replica).toString(),
                    () -> DiskStores.verify(replica, identity)));
      }
    }
    out.println(
        damaged
            ? "Found damage. Once started, the node replaces what is damaged from other copies."
            : "Found no damage.");
    return damaged ? 1 : 0;
  }

  private void report(String part, Check check) {
    String finding = "ok";
    try {
      check.run();
    } catch (Refusal | IOException | UncheckedIOException e) {
      damaged = true;
      finding = e instanceof Refusal refusal ? refusal.detail() : e.toString();
    }
    spec.commandLine().getOut().println(part + ": " + finding);
  }
}
