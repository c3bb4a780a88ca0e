package reach.catalog;

import java.util.List;
import reach.catalog.Report.Standing;

/// Decides from one poll whether a voter that has just started may take part. Reads no clock, disk
/// or network. Every report must have been made after the voter started, and its own is among them.
///
/// A poll is *enough* when it must include a voter that remembers each commit. If everyone
/// answered, that is all. A voter that did not may still be counting a forgotten vote or
/// acknowledgement, so the others are first *fenced*: moved to a term in which it cannot use them.
///
/// @param voters how many voters the cluster has
/// @param acceptLoss the operator's override: any majority is enough
record Gate(int voters, boolean acceptLoss) {
  sealed interface Verdict {}

  /// Poll again.
  record Wait() implements Verdict {}

  /// Poll again, have every voter move to `term` before it answers, and call [#afterFence].
  record Fence(long term) implements Verdict {}

  record Enter(Floor floor) implements Verdict {}

  /// @param patient whether to hold out for every voter, which needs no election
  Verdict decide(List<Report> reports, boolean patient) {
    if (!enough(reports)) {
      return new Wait();
    }
    long term = newestTerm(reports);
    if (reports.size() == voters) {
      return enter(reports, term);
    }
    // A pre-vote brings a majority to within one term of the candidate, so a vote that nobody
    // here has seen can be at most one term ahead.
    return patient ? new Wait() : new Fence(term + 1);
  }

  Verdict afterFence(Fence fence, List<Report> reports) {
    List<Report> fenced = reports.stream().filter(report -> report.term() >= fence.term()).toList();
    return enough(fenced) ? enter(fenced, fence.term()) : new Wait();
  }

  private boolean enough(List<Report> reports) {
    if (acceptLoss) {
      return reports.size() > voters / 2;
    }
    int spare = voters / 2;
    int silent = voters - reports.size();
    long lost = count(reports, Standing.BLANK) + count(reports, Standing.DAMAGED);
    if (silent == 0) {
      return lost <= spare || isNewCluster(reports);
    }
    // A commit is on spare + 1 disks. The first test leaves room for one that is old unnoticed.
    return silent < spare && silent + lost <= spare;
  }

  private boolean isNewCluster(List<Report> reports) {
    // A lone voter elects itself without asking the gate, so its log may have begun already.
    return count(reports, Standing.DAMAGED) == 0
        && (voters == 1 || newestEntry(reports).equals(Position.NONE));
  }

  private static Enter enter(List<Report> reports, long spentTerm) {
    return new Enter(new Floor(newestTerm(reports), spentTerm, newestEntry(reports)));
  }

  private static long newestTerm(List<Report> reports) {
    return reports.stream().mapToLong(Report::term).max().orElse(0);
  }

  private static Position newestEntry(List<Report> reports) {
    return reports.stream().map(Report::last).reduce(Position.NONE, Position::max);
  }

  private static long count(List<Report> reports, Standing standing) {
    return reports.stream().filter(report -> report.standing() == standing).count();
  }
}
