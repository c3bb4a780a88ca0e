package reach.catalog.recovery;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.cluster.VoterSet;

/// Decides from one poll of the voters whether one that has just started may take part. Reads no
/// clock, disk or network. Every report must have been made after that voter started, and its own
/// is the last.
///
/// 1. The poll must be sure to include, for each commit, a voter that remembers it; see [#enough].
/// 2. If every voter answered, the voter joins within the [RecoveryBounds] that the reports give.
/// 3. A voter that did not answer may be a candidate or leader that still counts a vote or an
///    acknowledgement which this voter has forgotten. So the others are first moved to a later
///    term, in which nothing from before counts.
/// 4. Those steps allow for one disk that is old without anyone knowing. Unless a majority has kept
///    running, any number may be. The voters then move to a new [reach.catalog.Era], and must hold
///    every entry that the [CommitMarks] name. If a disk is known to have forgotten, or to be
///    suspect, every node must answer.
/// 5. Throughout, a voter whose log is of another [Line] stays out, and counts as a lost disk.
/// 6. An old disk has an old [VoterSet] too. So the poll must be of the newest set that any answer
///    names, and during a step these rules must hold for the voters before it and for those after.
///    Raft takes a step only once most of each have stored it, so such a poll cannot miss one.
/// 7. A bare majority, such as two of three voters, cannot allow for an old disk by itself. It goes
///    on, in a new era, only if all nodes but two [vouch][Witness#vouches] for their marks, since a
///    mark is on three. That holds during a step too, whose set is marked before Raft takes it.
///
/// @param voters how many are polled
/// @param changing the one of them that joins or leaves
/// @param version that of their [VoterSet]
/// @param acceptLoss the operator's override: the newest log is enough, once every voter has shown
///   its own
record RecoveryRules(int voters, Optional<String> changing, long version, boolean acceptLoss) {
  private static final int MARK_COPIES = 3;

  RecoveryRules(VoterSet set, boolean acceptLoss) {
    this(set.all().size(), set.changing(), set.version(), acceptLoss);
  }

  /// For the founders.
  RecoveryRules(int voters, boolean acceptLoss) {
    this(voters, Optional.empty(), 0, acceptLoss);
  }

  sealed interface Verdict {}

  /// Poll again.
  record Wait() implements Verdict {}

  /// Poll again, have every voter move to `term` before it answers, and call [#afterRaising].
  record TermFloor(long term) implements Verdict {}

  /// Draw an era after this term, move the voters into it, read the commit marks, poll again, and
  /// call [#afterMarks].
  record NewEra(long afterTerm) implements Verdict {}

  /// The answers name another set of voters than the one that was polled. Poll again.
  record OtherSet(long version) implements Verdict {}

  /// These nodes are silent, and may remember more than the rest. Poll again.
  record Await(List<String> nodes) implements Verdict {}

  /// The catalog cannot go on as things stand. Poll again.
  sealed interface Halt extends Verdict {}

  /// A node has seen a commit that is not in the voters' log, which ends at `newest`.
  record Behind(Witness witness, LogPosition newest) implements Halt {}

  /// These nodes are of another line than `origin`, and either may be the right one.
  record Split(Witness origin, List<Witness> rivals) implements Halt {}

  /// This voter is of another line than `origin`. It stays out, and polls again.
  record Astray(Witness origin) implements Verdict {}

  /// Take part, within these bounds.
  record Join(RecoveryBounds bounds) implements Verdict {}

  /// @param waitForAll whether to hold out for every voter, which needs no election
  Verdict decide(List<VoterReport> poll, boolean waitForAll) {
    return onOneLine(poll, line -> decideAmong(line.reports(), waitForAll));
  }

  private Verdict decideAmong(List<VoterReport> reports, boolean waitForAll) {
    boolean everyone = reports.size() == voters;
    if (!enough(reports) || (waitForAll && !everyone)) {
      return new Wait();
    }
    long term = newestTerm(reports);
    // A new cluster needs no new era. If its logs are empty because all were lost, nodes that
    // remember a history keep it from founding another.
    if (!mostAreCurrent(reports)
        && (acceptLoss || !everyone || !newestEntry(reports).equals(LogPosition.NONE))) {
      return new NewEra(term);
    }
    // A pre-vote brings a majority to within one term of the candidate, so a vote that nobody
    // here has seen can be at most one term ahead.
    return everyone ? join(reports, term) : new TermFloor(term + 1);
  }

  /// Decides from the poll that raised the voters' term. It tests again that most have kept
  /// running, because one may have come back on an old disk since the first poll.
  Verdict afterRaising(TermFloor floor, List<VoterReport> poll) {
    return onOneLine(
        poll,
        line -> {
          List<VoterReport> raised = raised(floor, line.reports());
          return enough(raised) && mostAreCurrent(raised) ? join(raised, floor.term()) : new Wait();
        });
  }

  /// Whether enough voters have moved to the term for the commit marks to be read.
  boolean holds(TermFloor floor, List<VoterReport> reports) {
    return enough(raised(floor, reports));
  }

  /// Decides from the commit marks, and from a poll that was made after they were read.
  Verdict afterMarks(TermFloor floor, Summary summary, List<VoterReport> poll) {
    return holds(floor, poll)
        ? onOneLine(raised(floor, poll), line -> judge(floor, summary, line))
        : new Wait();
  }

  private Verdict judge(TermFloor floor, Summary summary, Line line) {
    if (!enough(line.reports())) {
      return new Wait();
    }
    long newest = newestVoters(summary.witnesses().stream(), line);
    if (newest > version) {
      return new OtherSet(newest);
    }
    Join verdict = join(line.reports(), floor.term());
    Optional<Witness> missed = line.missed(summary.witnesses());
    if (!acceptLoss && missed.isPresent()) {
      return new Behind(missed.get(), verdict.bounds().last());
    }
    List<Witness> rivals = line.contesting(summary.witnesses());
    if (!acceptLoss && !rivals.isEmpty()) {
      return new Split(line.origin(), rivals);
    }
    long known =
        summary.witnesses().stream()
            .mapToLong(witness -> witness.seen().term())
            .reduce(summary.promised(), Math::max);
    if (known > verdict.bounds().term()) {
      return new NewEra(known);
    }
    boolean vouched = notVouching(summary) < MARK_COPIES;
    // A voter that joins has an empty disk as a matter of course, and may be seated before it has
    // filled that.
    boolean inDoubt =
        without(changing.orElse(""), line.reports()).stream()
            .filter(report -> !(vouched && report.witness().canVouch()))
            .map(VoterReport::diskState)
            .anyMatch(disk -> disk != DiskState.CURRENT && disk != DiskState.WHOLE);
    List<String> awaited = inDoubt ? summary.silent() : summary.awaited();
    if (!votersSuffice(line.reports()) && !vouched) {
      return summary.silent().isEmpty() ? new Wait() : new Await(summary.silent());
    }
    return acceptLoss || awaited.isEmpty() ? verdict : new Await(awaited);
  }

  /// Decides among the voters of one line, if that is settled and this voter is on it.
  private Verdict onOneLine(List<VoterReport> poll, Function<Line, Verdict> decision) {
    Line line = Line.of(poll, mostAreCurrent(poll));
    if (!acceptLoss && !line.rivals().isEmpty()) {
      return new Split(line.origin(), line.rivals().stream().map(VoterReport::witness).toList());
    }
    if (line.reports().getLast().diskState() == DiskState.ASTRAY) {
      return new Astray(line.origin());
    }
    long newest = newestVoters(poll.stream().map(VoterReport::witness), line);
    return newest == version ? decision.apply(line) : new OtherSet(newest);
  }

  private static long newestVoters(Stream<Witness> nodes, Line line) {
    return nodes
        .filter(node -> !node.isForeignTo(line.origin()))
        // What a blank node has kept counts only towards a rebuild.
        .filter(node -> !node.history().isEmpty() || line.origin().history().isEmpty())
        .mapToLong(Witness::votersVersion)
        .max()
        .orElse(0);
  }

  /// Puts the size of each set that Raft may go by, and its voters' reports, to a test.
  private boolean inEachSet(
      List<VoterReport> reports, BiPredicate<Integer, List<VoterReport>> test) {
    return test.test(voters, reports)
        && changing.stream().allMatch(odd -> test.test(voters - 1, without(odd, reports)));
  }

  private static List<VoterReport> without(String node, List<VoterReport> reports) {
    return reports.stream().filter(report -> !report.node().equals(node)).toList();
  }

  private boolean mostAreCurrent(List<VoterReport> reports) {
    return inEachSet(reports, RecoveryRules::everyMajorityRemembers);
  }

  /// Whether every majority has a voter that has kept running.
  private static boolean everyMajorityRemembers(int voters, List<VoterReport> reports) {
    return 2 * count(reports, DiskState.CURRENT) >= voters;
  }

  private static List<VoterReport> raised(TermFloor floor, List<VoterReport> reports) {
    return reports.stream().filter(report -> report.term() >= floor.term()).toList();
  }

  private boolean enough(List<VoterReport> reports) {
    return votersSuffice(reports) || marksMaySuffice(reports);
  }

  private boolean marksMaySuffice(List<VoterReport> reports) {
    return !acceptLoss
        && inEachSet(reports, (size, answers) -> 2 * answers.size() > size)
        && count(reports, DiskState.WHOLE) > 0
        && reports.stream()
            .anyMatch(each -> each.diskState() == DiskState.CURRENT && each.witness().canVouch());
  }

  private static long notVouching(Summary summary) {
    return summary.silent().size()
        + summary.witnesses().stream().filter(node -> !node.canVouch()).count();
  }

  /// Whether, for each commit, some voter that remembers it must be among the reports.
  private boolean votersSuffice(List<VoterReport> reports) {
    return acceptLoss ? reports.size() == voters : inEachSet(reports, RecoveryRules::enoughOf);
  }

  private static boolean enoughOf(int voters, List<VoterReport> reports) {
    if (everyMajorityRemembers(voters, reports)) {
      return true;
    }
    int spare = voters / 2;
    int silent = voters - reports.size();
    long lost =
        count(reports, DiskState.BLANK)
            + count(reports, DiskState.DAMAGED)
            + count(reports, DiskState.ASTRAY);
    if (silent == 0) {
      return lost <= spare || isNewCluster(voters, reports);
    }
    // A commit is on spare + 1 disks, so one of them answers and is whole. The first test leaves
    // room for one more disk that is old without anyone knowing.
    return silent < spare && silent + lost <= spare;
  }

  private static boolean isNewCluster(int voters, List<VoterReport> reports) {
    // A lone voter has nobody to learn from. If its log is not empty, the commit marks decide.
    return count(reports, DiskState.DAMAGED) + count(reports, DiskState.ASTRAY) == 0
        && (voters == 1 || newestEntry(reports).equals(LogPosition.NONE));
  }

  private static Join join(List<VoterReport> reports, long spentTerm) {
    return new Join(new RecoveryBounds(newestTerm(reports), spentTerm, newestEntry(reports)));
  }

  /// Leaves out other lines, whose eras this one must not share.
  private static long newestTerm(List<VoterReport> reports) {
    return reports.stream()
        .filter(report -> report.diskState() != DiskState.ASTRAY)
        .mapToLong(VoterReport::term)
        .max()
        .orElse(0);
  }

  private static LogPosition newestEntry(List<VoterReport> reports) {
    return reports.stream().map(VoterReport::last).reduce(LogPosition.NONE, LogPosition::max);
  }

  private static long count(List<VoterReport> reports, DiskState diskState) {
    return reports.stream().filter(report -> report.diskState() == diskState).count();
  }
}
