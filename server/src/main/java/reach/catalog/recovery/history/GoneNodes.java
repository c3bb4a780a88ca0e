package reach.catalog.recovery.history;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import reach.catalog.recovery.Witness;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Timing;

/// The nodes that were silent when a loss was accepted, and have been since. They have no mark of
/// the new history, so a new era need not wait for them. Safe to share between threads.
public final class GoneNodes {
  private static final String METHOD = "history.gone";
  private static final String READ = "history.read-gone";

  /// @param history the one that the loss began. The record counts only once that has begun.
  private record Gone(String history, String node) {
    static Gone parse(String flag) {
      int dash = flag.indexOf('-');
      return new Gone(flag.substring(0, dash), flag.substring(dash + 1));
    }

    String flag() {
      return history + "-" + node;
    }
  }

  private record Notice(List<String> histories, List<String> nodes) {}

  private record Kept(List<Gone> nodes) {}

  private final Host host;
  private final Supplier<Membership> membership;
  private final Broadcast broadcast;
  private final FlagFiles files;
  private final Set<Gone> kept = ConcurrentHashMap.newKeySet();

  /// The version of the voters of whom most have said what they keep.
  private volatile long learntUnder = -1;

  /// @param host with the transport that reaches every node, whatever its incarnation
  GoneNodes(Host host, Supplier<Membership> membership) throws IOException {
    this.host = host;
    this.membership = membership;
    broadcast = new Broadcast(host);
    files = FlagFiles.of(host, "gone");
    files.list().stream().map(Gone::parse).forEach(kept::add);
    host.serve(METHOD, Notice.class, this::keep);
    host.serve(READ, Map.class, _ -> new Kept(List.copyOf(kept)));
  }

  /// Tells every voter that these histories begin without these nodes. One that does not hear it
  /// merely waits for the others to begin each era.
  void announce(List<String> histories, List<String> nodes) {
    var _ =
        broadcast.call(host.voters().all(), METHOD, _ -> new Notice(histories, nodes), Map.class);
  }

  /// Those that have had no part in the history of this voter's node.
  Set<String> from(Witness own) {
    return kept.stream()
        .filter(gone -> gone.history.equals(own.history()) || own.ended().contains(gone.history))
        .map(Gone::node)
        .collect(toSet());
  }

  /// Takes over what most voters keep, for one that is new or has an empty disk. Fewer may all have
  /// been down while a node was back. Call it regularly.
  public Duration learnFromVoters() throws IOException {
    VoterSet voters = host.voters().get();
    if (voters.version() == learntUnder || !voters.includes(host.name())) {
      return Timing.UPKEEP_PERIOD;
    }
    List<Member> others =
        voters.seated().stream().filter(voter -> !voter.name().equals(host.name())).toList();
    Map<String, Kept> answers = broadcast.call(others, READ, _ -> Map.of(), Kept.class);
    List<Gone> named = answers.values().stream().flatMap(each -> each.nodes.stream()).toList();
    int most = voters.seated().size() / 2 + 1;
    for (Gone gone : named) {
      if (Collections.frequency(named, gone) >= most) {
        add(gone);
      }
    }
    if (answers.size() >= Math.min(most, others.size())) {
      learntUnder = voters.version();
    }
    return Timing.UPKEEP_PERIOD;
  }

  /// Drops those that answer again, since they may then get marks. Call it regularly.
  public Duration dropReturned() throws IOException {
    Set<String> names = kept.stream().map(Gone::node).collect(toSet());
    List<Member> asked =
        membership.get().active(host.config().founders()).stream()
            .filter(node -> names.contains(node.name()))
            .toList();
    drop(IncarnationTracker.answering(broadcast, asked));
    return Timing.UPKEEP_PERIOD;
  }

  private synchronized void drop(Set<String> nodes) throws IOException {
    for (Gone gone : List.copyOf(kept)) {
      if (nodes.contains(gone.node)) {
        files.remove(gone.flag());
        kept.remove(gone);
      }
    }
  }

  private synchronized Map<String, String> keep(Notice notice) throws IOException {
    for (String history : notice.histories) {
      for (String node : notice.nodes) {
        add(new Gone(history, node));
      }
    }
    return Map.of();
  }

  private synchronized void add(Gone gone) throws IOException {
    if (!kept.contains(gone)) {
      files.add(gone.flag());
      kept.add(gone);
    }
  }
}
