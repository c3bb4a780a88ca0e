package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.catalog.ratis.VoterDisk;
import reach.cluster.Member;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Timing;

/// An operator's word that a node's process does not run, given on a voter as the empty file
/// `data/catalog/stopped-NODE`. The cluster cannot tell such a node from one that is cut off.
///
/// It stands in for a machine with an empty disk at that address, which the rules already allow
/// for. A process that has stopped counts no vote and vouches for nothing, and if it starts again
/// it distrusts its disk. The word is true only for now, so a file is deleted if it is from before
/// this process, if its node answers, and once nothing waits for that node.
public final class StoppedNodes {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedNodes.class);

  private final FlagFiles files;
  private final Broadcast broadcast;
  private final Supplier<List<Member>> members;
  private volatile Set<String> names = Set.of();

  /// @param host with the transport that reaches every node, whatever its incarnation
  StoppedNodes(Host host, Supplier<List<Member>> members) throws IOException {
    this.members = members;
    files = new FlagFiles(host.disk(), VoterDisk.folder(host.config()), "stopped-");
    broadcast = new Broadcast(host);
    for (String node : files.list()) {
      drop(node, "it is from before this node started");
    }
  }

  /// Never blocks.
  public Set<String> names() {
    return names;
  }

  /// Reads the files again. One thread calls it regularly.
  public Duration look(Predicate<String> isAwaited) throws IOException {
    List<String> named = files.list();
    List<Member> known =
        members.get().stream().filter(each -> named.contains(each.name())).toList();
    Set<String> running = IncarnationTracker.answering(broadcast, known);
    var stopped = new HashSet<String>();
    for (String node : named) {
      if (running.contains(node)) {
        drop(node, "that node runs");
      } else if (known.stream().noneMatch(each -> each.name().equals(node))) {
        drop(node, "there is no such node");
      } else if (!isAwaited.test(node)) {
        drop(node, "this voter does not wait for that node");
      } else {
        stopped.add(node);
      }
    }
    names = Set.copyOf(stopped);
    return Timing.UPKEEP_PERIOD;
  }

  private void drop(String node, String cause) throws IOException {
    files.remove(node);
    LOG.info("Deleted the file stopped-{}, since {}", node, cause);
  }
}
