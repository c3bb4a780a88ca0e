package reach.history;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.catalog.Witnesses;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.host.Host;
import reach.host.RollCall;
import reach.manifest.Layout;

/// Collects the nodes' testimony for a voter that reopens the catalog. Used by one thread.
///
/// It needs an answer from one of the log nodes that took each [Notary]'s note, and so from all but
/// two. It gives the other nodes a few seconds, since they too may outlast the voters' disks.
final class Hearing implements Witnesses {
  /// A [Summons] in, a [Statement] out. Answered by every node, whatever its history.
  static final String TESTIFY = "history.testify";

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /// While only voters' machines have answered, which may have been restored together.
  private static final Duration PATIENCE_FOR_OUTSIDERS = Duration.ofSeconds(10);

  record Summons(long term) {}

  record Statement(Witness.Memory memory, Roster roster) {}

  private final Host host;
  private final RollCall rollCall;
  private final Supplier<Roster> known;
  private final Map<String, Witness.Memory> heard = new HashMap<>();
  private Roster roster = Roster.FOUNDERS;
  private long term;
  private long begunNanos;

  /// @param known this node's own roster
  Hearing(Host host, Supplier<Roster> known) {
    this.host = host;
    rollCall = new RollCall(host);
    this.known = known;
  }

  @Override
  public Testimony hear(long newTerm) {
    if (newTerm != term) {
      term = newTerm;
      begunNanos = host.scheduler().clock().nanos();
      heard.clear();
      roster = known.get();
    }
    Roster asked;
    do {
      asked = roster;
      rollCall
          .take(silent(), TESTIFY, _ -> new Summons(term), Statement.class)
          .forEach(this::record);
    } while (!asked.equals(roster));

    List<String> awaited = awaited().stream().map(Member::name).toList();
    long promised = heard.values().stream().mapToLong(Witness.Memory::promised).max().orElse(0);
    return heard.entrySet().stream()
        .max(Comparator.comparing(node -> node.getValue().seen()))
        .map(node -> new Testimony(node.getValue().seen(), node.getKey(), promised, awaited))
        .orElse(new Testimony(Testimony.NONE.newest(), "", promised, awaited));
  }

  private void record(String node, Statement statement) {
    heard.put(node, statement.memory());
    roster = roster.union(statement.roster());
  }

  private List<Member> awaited() {
    List<Member> silent = silent();
    List<Member> silentLogs = silent.stream().filter(node -> node.has(Role.LOG)).toList();
    if (!silentLogs.isEmpty() && silentLogs.size() >= notesOutsideALoneVoter()) {
      return silentLogs;
    }
    // The gate has already waited for the voters.
    List<Member> late = silent.stream().filter(node -> !node.has(Role.CATALOG)).toList();
    boolean outsider = members().stream().anyMatch(this::hasAnsweredFromOutside);
    Duration patience = outsider ? PATIENCE : PATIENCE_FOR_OUTSIDERS;
    var until = new Deadline(host.scheduler().clock(), begunNanos + patience.toNanos());
    return until.passed() ? List.of() : late;
  }

  private boolean hasAnsweredFromOutside(Member node) {
    return !node.has(Role.CATALOG) && heard.containsKey(node.name());
  }

  /// A lone voter's own note is on the very disk that is in doubt.
  private int notesOutsideALoneVoter() {
    List<Member> logs = members().stream().filter(node -> node.has(Role.LOG)).toList();
    boolean own = host.config().voters().size() == 1 && logs.contains(host.config().self());
    return Math.min(Layout.COPIES, logs.size()) - (own ? 1 : 0);
  }

  private List<Member> silent() {
    return members().stream().filter(node -> !heard.containsKey(node.name())).toList();
  }

  private List<Member> members() {
    return roster.active(host.config().founders());
  }
}
