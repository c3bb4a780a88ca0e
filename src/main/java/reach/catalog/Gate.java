package reach.catalog;

import java.util.List;
import reach.catalog.Report.Standing;
import reach.catalog.Witnesses.Testimony;

/// Decides from one poll whether a voter that has just started may take part. Reads no clock, disk
/// or network. Every report must have been made after the voter started, and its own is among them.
///
/// A poll is *enough* when it must include a voter that remembers each commit. If everyone
/// answered, that is all. A voter that did not may still be counting a forgotten vote or
/// acknowledgement, so the others are first *fenced*: moved to a term in which it cannot use them.
///
/// That allows for one disk that is old unnoticed. Any number can be, unless a majority of the
/// voters is `CURRENT`. Without such a majority the catalog is *reopened*: it moves to a new [Era],
/// and its [Witnesses] must have seen nothing that the voters lack.
///
/// @param voters how many voters the cluster has
/// @param acceptLoss the operator's override: any majority is enough
record Gate(int voters, boolean acceptLoss) {
  sealed interface Verdict {}

  /// Poll again.
  record Wait() implements Verdict {}

  /// Poll again, have every voter move to `term` before it answers, and call [#afterFence].
  record Fence(long term) implements Verdict {}

  /// Draw an era after this term, fence the voters into it, hear the witnesses, poll again, and
  /// call [#afterHearing].
  record Reopen(long afterTerm) implements Verdict {}

  /// A witness has seen more than `newest`, which is all that the voters have. Poll again.
  record Behind(Position newest) implements Verdict {}

  record Enter(Floor floor) implements Verdict {}

  /// @param patient whether to hold out for every voter, which needs no election
  Verdict decide(List<Report> reports, boolean patient) {
    boolean everyone = reports.size() == voters;
    if (!enough(reports) || (patient && !everyone)) {
      return new Wait();
    }
    long term = newestTerm(reports);
    // An empty log has no history, and none is founded while a node remembers one.
    if (!mostAreCurrent(reports)
        && (acceptLoss || !everyone || !newestEntry(reports).equals(Position.NONE))) {
      return new Reopen(term);
    }
    // A pre-vote brings a majority to within one term of the candidate, so a vote that nobody
    // here has seen can be at most one term ahead.
    return everyone ? enter(reports, term) : new Fence(term + 1);
  }

  /// A voter that was current at the first poll may have come back on an old disk since.
  Verdict afterFence(Fence fence, List<Report> reports) {
    List<Report> fenced = fenced(fence, reports);
    return enough(fenced) && mostAreCurrent(fenced) ? enter(fenced, fence.term()) : new Wait();
  }

  /// Whether enough voters have moved to the term for the witnesses to be heard.
  boolean holds(Fence fence, List<Report> reports) {
    return enough(fenced(fence, reports));
  }

  Verdict afterHearing(Fence fence, Testimony testimony, List<Report> reports) {
    if (!holds(fence, reports)) {
      return new Wait();
    }
    Enter verdict = enter(fenced(fence, reports), fence.term());
    Floor floor = verdict.floor();
    if (!acceptLoss && !floor.last().atLeast(testimony.newest())) {
      return new Behind(floor.last());
    }
    long known = Math.max(testimony.promised(), testimony.newest().term());
    if (known > floor.term()) {
      return new Reopen(known);
    }
    return acceptLoss || testimony.awaited().isEmpty() ? verdict : new Wait();
  }

  private boolean mostAreCurrent(List<Report> reports) {
    return count(reports, Standing.CURRENT) > voters / 2;
  }

  private static List<Report> fenced(Fence fence, List<Report> reports) {
    return reports.stream().filter(report -> report.term() >= fence.term()).toList();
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
    // A lone voter has nobody to learn from, and its witnesses judge a log that has begun.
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
