package reach.ops.deploy;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.node.FolderLock;
import reach.node.NodeFile;
import reach.ops.blueprint.Blueprint;

/// Starts and stops a cluster whose nodes are all on this machine. The caller holds the folder's
/// lock.
public final class LocalCluster {
  private static final Duration PORT_RELEASE = Duration.ofSeconds(10);

  private LocalCluster() {}

  /// Makes any missing folders, starts the nodes that are down, and returns every node's pid.
  public static Map<Member, Long> start(ClusterFolder folder, Blueprint blueprint)
      throws IOException, InterruptedException {
    List<Member> known =
        ClusterFolder.holdsCluster(folder.dir()) ? folder.blueprint().members() : List.of();
    // Checked before they are saved, so that the user can try again with other ports.
    for (Member member : blueprint.members().subList(known.size(), blueprint.members().size())) {
      Ports.requireFree(
          member,
          member.host(),
          Deadline.after(Duration.ZERO),
          known.isEmpty() ? "choose another --port" : "free it and try again");
    }
    folder.build(blueprint);

    Map<Path, ProcessHandle> running = NodeProcesses.running();
    Map<Member, Long> pids = new LinkedHashMap<>();
    List<Member> down = new ArrayList<>();
    Deadline released = Deadline.after(PORT_RELEASE);
    for (Member member : folder.members(blueprint)) {
      ProcessHandle process = running.get(NodeProcesses.real(folder.node(member)));
      if (process != null) {
        pids.put(member, process.pid());
      } else {
        String bind = NodeFile.load(folder.node(member)).bind();
        Ports.requireFree(member, bind, released, "free it and try again");
        down.add(member);
      }
    }
    for (Member member : down) {
      pids.put(member, NodeProcesses.start(folder.node(member)));
    }
    folder.list(blueprint, pids);
    return pids;
  }

  /// Stops every node, and returns how many were running.
  public static int stop(ClusterFolder folder) throws IOException, InterruptedException {
    Map<Path, ProcessHandle> running = NodeProcesses.running();
    List<ProcessHandle> ours =
        blueprintOf(folder).members().stream()
            .map(member -> running.get(NodeProcesses.real(folder.node(member))))
            .filter(Objects::nonNull)
            .toList();
    NodeProcesses.stop(ours);
    for (Member member : blueprintOf(folder).members()) {
      // This refuses if the node runs where its process cannot be seen, as under another user.
      Path data = folder.node(member).resolve(ClusterFolder.DATA);
      if (Files.isDirectory(data)) {
        FolderLock.take(data, PORT_RELEASE).close();
      }
    }
    folder.listAsStopped();
    return ours.size();
  }

  public static Blueprint blueprintOf(ClusterFolder folder) throws IOException {
    Blueprint blueprint = folder.blueprint();
    require(
        blueprint.local(),
        folder.dir() + " was made by `configure`; run each of its nodes with `reach node`");
    return blueprint;
  }
}
