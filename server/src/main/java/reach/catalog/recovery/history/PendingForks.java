package reach.catalog.recovery.history;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Versioned;

/// The new histories that a voter has promised to begin, because some voter is accepting a loss.
/// While it has any, it serves no client. Safe to share between threads.
public final class PendingForks {
  private static final String METHOD = "history.fork";
  private static final String LIST = "history.forks";

  private record Fork(String id) {}

  private record Promised(List<String> ids) {}

  private final Host host;
  private final Broadcast broadcast;
  private final FlagFiles files;
  private final Set<String> pending = new CopyOnWriteArraySet<>();

  /// Kept until every voter has promised it, so that retries do not pile up histories.
  private String proposed;

  /// Reads the promises on the disk, and takes new ones from now on.
  ///
  /// @param host with the transport that reaches every node, whatever its incarnation
  public PendingForks(Host host) throws IOException {
    this.host = host;
    broadcast = new Broadcast(host);
    files = FlagFiles.of(host, "fork");
    pending.addAll(files.list());
    proposed = randomHistoryId(host);
    host.serve(METHOD, Fork.class, this::promise);
    host.transport().serve(LIST, (_, _) -> Versioned.write(new Promised(list())));
  }

  static String randomHistoryId(Host host) {
    return HexFormat.of().toHexDigits(host.scheduler().randomLong());
  }

  /// Refuses unless every voter has promised to begin a new history, since any of them may lead
  /// next.
  ///
  /// @param stopped [those][StoppedNodes] that are done without
  public void endHistory(Set<String> stopped) {
    List<Member> voters =
        host.voters().all().stream().filter(voter -> !stopped.contains(voter.name())).toList();
    if (allOweTheSame(voters)) {
      return;
    }
    if (broadcast.call(voters, METHOD, _ -> new Fork(proposed), Fork.class).size()
        < voters.size()) {
      throw new Refusal(Reason.UNAVAILABLE, "a loss can be accepted only while every voter runs");
    }
    proposed = randomHistoryId(host);
  }

  /// No client has been served since they all promised it, so it also covers a loss accepted now.
  private boolean allOweTheSame(List<Member> voters) {
    Map<String, Promised> owed = broadcast.call(voters, LIST, _ -> Map.of(), Promised.class);
    return owed.size() == voters.size()
        && pending.stream()
            .anyMatch(id -> owed.values().stream().allMatch(voter -> voter.ids().contains(id)));
  }

  public List<String> list() {
    return List.copyOf(pending);
  }

  boolean isEmpty() {
    return pending.isEmpty();
  }

  /// Call this once the catalog has committed the fork.
  void remove(String id) throws IOException {
    files.remove(id);
    pending.remove(id);
  }

  private Fork promise(Fork fork) throws IOException {
    files.add(fork.id());
    pending.add(fork.id());
    return fork;
  }
}
