package reach.catalog;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import reach.base.Refusal;
import reach.catalog.Witnesses.Testimony;

/// Makes the polls that the [Gate] asks for, during one run of a voter. One thread makes attempts.
final class Admission {
  private static final String SEE = " See docs/catalog.md, \"When the gate will not open\".";

  /// The voter that seeks admission.
  interface Applicant {
    /// Moves to `fenceTerm` if it is later, and then describes itself.
    Report report(long fenceTerm) throws IOException;
  }

  private final Peers peers;
  private final CatalogServer.Links links;
  private final VoterDisk disk;
  private final Consumer<String> complaints;

  /// Drawn once, because every new one costs the others an election.
  private long reopeningTerm;

  private String trouble = "";
  private volatile Optional<String> loss = Optional.empty();

  Admission(Peers peers, CatalogServer.Links links, VoterDisk disk, Consumer<String> complaints) {
    this.peers = peers;
    this.links = links;
    this.disk = disk;
    this.complaints = complaints;
  }

  /// What the last attempt showed the voters to have lost.
  Optional<String> loss() {
    return loss;
  }

  /// @param patient whether to hold out for every voter, and to say nothing
  Optional<Floor> attempt(Applicant self, boolean patient) throws IOException {
    int voters = peers.config().voters().size();
    Gate.Verdict verdict = ask(new Gate(voters, false), self, patient);
    boolean accepted = disk.acceptsLoss();
    loss = verdict instanceof Gate.Behind && !accepted ? Optional.of(trouble) : Optional.empty();
    boolean stuck = verdict instanceof Gate.Wait || verdict instanceof Gate.Behind;
    if (stuck && !patient && accepted) {
      verdict = ask(new Gate(voters, true), self, false);
      if (verdict instanceof Gate.Enter && !announceLoss()) {
        return Optional.empty();
      }
    }
    if (verdict instanceof Gate.Enter(Floor floor)) {
      return Optional.of(floor);
    }
    if (stuck && !patient) {
      complaints.accept("waits: " + trouble + SEE);
    }
    return Optional.empty();
  }

  private Gate.Verdict ask(Gate gate, Applicant self, boolean patient) throws IOException {
    List<Report> reports = poll(self, 0);
    trouble =
        "it cannot rule out lost writes. %d of %d voters answer: %s. Start the others."
            .formatted(
                reports.size(), gate.voters(), reports.stream().map(Report::standing).toList());
    return switch (gate.decide(reports, patient)) {
      case Gate.Fence fence -> gate.afterFence(fence, poll(self, fence.term()));
      case Gate.Reopen(long afterTerm) -> reopen(gate, self, afterTerm);
      case Gate.Verdict verdict -> verdict;
    };
  }

  private Gate.Verdict reopen(Gate gate, Applicant self, long afterTerm) throws IOException {
    if (reopeningTerm == 0) {
      reopeningTerm = Era.drawAfter(afterTerm);
    }
    var fence = new Gate.Fence(reopeningTerm);
    // Voters first: witnesses must not give up an era that the catalog could stay in.
    if (!gate.holds(fence, poll(self, reopeningTerm))) {
      return new Gate.Wait();
    }
    Testimony testimony = links.witnesses().hear(reopeningTerm);
    // Voters last too: others may have entered, and the witnesses have seen their commits.
    Gate.Verdict verdict = gate.afterHearing(fence, testimony, poll(self, reopeningTerm));
    if (verdict instanceof Gate.Reopen(long promised)) {
      reopeningTerm = Era.drawAfter(promised);
    } else if (verdict instanceof Gate.Behind(Position newest)) {
      trouble =
          "the catalog has lost commits: %s has seen entry %d of its log, and the voters that answer have %s, so most of their disks are old. Bring back a voter's latest disk, or accept the loss."
              .formatted(testimony.witness(), testimony.newest().index(), describe(newest));
    } else if (!testimony.awaited().isEmpty()) {
      trouble =
          "it cannot rule out lost writes. Most voters have restarted, and %d nodes that could vouch for their disks are silent, such as %s. Start them."
              .formatted(testimony.awaited().size(), testimony.awaited().getFirst());
    }
    return verdict;
  }

  private static String describe(Position newest) {
    return "nothing after entry %d of term %d".formatted(newest.index(), newest.term());
  }

  private boolean announceLoss() {
    try {
      links.beforeLoss().run();
      return true;
    } catch (Refusal refusal) {
      complaints.accept("waits: " + refusal.detail());
      return false;
    }
  }

  private List<Report> poll(Applicant self, long fenceTerm) throws IOException {
    List<Report> reports = new ArrayList<>(peers.poll(fenceTerm));
    reports.add(self.report(fenceTerm));
    return reports;
  }
}
