package reach.catalog.recovery.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.catalog.recovery.CommitMarks;
import reach.catalog.recovery.Witness;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Layout;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Timing;

/// Reads the nodes' commit marks for a voter that begins a new era. Used by one thread.
///
/// Each mark is synced on three log nodes, so answers from all log nodes but two include every
/// mark. The other nodes get a few seconds to answer, since they too may have outlasted the voters'
/// disks. But marks on voters' machines may be old with them, so the nodes that keep marks and do
/// not vote must not all be silent. And once a node that keeps marks has forgotten its own, or a
/// voter's has gone back, every node must answer. The [GoneNodes] are done without, except in that
/// last case, where the list of them may be as old as the disk.
public final class CommitMarkQuery implements CommitMarks {
  /// A [Request] in, a [Reply] out. Answered by every node, whatever its incarnation.
  static final String METHOD = "history.read-mark";

  /// The longer wait that applies while only voters' machines have answered. Those may all have
  /// been restored together.
  private static final Duration WAIT_FOR_ANY_OUTSIDER = Duration.ofSeconds(10);

  record Request(long term) {}

  /// @param mayBeOld whether the node has lost its latest mark, and gives an earlier one
  /// @param vouchesAmong the members of the view that it [vouches][Witness#vouches] for, if any
  record Reply(
      Witness witness,
      long promised,
      boolean mayBeOld,
      Membership membership,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Membership vouchesAmong) {

    /// Has the voters ask those that the node vouches among, though it has not stored them yet.
    static Reply of(
        Witness witness,
        long promised,
        boolean mayBeOld,
        Membership stored,
        @Nullable Membership among) {
      return new Reply(
          witness, promised, mayBeOld, among == null ? stored : stored.union(among), among);
    }
  }

  private final Host host;
  private final Broadcast broadcast;
  private final Supplier<Membership> known;
  private final Supplier<Witness> own;
  private final GoneNodes gone;
  private final Supplier<Set<String>> stopped;
  private final Map<String, Reply> answers = new TreeMap<>();
  private Membership membership = Membership.FOUNDERS;
  private long term;
  private long begunNanos;

  /// When those that have answered are asked again, since an operator may have changed their disks.
  private Deadline fresh;

  /// @param known this node's own membership
  CommitMarkQuery(
      Host host,
      Supplier<Membership> known,
      Supplier<Witness> own,
      GoneNodes gone,
      Supplier<Set<String>> stopped) {
    this.host = host;
    broadcast = new Broadcast(host);
    this.known = known;
    this.own = own;
    this.gone = gone;
    this.stopped = stopped;
    fresh = host.scheduler().after(Duration.ZERO);
  }

  @Override
  public Witness own() {
    return own.get();
  }

  @Override
  public Set<String> stopped() {
    return stopped.get();
  }

  @Override
  public Summary read(long newTerm) {
    if (newTerm != term) {
      term = newTerm;
      begunNanos = host.scheduler().clock().nanos();
      answers.clear();
      membership = Membership.FOUNDERS;
    }
    membership = membership.union(known.get());
    if (fresh.passed()) {
      // Drained nodes too, since only they may know that their drain was undone.
      ask(membership.all(host.config().founders()));
      fresh = host.scheduler().after(Timing.IDLE_PERIOD);
    }
    Membership asked;
    do {
      asked = membership;
      ask(silent());
    } while (!asked.equals(membership));
    for (Member node : silent()) {
      if (stopped().contains(node.name())) {
        var blank = Witness.blank(node.name(), node.has(Role.CATALOG));
        answers.put(node.name(), new Reply(blank, term, false, Membership.FOUNDERS, null));
      }
    }

    return new Summary(
        witnesses(answers.values(), own().history(), membership, host.config().founders()),
        answers.values().stream().mapToLong(Reply::promised).max().orElse(0),
        awaited().stream().map(Member::name).toList(),
        silent().stream().map(Member::name).toList());
  }

  /// Every mark that counts is on three of the nodes that are active in the newest view that any
  /// node vouches for, unless three of those have had a notice and so do not vouch. So no node's
  /// word counts unless each of those has answered, or is missed as silent.
  static List<Witness> witnesses(
      Collection<Reply> replies, String history, Membership asked, List<Member> founders) {
    Predicate<Reply> vouches =
        reply -> reply.vouchesAmong() != null && reply.witness().history().equals(history);
    var accounted = new HashSet<String>();
    asked.active(founders).forEach(node -> accounted.add(node.name()));
    replies.forEach(reply -> accounted.add(reply.witness().node()));
    boolean askedAll =
        replies.stream()
            .filter(vouches)
            .flatMap(reply -> Stream.ofNullable(reply.vouchesAmong()))
            .max(Comparator.comparingLong(Membership::version))
            .filter(
                newest ->
                    newest.active(founders).stream()
                        .map(Member::name)
                        .allMatch(accounted::contains))
            .isPresent();
    return replies.stream()
        .map(each -> askedAll && vouches.test(each) ? each.witness() : each.witness().notVouching())
        .toList();
  }

  /// Has the eras of these new histories do without the nodes that are silent now.
  public void giveUpSilent(List<String> histories) {
    gone.announce(histories, silent().stream().map(Member::name).toList());
  }

  private void ask(List<Member> nodes) {
    broadcast.call(nodes, METHOD, _ -> new Request(term), Reply.class).forEach(this::record);
  }

  private void record(String node, Reply reply) {
    answers.put(node, reply);
    if (!reply.witness().isForeignTo(own())) {
      membership = membership.union(reply.membership());
    }
  }

  private boolean hasForgotten(Member node) {
    Reply reply = answers.get(node.name());
    return reply != null && (reply.mayBeOld() || reply.witness().hasForgotten());
  }

  private boolean hasGoneBack(Member voter) {
    Reply reply = answers.get(voter.name());
    return reply != null && reply.mayBeOld();
  }

  private List<Member> awaited() {
    List<Member> silent = silent();
    if (host.voters().all().stream().anyMatch(this::hasGoneBack)) {
      return silent;
    }
    Set<String> excused = gone.from(own());
    List<Member> outside = CommitMarkService.outsideKeepers(members());
    if (Stream.concat(members().stream().filter(node -> node.has(Role.LOG)), outside.stream())
        .anyMatch(this::hasForgotten)) {
      return without(excused, silent);
    }
    List<Member> needed = indispensable(members(), silent, host.voters().all(), excused);
    if (!needed.isEmpty()) {
      return needed;
    }
    // The recovery protocol has already waited for the voters.
    List<Member> late =
        without(excused, silent).stream().filter(node -> !node.has(Role.CATALOG)).toList();
    boolean outsider = members().stream().anyMatch(this::hasAnsweredFromOutside);
    Duration wait = outsider ? Timing.WAIT_FOR_ALL : WAIT_FOR_ANY_OUTSIDER;
    var until = new Deadline(host.scheduler().clock(), begunNanos + wait.toNanos());
    return until.passed() ? List.of() : late;
  }

  private boolean hasAnsweredFromOutside(Member node) {
    return !node.has(Role.CATALOG) && answers.containsKey(node.name());
  }

  /// The silent nodes that may hold every copy of a mark that can be relied on.
  ///
  /// @param gone those that hold none
  static List<Member> indispensable(
      List<Member> members, List<Member> silent, List<Member> voters, Set<String> gone) {
    List<Member> logs = members.stream().filter(node -> node.has(Role.LOG)).toList();
    List<Member> silentLogs = without(gone, logs).stream().filter(silent::contains).toList();
    // A lone voter's own mark is on the very disk that is in doubt.
    boolean own = voters.size() == 1 && logs.containsAll(voters);
    int copies = Math.min(Layout.COPIES, logs.size()) - (own ? 1 : 0);
    if (!silentLogs.isEmpty() && silentLogs.size() >= copies) {
      return silentLogs;
    }
    List<Member> outside = without(gone, CommitMarkService.reliedOn(members, voters));
    return silent.containsAll(outside) ? outside : List.of();
  }

  private static List<Member> without(Set<String> names, List<Member> nodes) {
    return nodes.stream().filter(node -> !names.contains(node.name())).toList();
  }

  private List<Member> silent() {
    return members().stream().filter(node -> !answers.containsKey(node.name())).toList();
  }

  private List<Member> members() {
    return membership.active(host.config().founders()).stream()
        .map(host.voters().get()::withRole)
        .toList();
  }
}
