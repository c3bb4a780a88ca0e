package reach.catalog.recovery;

import static java.util.function.Predicate.not;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.cluster.Member;
import reach.cluster.VoterSet;

/// Tries every poll that a voter with an old or empty disk can make during one step of a change of
/// voters, against every majority that can have made a commit.
///
/// @param mayBegin whether Raft may take the step once these nodes have stored `set`
record StepPolls(VoterSet earlier, VoterSet set, Predicate<Set<String>> mayBegin) {
  /// Where the log of every voter that answers ends. The commit is the next entry.
  private static final LogPosition BEFORE = new LogPosition(1, 1);

  /// Whether any poll lets the voter go on without having heard of the commit.
  boolean missACommit() {
    // All other voters are alike.
    for (String asker :
        List.of(
            set.changing().orElseThrow(),
            set.seated().get(1).name(),
            set.seated().getLast().name())) {
      for (VoterSet polled : List.of(earlier, set)) {
        for (DiskState disk : List.of(DiskState.WHOLE, DiskState.BLANK)) {
          List<String> others =
              polled.all().stream().map(Member::name).filter(not(asker::equals)).toList();
          if (polled.includes(asker)
              && misses(
                  new RecoveryRules(polled, false), others, List.of(report(asker, disk, polled)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean misses(RecoveryRules rules, List<String> unasked, List<VoterReport> reports) {
    if (unasked.isEmpty()) {
      return mayHaveCommitted(reports) && goesOn(rules.decide(reports, false));
    }
    List<String> rest = unasked.subList(1, unasked.size());
    for (DiskState disk : List.of(DiskState.CURRENT, DiskState.WHOLE)) {
      for (VoterSet stored : List.of(earlier, set)) {
        VoterReport answer = report(unasked.getFirst(), disk, stored);
        if (misses(rules, rest, Stream.concat(Stream.of(answer), reports.stream()).toList())) {
          return true;
        }
      }
    }
    return misses(rules, rest, reports);
  }

  /// The silent nodes, and the asker before it forgot, may have stored and acknowledged anything.
  private boolean mayHaveCommitted(List<VoterReport> reports) {
    Set<String> holders =
        set.all().stream().map(Member::name).collect(Collectors.toCollection(HashSet::new));
    Set<String> stored = new HashSet<>(holders);
    for (VoterReport answer : reports.subList(0, reports.size() - 1)) {
      holders.remove(answer.node());
      if (!set.equals(answer.witness().voters())) {
        stored.remove(answer.node());
      }
    }
    return isMost(holders, set.seated())
        || (mayBegin.test(stored) && isMost(holders, set.target()));
  }

  private static boolean isMost(Set<String> nodes, List<Member> voters) {
    return 2 * voters.stream().map(Member::name).filter(nodes::contains).count() > voters.size();
  }

  private static boolean goesOn(RecoveryRules.Verdict verdict) {
    return verdict instanceof RecoveryRules.Join
        || verdict instanceof RecoveryRules.TermFloor
        || verdict instanceof RecoveryRules.NewEra;
  }

  private static VoterReport report(String node, DiskState disk, VoterSet stored) {
    return new VoterReport(
        disk,
        1,
        new Lineage(List.of(), BEFORE),
        LogPosition.NONE,
        new Witness(node, true, "history", List.of(), LogPosition.NONE, stored));
  }
}
