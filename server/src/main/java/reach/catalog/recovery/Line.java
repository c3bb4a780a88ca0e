package reach.catalog.recovery;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.VoterReport.DiskState;

/// The sequence of commits that the voters of one poll go on with.
///
/// Raft takes the log with the latest term to hold every commit. That is so only among logs that
/// grew from each other. A disk from before a rebuild or a roll-back has commits of its own, and
/// its terms can be earlier, equal or later. So a log is judged by its node's history, and by
/// whether it holds the commits that the voters' nodes have seen.
///
/// @param origin a node that follows the line's history
/// @param log the newest of the line
/// @param reports the poll, in which the voters of other lines are [DiskState#ASTRAY]
/// @param rivals the reports of those voters that may just as well be right. Only an operator can
///   choose.
record Line(Witness origin, Lineage log, List<VoterReport> reports, List<VoterReport> rivals) {
  /// @param running whether most voters have kept running, which settles the line
  static Line of(List<VoterReport> reports, boolean running) {
    List<VoterReport> trusted = running ? where(reports, Line::isCurrent) : reports;
    Witness origin = origin(trusted);
    Predicate<VoterReport> foreign = report -> report.witness().isForeignTo(origin);
    List<VoterReport> kin = where(reports, foreign.negate());
    // A commit that no log holds tells no line from another. The commit marks deal with it.
    List<VoterReport> marked =
        where(kin, report -> report.witness().binds(origin) && anyHolds(kin, seen(report)));
    Lineage log =
        (running ? trusted : kin)
            .stream()
                .map(VoterReport::log)
                .max(
                    comparingLong((Lineage each) -> countHeld(each, marked))
                        .thenComparing(Lineage::head))
                .orElseThrow();

    // Running voters may have committed more in their era since they answered.
    Predicate<LogPosition> lacked =
        commit -> !log.includes(commit) && !(running && commit.era() == log.head().era());
    Predicate<VoterReport> dissents =
        report -> marked.contains(report) && lacked.test(seen(report));
    Predicate<VoterReport> outranks =
        report ->
            !log.head().atLeast(report.last())
                && countHeld(report.log(), marked) < countHeld(log, marked);
    Predicate<VoterReport> strays =
        foreign
            .or(dissents)
            .or(outranks)
            .or(report -> lacked.test(report.checkpoint()))
            .and(report -> !report.last().equals(LogPosition.NONE))
            .and(report -> !(running && isCurrent(report)));

    int followers = where(kin, report -> !report.witness().history().isEmpty()).size();
    boolean tied = where(reports, foreign).size() >= followers;
    // One that is running could be elected, whatever the others think of it.
    Predicate<VoterReport> rival =
        report ->
            !running
                && (isCurrent(report) || dissents.test(report) || (tied && foreign.test(report)));
    return new Line(
        origin,
        log,
        reports.stream().map(report -> strays.test(report) ? report.astray() : report).toList(),
        where(reports, strays.and(rival)));
  }

  /// The node with the newest commit that the line should hold, and does not.
  Optional<Witness> missed(List<Witness> nodes) {
    return nodes.stream()
        .filter(node -> node.binds(origin) && !log.includes(node.seen()))
        .max(comparing(Witness::seen));
  }

  /// The nodes of other histories, unless they are clearly the odd ones out. Voters' machines are
  /// often restored together, so any number of them does not outweigh a node that does not vote.
  List<Witness> contesting(List<Witness> nodes) {
    List<Witness> against = where(nodes, node -> node.isForeignTo(origin));
    List<Witness> with =
        where(nodes, node -> !node.history().isEmpty() && !node.isForeignTo(origin));
    int outsiders = where(against, node -> !node.votes()).size();
    boolean outweighed =
        with.size() > 2 * against.size()
            && (outsiders == 0 || where(with, node -> !node.votes()).size() > outsiders);
    return outweighed ? List.of() : against;
  }

  /// A node of the history that most voters follow, or of the later of two that tie.
  private static Witness origin(List<VoterReport> reports) {
    List<Witness> nodes = reports.stream().map(VoterReport::witness).toList();
    return nodes.stream()
        .max(
            comparing((Witness node) -> !node.history().isEmpty())
                .thenComparingInt(node -> -where(nodes, node::isForeignTo).size())
                .thenComparingInt(
                    node -> where(nodes, other -> other.history().equals(node.history())).size())
                .thenComparingInt(node -> node.ended().size())
                .thenComparing(Witness::history))
        .orElseThrow();
  }

  private static long countHeld(Lineage log, List<VoterReport> marked) {
    return marked.stream().map(Line::seen).filter(log::includes).count();
  }

  private static boolean anyHolds(List<VoterReport> reports, LogPosition commit) {
    return reports.stream().anyMatch(report -> report.log().includes(commit));
  }

  private static LogPosition seen(VoterReport report) {
    return report.witness().seen();
  }

  private static boolean isCurrent(VoterReport report) {
    return report.diskState() == DiskState.CURRENT;
  }

  private static <T> List<T> where(List<T> all, Predicate<T> test) {
    return all.stream().filter(test).toList();
  }
}
