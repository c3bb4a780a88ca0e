package reach.catalog.recovery;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.RecoveryRules.Verdict;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.catalog.recovery.history.AwaitedNodes;
import reach.cluster.Member;
import reach.cluster.Role;

/// Voters and one or two other nodes that all start at once, each on a disk from some moment of the
/// cluster's life. It complements [RecoveryModel], in which all disks are of one line.
///
/// @param gone the nodes that were silent when a loss was accepted
record DiskMix(List<Disk> voters, List<Disk> outsiders, Set<String> gone) {
  private static final LogPosition BATCH = entry(5, 60);

  /// Later than every era on any disk, so that it stands for the one that the voters draw.
  private static final long FLOOR = entry(20, 0).term();

  /// The cluster ran in era 0, was copied, and acknowledged a batch in era 5.
  enum Disk {
    LATEST,
    /// An image of the volume, from era 0.
    OLD,
    /// A copy of the files, from era 0.
    COPY,
    EMPTY,
    AWAY,
    /// From a run after era 0 that was given up by restoring every node.
    ROLLED_BACK_EARLIER,
    ROLLED_BACK_LATER,
    /// The same, in a history that an accepted loss began.
    FORKED_LATER,
    /// From before the cluster was rebuilt.
    REBUILT_LATER,
    /// The same, with terms and indexes that the present log has too.
    REBUILT_ALIKE,
    /// Only the catalog's folder is from before the rebuild.
    FOREIGN_LOG;

    private Lineage log() {
      Lineage first = Lineage.START.extendedTo(entry(0, 40));
      return switch (this) {
        case LATEST -> first.extendedTo(BATCH);
        case OLD, COPY, REBUILT_ALIKE -> first;
        case EMPTY, AWAY -> Lineage.START;
        case ROLLED_BACK_EARLIER -> first.extendedTo(entry(3, 90));
        case ROLLED_BACK_LATER, FORKED_LATER -> first.extendedTo(entry(8, 50));
        case REBUILT_LATER, FOREIGN_LOG -> first.extendedTo(entry(9, 50));
      };
    }

    Witness witness(String node, boolean votes) {
      LogPosition seen = log().head();
      return switch (this) {
        case EMPTY, AWAY -> new Witness(node, votes, "", List.of(), seen);
        case REBUILT_LATER, REBUILT_ALIKE -> new Witness(node, votes, "before", List.of(), seen);
        case FORKED_LATER -> new Witness(node, votes, "fork", List.of("present"), seen);
        case FOREIGN_LOG -> LATEST.witness(node, votes);
        case LATEST, OLD, COPY, ROLLED_BACK_EARLIER, ROLLED_BACK_LATER ->
            new Witness(node, votes, "present", List.of(), seen);
      };
    }

    VoterReport report(String node, long floor) {
      DiskState state =
          this == EMPTY ? DiskState.BLANK : this == COPY ? DiskState.SUSPECT : DiskState.WHOLE;
      long term = Math.max(floor, log().head().term());
      return new VoterReport(state, term, log(), LogPosition.NONE, witness(node, true));
    }

    VoterReport running(String node) {
      return new VoterReport(
          DiskState.CURRENT, log().head().term(), log(), LogPosition.NONE, witness(node, true));
    }
  }

  DiskMix(List<Disk> voters, Disk... outsiders) {
    this(voters, List.of(outsiders), Set.of());
  }

  /// The first voter on an odd disk, and the others on their latest.
  static DiskMix of(int voters, Disk odd, Disk... outsiders) {
    var disks = new ArrayList<>(Collections.nCopies(voters, Disk.LATEST));
    disks.set(0, odd);
    return new DiskMix(disks, outsiders);
  }

  /// Every mix with one other node, but for the order of the voters.
  static Stream<DiskMix> all(int voters) {
    return Stream.of(Disk.values())
        .flatMap(outsider -> choices(voters).map(disks -> new DiskMix(disks, outsider)));
  }

  static Stream<List<Disk>> choices(int count) {
    return count == 0
        ? Stream.of(List.of())
        : choices(count - 1)
            .flatMap(
                some ->
                    Stream.of(Disk.values())
                        .filter(next -> some.isEmpty() || next.compareTo(some.getLast()) >= 0)
                        .map(next -> Stream.concat(some.stream(), Stream.of(next)).toList()));
  }

  boolean has(Disk disk) {
    return outsiders.contains(disk) || voters.contains(disk);
  }

  /// What each voter that runs decides.
  List<Verdict> verdicts() {
    return present().mapToObj(this::verdict).toList();
  }

  /// Whether a majority joins, and Raft can then elect a log without the batch, or takes a foreign
  /// log for the start of the leader's. Voters with no log at all lose it only by founding a
  /// history that nobody ordered.
  boolean losesTheBatch() {
    List<Disk> joined =
        present()
            .filter(voter -> verdict(voter) instanceof RecoveryRules.Join)
            .mapToObj(voters::get)
            .toList();
    if (joined.size() <= voters.size() / 2) {
      return false;
    }
    if (joined.stream().allMatch(Disk.EMPTY::equals)) {
      return founding(/* ordered= */ false) instanceof FoundingRule.Found;
    }
    Disk elected = Collections.max(joined, Comparator.comparing(disk -> disk.log().head()));
    return elected != Disk.LATEST || joined.contains(Disk.REBUILT_ALIKE);
  }

  /// What the leader of a blank catalog decides.
  FoundingRule.Verdict founding(boolean ordered) {
    return FoundingRule.decide(
        ordered,
        members().stream().map(Member::name).toList(),
        members().stream().limit(voters.size()).map(Member::name).toList(),
        marks().witnesses().stream().collect(toMap(Witness::node, Witness::history)));
  }

  /// As `up` deals them: four log nodes, which include those that do not vote.
  private List<Member> members() {
    int nodes = voters.size() + outsiders.size();
    return IntStream.range(0, nodes)
        .mapToObj(
            node -> {
              var roles = new ArrayList<Role>();
              if (node < voters.size()) {
                roles.add(Role.CATALOG);
              }
              if (node >= voters.size() || node < 4 - outsiders.size()) {
                roles.add(Role.LOG);
              }
              return new Member("n" + node, roles, "n" + node, "host", node);
            })
        .toList();
  }

  private Verdict verdict(int voter) {
    var rules = new RecoveryRules(voters.size(), false);
    Verdict first = rules.decide(poll(voter, 0), false);
    return first instanceof RecoveryRules.NewEra
        ? rules.afterMarks(new RecoveryRules.TermFloor(FLOOR), marks(), poll(voter, FLOOR))
        : first;
  }

  private List<VoterReport> poll(int self, long floor) {
    return IntStream.concat(present().filter(voter -> voter != self), IntStream.of(self))
        .mapToObj(voter -> voters.get(voter).report("n" + voter, floor))
        .toList();
  }

  private Summary marks() {
    var witnesses = new ArrayList<Witness>();
    var silent = new ArrayList<String>();
    for (int node = 0; node < voters.size() + outsiders.size(); node++) {
      Disk disk = node < voters.size() ? voters.get(node) : outsiders.get(node - voters.size());
      if (disk == Disk.AWAY) {
        silent.add("n" + node);
      } else {
        witnesses.add(disk.witness("n" + node, node < voters.size()));
      }
    }
    return new Summary(witnesses, FLOOR, AwaitedNodes.among(members(), silent, gone), silent);
  }

  private IntStream present() {
    return IntStream.range(0, voters.size()).filter(voter -> voters.get(voter) != Disk.AWAY);
  }

  private static LogPosition entry(long era, long index) {
    return new LogPosition((era << 20) + 1, index);
  }
}
