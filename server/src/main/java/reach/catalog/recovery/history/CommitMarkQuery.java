package reach.catalog.recovery.history;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.catalog.recovery.CommitMarks;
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
/// disks.
final class CommitMarkQuery implements CommitMarks {
  /// A [Request] in, a [Reply] out. Answered by every node, whatever its incarnation.
  static final String METHOD = "history.read-mark";

  /// The longer wait that applies while only voters' machines have answered. Those may all have
  /// been restored together.
  private static final Duration WAIT_FOR_ANY_OUTSIDER = Duration.ofSeconds(10);

  record Request(long term) {}

  record Reply(CommitMark mark, Membership membership) {}

  private final Host host;
  private final Broadcast broadcast;
  private final Supplier<Membership> known;
  private final Map<String, CommitMark> answers = new HashMap<>();
  private Membership membership = Membership.FOUNDERS;
  private long term;
  private long begunNanos;

  /// @param known this node's own membership
  CommitMarkQuery(Host host, Supplier<Membership> known) {
    this.host = host;
    broadcast = new Broadcast(host);
    this.known = known;
  }

  @Override
  public Summary read(long newTerm) {
    if (newTerm != term) {
      term = newTerm;
      begunNanos = host.scheduler().clock().nanos();
      answers.clear();
      membership = known.get();
    }
    Membership asked;
    do {
      asked = membership;
      broadcast.call(silent(), METHOD, _ -> new Request(term), Reply.class).forEach(this::record);
    } while (!asked.equals(membership));

    List<String> awaited = awaited().stream().map(Member::name).toList();
    long promised = answers.values().stream().mapToLong(CommitMark::promised).max().orElse(0);
    return answers.entrySet().stream()
        .max(Comparator.comparing(node -> node.getValue().seen()))
        .map(node -> new Summary(node.getValue().seen(), node.getKey(), promised, awaited))
        .orElse(new Summary(Summary.NONE.newest(), "", promised, awaited));
  }

  private void record(String node, Reply reply) {
    answers.put(node, reply.mark());
    membership = membership.union(reply.membership());
  }

  private List<Member> awaited() {
    List<Member> silent = silent();
    List<Member> silentLogs = silent.stream().filter(node -> node.has(Role.LOG)).toList();
    if (!silentLogs.isEmpty() && silentLogs.size() >= marksOutsideALoneVoter()) {
      return silentLogs;
    }
    // The recovery protocol has already waited for the voters.
    List<Member> late = silent.stream().filter(node -> !node.has(Role.CATALOG)).toList();
    boolean outsider = members().stream().anyMatch(this::hasAnsweredFromOutside);
    Duration wait = outsider ? Timing.WAIT_FOR_ALL : WAIT_FOR_ANY_OUTSIDER;
    var until = new Deadline(host.scheduler().clock(), begunNanos + wait.toNanos());
    return until.passed() ? List.of() : late;
  }

  private boolean hasAnsweredFromOutside(Member node) {
    return !node.has(Role.CATALOG) && answers.containsKey(node.name());
  }

  /// A lone voter's own mark is on the very disk that is in doubt.
  private int marksOutsideALoneVoter() {
    List<Member> logs = members().stream().filter(node -> node.has(Role.LOG)).toList();
    boolean own = host.config().voters().size() == 1 && logs.contains(host.config().self());
    return Math.min(Layout.COPIES, logs.size()) - (own ? 1 : 0);
  }

  private List<Member> silent() {
    return members().stream().filter(node -> !answers.containsKey(node.name())).toList();
  }

  private List<Member> members() {
    return membership.active(host.config().founders());
  }
}
