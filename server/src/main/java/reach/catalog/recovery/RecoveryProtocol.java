package reach.catalog.recovery;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reach.base.Refusal;
import reach.catalog.Era;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.cluster.VoterSet;

/// Makes the polls that the [RecoveryRules] ask for, during one run of a voter. One thread makes
/// attempts.
public final class RecoveryProtocol {
  private static final String SEE = " See docs/catalog.md, \"When a voter cannot rejoin\".";

  private static final String ACCEPTED =
      "it has accepted the loss, and no voter leads yet. Every voter that waits needs the file data/catalog/accept-loss, even if its disk is whole.";

  private static final int MOST_NAMED = 10;

  /// Asks the voters, with this one last, to describe themselves.
  @FunctionalInterface
  public interface Poll {
    /// @param minimumTerm each voter first moves to this term, if it is later than its own
    List<VoterReport> take(long minimumTerm) throws IOException;
  }

  private final CommitMarks marks;
  private final Runnable beforeLoss;
  private final Consumer<String> warnings;

  /// The first term of the era to begin. Drawn once, because each costs the others an election.
  private long eraTerm;

  private String trouble = "";
  private volatile Optional<String> loss = Optional.empty();
  private volatile Optional<String> astray = Optional.empty();
  private volatile Optional<String> waiting = Optional.empty();

  /// @param beforeLoss runs before the voter joins although commits may be lost, and may refuse
  public RecoveryProtocol(CommitMarks marks, Runnable beforeLoss, Consumer<String> warnings) {

    this.marks = marks;
    this.beforeLoss = beforeLoss;
    this.warnings = warnings;
  }

  /// What the last attempt showed the voters to have lost.
  public Optional<String> loss() {
    return loss;
  }

  /// Why the last attempt showed that this voter must stay out, whatever the others do.
  public Optional<String> astray() {
    return astray;
  }

  /// For whom the last attempt showed this voter to wait.
  public Optional<String> waiting() {
    return waiting;
  }

  /// Whether the last attempt joined only because the operator has accepted a loss.
  public boolean hasAcceptedLoss() {
    return waiting.equals(Optional.of(ACCEPTED));
  }

  /// The bounds within which the voter may join, or empty if it must try again.
  ///
  /// @param voters the set that `running` asks
  /// @param waitForAll whether to hold out for every voter, and to warn of nothing
  /// @param acceptLoss whether the operator has said to go on from whatever is left
  public Optional<RecoveryBounds> attempt(
      VoterSet voters, Poll running, boolean waitForAll, boolean acceptLoss) throws IOException {
    Poll poll = term -> withStopped(voters, running.take(term), term);
    RecoveryRules.Verdict verdict = ask(new RecoveryRules(voters, false), poll, waitForAll);
    boolean halts = verdict instanceof RecoveryRules.Halt;
    boolean strays = verdict instanceof RecoveryRules.Astray;
    boolean waits =
        verdict instanceof RecoveryRules.Wait
            || verdict instanceof RecoveryRules.Await
            || verdict instanceof RecoveryRules.OtherSet;
    loss = Optional.of(trouble).filter(_ -> halts && !acceptLoss);
    astray = Optional.of(trouble).filter(_ -> strays);
    boolean stuck = !waitForAll && (halts || strays || waits);
    waiting = Optional.of(trouble).filter(_ -> stuck && waits);
    if (stuck && acceptLoss) {
      verdict = ask(new RecoveryRules(voters, true), poll, false);
      if (verdict instanceof RecoveryRules.Join) {
        if (!announceLoss()) {
          return Optional.empty();
        }
        waiting = Optional.of(ACCEPTED);
      }
    }
    if (verdict instanceof RecoveryRules.Join(RecoveryBounds bounds)) {
      return Optional.of(bounds);
    }
    if (stuck) {
      warnings.accept("waits: " + trouble + SEE);
    }
    return Optional.empty();
  }

  private List<VoterReport> withStopped(VoterSet voters, List<VoterReport> reports, long term) {
    Stream<VoterReport> empty =
        marks.stopped().stream()
            .sorted()
            .filter(voters::includes)
            .filter(node -> reports.stream().noneMatch(report -> report.node().equals(node)))
            .map(
                node ->
                    new VoterReport(
                        VoterReport.DiskState.BLANK,
                        term,
                        Lineage.START,
                        LogPosition.NONE,
                        Witness.blank(node, /* votes= */ true)));
    return Stream.concat(empty, reports.stream()).toList();
  }

  private RecoveryRules.Verdict ask(RecoveryRules rules, Poll poll, boolean waitForAll)
      throws IOException {
    List<VoterReport> reports = poll.take(0);
    RecoveryRules.Verdict verdict =
        switch (rules.decide(reports, waitForAll)) {
          case RecoveryRules.TermFloor floor -> rules.afterRaising(floor, poll.take(floor.term()));
          case RecoveryRules.NewEra(long afterTerm) -> beginEra(rules, poll, afterTerm);
          // A new cluster begins in a random era too, so that it shares no entry with an earlier.
          case RecoveryRules.Join(RecoveryBounds bounds)
              when bounds.last().equals(LogPosition.NONE) && Era.of(bounds.term()) == 0 ->
              rules.decide(poll.take(Era.drawAfter(0)), waitForAll);
          case RecoveryRules.Verdict decided -> decided;
        };
    if (verdict instanceof RecoveryRules.Split(Witness origin, List<Witness> rivals)) {
      Stream.concat(reports.stream().map(VoterReport::witness), rivals.stream())
          .filter(node -> node.binds(origin))
          .forEach(node -> marks.keep(node.seen()));
    }
    trouble = describe(verdict, reports, rules);
    return verdict;
  }

  private RecoveryRules.Verdict beginEra(RecoveryRules rules, Poll poll, long afterTerm)
      throws IOException {
    if (eraTerm == 0) {
      eraTerm = Era.drawAfter(afterTerm);
    }
    var floor = new RecoveryRules.TermFloor(eraTerm);
    // The voters move first. Reading a mark makes its node refuse the old era, which would stop
    // acknowledgements if the voters then stayed in it.
    if (!rules.holds(floor, poll.take(eraTerm))) {
      return new RecoveryRules.Wait();
    }
    CommitMarks.Summary summary = marks.read(eraTerm);
    // The voters are polled again, since others may have joined and committed what the marks show.
    List<VoterReport> reports = poll.take(eraTerm);
    RecoveryRules.Verdict verdict = rules.afterMarks(floor, summary, reports);
    if (verdict instanceof RecoveryRules.NewEra(long promised)) {
      eraTerm = Era.drawAfter(promised);
    }
    Line line = Line.of(reports, false);
    line.missed(summary.witnesses()).ifPresent(node -> marks.keep(node.seen()));
    return verdict;
  }

  private String describe(
      RecoveryRules.Verdict verdict, List<VoterReport> reports, RecoveryRules rules) {
    return switch (verdict) {
      case RecoveryRules.Behind(Witness witness, LogPosition newest) ->
          "the catalog has lost commits: %s has seen entry %d of its log, which the voters that answer lack. Their log ends at entry %d of term %d, so most of their disks are old. Bring back a voter's latest disk, or accept the loss."
              .formatted(witness.node(), witness.seen().index(), newest.index(), newest.term());
      case RecoveryRules.Split(Witness origin, List<Witness> rivals) ->
          "the disks do not go together: %s went on in another way than the other nodes, as before a rebuild or a roll-back. Stop the nodes whose disks are the wrong ones, move their data folders away or put their latest back, and start them."
              .formatted(
                  names(rivals.stream().map(node -> describe(node, origin)).sorted().toList()));
      case RecoveryRules.Astray(Witness origin) ->
          "the log of %s went on in another way than the other voters', as before a rebuild or a roll-back, so it does not vote. If its disk is the right one, stop the voters and restore theirs. If not, stop it, move its data folder away and start it."
              .formatted(describe(reports.getLast().witness(), origin));
      case RecoveryRules.Await(List<String> nodes) ->
          "it cannot rule out lost writes. Most voters have restarted or are silent, and %d nodes that could vouch for their disks are silent, such as %s. Start them, with an empty data folder where a disk is gone. If they cannot run again, say that they have stopped, or accept the loss, which keeps all that any voter's disk holds."
              .formatted(nodes.size(), names(nodes));
      case RecoveryRules.OtherSet(long version) when version > rules.version() ->
          "the voters have changed, and this node has yet to hear how.";
      case RecoveryRules.OtherSet _ when reports.size() == rules.voters() ->
          "the catalog has lost its data: other nodes know of a change of voters that no voter's disk has. Restore the voters' disks, or empty every node's, run `reach init` and load the data again.";
      default ->
          "it cannot rule out lost writes. %d of %d voters answer: %s. Start the others."
              .formatted(
                  reports.size(),
                  rules.voters(),
                  names(
                      Line.of(reports, false).reports().stream()
                          .map(report -> "%s (%s)".formatted(report.node(), report.diskState()))
                          .toList()));
    };
  }

  private static String describe(Witness node, Witness origin) {
    return node.isForeignTo(origin)
        ? "%s (which belongs to history %s, not %s)"
            .formatted(node.node(), node.history(), origin.history())
        : node.node();
  }

  private static String names(List<String> nodes) {
    return String.join(", ", nodes.subList(0, Math.min(nodes.size(), MOST_NAMED)));
  }

  private boolean announceLoss() {
    try {
      beforeLoss.run();
      return true;
    } catch (Refusal refusal) {
      warnings.accept("waits: " + refusal.detail());
      return false;
    }
  }
}
