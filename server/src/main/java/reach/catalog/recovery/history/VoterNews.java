package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.catalog.recovery.Witness;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Keeps a node's [KnownVoters] current, and on its disk. The catalog's leader tells every node of
/// each set that it commits, and a node that finds no leader asks around. Safe to share between
/// threads.
///
/// A node without a history cannot tell its own cluster's news from a stray disk's. It goes by what
/// it hears for a while, to find the leader or to answer as a blank voter, but neither stores nor
/// repeats it. While it hears only of other blank nodes, as in a rebuild, it goes by the newest set
/// that any has kept in its [MembersFolder].
final class VoterNews {
  /// [News] in, and out the receiver's [Witness] once it has stored what it believes.
  private static final String METHOD = "history.voters";

  private static final int OTHERS_ASKED = 3;
  private static final Duration HEARSAY_LASTS = Duration.ofSeconds(15);

  /// @param leads whether the sender leads the catalog. A stray node must not unsettle those that
  ///   follow one, so only a node without a history believes another caller.
  private record News(Witness sender, boolean leads) {}

  private final Host host;
  private final Supplier<Witness> own;
  private final RecoveryFiles files;
  private final Broadcast broadcast;
  private final VoterSet founders;
  private final VoterSet kept;
  private volatile VoterSet stored;
  private boolean hearsOfAHistory;
  private Deadline hearsayEnds;
  private Deadline nextAsking;
  private int turn;

  /// @param host with the transport that reaches every node, whatever its incarnation
  /// @param blank whether the node starts with no history
  VoterNews(Host host, Supplier<Witness> own, boolean blank) {
    this.host = host;
    this.own = own;
    files = new RecoveryFiles(FlagFiles.folder(host.config()));
    broadcast = new Broadcast(host);
    founders = VoterSet.of(host.config().founders());
    stored = files.readVoters().orElse(founders);
    kept = blank ? new MembersFolder(host.config()).votersOfARebuild() : founders;
    host.voters().set(stored.version() == 0 ? kept : stored);
    hearsayEnds = host.scheduler().after(HEARSAY_LASTS);
    nextAsking = host.scheduler().after(Duration.ZERO);
    turn = host.name().hashCode();
  }

  /// Call this once the node has read its history.
  void serve() {
    host.serve(
        METHOD,
        News.class,
        news -> {
          if (news.leads() || isBlank()) {
            hear(news.sender());
          }
          return own.get();
        });
  }

  /// The set on the disk, unless it is the founders'.
  @Nullable VoterSet stored() {
    VoterSet set = stored;
    return set.version() == 0 ? null : set;
  }

  /// The set that a blank node has kept from before, unless it is the founders'.
  @Nullable VoterSet kept() {
    return kept.version() == 0 ? null : kept;
  }

  /// Passes on the leader's own set, and returns the nodes that have `set` on their disks.
  Set<String> tell(List<Member> nodes, VoterSet set) {
    var news = new News(own.get(), /* leads= */ true);
    return broadcast.call(nodes, METHOD, _ -> news, Witness.class).values().stream()
        .filter(node -> set.equals(node.voters()) && !node.isForeignTo(news.sender()))
        .map(Witness::node)
        .collect(Collectors.toSet());
  }

  /// For a node that finds no leader; one thread calls it. It asks a few members in turn, and a
  /// voter asks the other voters too. It does not wait, since the next poll may find a leader.
  void askAround(Supplier<List<Member>> members) {
    if (!nextAsking.passed()) {
      return;
    }
    List<Member> all = members.get();
    // Each call may cost a handshake, so a large cluster asks less often.
    nextAsking = host.scheduler().after(Timing.CHECK_PERIOD.plusMillis(10L * all.size()));
    dropOldHearsay();
    var asked =
        new ArrayList<>(host.voters().includesSelf() ? host.voters().all() : List.<Member>of());
    for (int i = 0; i < OTHERS_ASKED; i++) {
      asked.add(all.get(Math.floorMod(turn++, all.size())));
    }
    byte[] news = Versioned.write(new News(own.get(), /* leads= */ false));
    for (Member node : asked) {
      var _ =
          host.transport()
              .call(node.rpc(), METHOD, news, host.scheduler().after(Timing.BRIEF_TIMEOUT))
              .thenAcceptAsync(
                  reply -> Uncheck.run(() -> hear(Versioned.read(reply, Witness.class))),
                  Thread::startVirtualThread);
    }
  }

  /// Takes the set of the history that a blank node is about to follow, whatever it has heard.
  ///
  /// @param follow makes the node follow that history. No news is taken in between.
  synchronized void adopt(@Nullable VoterSet committed, IORunnable follow) throws IOException {
    VoterSet set = Objects.requireNonNullElse(committed, founders);
    host.voters().set(set);
    store(set);
    follow.run();
  }

  /// Takes a set that the catalog has committed, unless a later one is known.
  synchronized void learn(VoterSet set) throws IOException {
    if (set.version() < host.voters().get().version()) {
      return;
    }
    host.voters().set(set);
    hearsayEnds = host.scheduler().after(HEARSAY_LASTS);
    if (!isBlank()) {
      store(set);
    }
  }

  private synchronized void hear(Witness other) throws IOException {
    if (other.history().isEmpty()) {
      if (!isBlank() || hearsOfAHistory) {
        return;
      }
    } else if (isBlank() && !hearsOfAHistory) {
      hearsOfAHistory = true;
      hearsayEnds = host.scheduler().after(HEARSAY_LASTS);
      host.voters().set(Objects.requireNonNullElse(other.voters(), founders));
    }
    VoterSet set = other.voters();
    if (set != null && !other.isForeignTo(own.get())) {
      learn(set);
    }
  }

  private synchronized void dropOldHearsay() {
    if (isBlank() && hearsayEnds.passed()) {
      hearsOfAHistory = false;
      host.voters().set(kept);
    }
  }

  private void store(VoterSet set) throws IOException {
    if (!set.equals(stored)) {
      files.write(set);
      stored = set;
    }
  }

  private boolean isBlank() {
    return own.get().history().isEmpty();
  }
}
