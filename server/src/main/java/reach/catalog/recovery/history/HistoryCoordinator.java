package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.recovery.FoundingRule;
import reach.catalog.voter.Voter;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.History;
import reach.manifest.Layout;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.rpc.Transport;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// A voter's part in histories. On the leader it runs the [Founder], commits [PendingForks], and
/// tells nodes the current incarnation. On every voter it keeps clients away from a state that is
/// not of their history.
public final class HistoryCoordinator implements AutoCloseable {
  private final Host host;
  private final Voter voter;
  private final ManifestMachine machine;
  private final PendingForks forks;
  private final LossRecorder losses;
  private final IncarnationTracker tracker;
  private final DivergenceDetector detector;
  private final Founder founder;
  private final Broadcast broadcast;
  private final Loop loop;

  private Optional<String> founding = Optional.empty();
  private long knownEra;
  private List<Member> uninformed = List.of();
  private volatile @Nullable String survivor;

  /// @param host with the transport that reaches every node, whatever its incarnation
  public HistoryCoordinator(
      Host host,
      Voter voter,
      ManifestMachine machine,
      PendingForks forks,
      LossRecorder losses,
      IncarnationTracker tracker,
      ManifestClient manifest) {
    this.host = host;
    this.voter = voter;
    this.machine = machine;
    this.forks = forks;
    this.losses = losses;
    this.tracker = tracker;
    broadcast = new Broadcast(host);
    founder =
        new Founder(
            host, machine, tracker, this::leads, command -> seatVoters() && commit(command));
    loop = new Loop(host.scheduler(), "history-coordinator");
    // What this node heard in an earlier history says nothing of the present one.
    BooleanSupplier servable =
        () ->
            machine.history().map(History::id).equals(tracker.history())
                && manifest.unservable().isEmpty();
    detector =
        new DivergenceDetector(
            host.scheduler(),
            voter,
            losses,
            () -> commit(new Command.Read()),
            servable,
            tracker::wasRetired);
  }

  public void start() {
    host.serve(DivergenceDetector.METHOD, DivergenceDetector.Request.class, this::answer);
    host.serve(FoundingCall.METHOD, FoundingCall.Request.class, founder::answer);
    loop.start(this::step);
  }

  /// What every answer from the voter's state must be served through.
  public Transport clientTransport() {
    return tracker.transport(this::requireCurrent);
  }

  private void requireCurrent(String id) {
    if (!forks.isEmpty()
        || machine.history().filter(history -> history.id().equals(id)).isEmpty()) {
      throw new Refusal(Reason.UNAVAILABLE, "the voter has not caught up with history " + id);
    }
    Optional<String> divergence = detector.divergence();
    if (divergence.isPresent()) {
      throw new Refusal(Reason.UNAVAILABLE, divergence.get());
    }
    if (voter.isLeader() && losses.hasUnrecordedLoss(voter.lineage())) {
      throw new Refusal(Reason.UNAVAILABLE, "the catalog is recording a loss");
    }
    tracker.marks().see(voter.lineage().head());
  }

  private boolean leads() {
    return voter.isLeader() && voter.ready();
  }

  private DivergenceDetector.Reply answer(DivergenceDetector.Request request) {
    Optional<String> loss = voter.loss();
    if (loss.isPresent()) {
      return new DivergenceDetector.Reply(null, null, null, loss.get(), false, null);
    }
    if (!leads() || !forks.isEmpty()) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          voter
              .waiting()
              .map(IncarnationTracker.A_VOTER_WAITS::concat)
              .orElse("the catalog has no leader yet"));
    }
    Optional<History> founded = machine.history();
    Layout layout = machine.layout();
    VoterSet voters =
        tracker.history().isEmpty() ? layout.view().voters() : tracker.voterNews().stored();
    return founded
        .map(history -> detector.answer(request, history, layout, voters))
        .orElseGet(() -> new DivergenceDetector.Reply(null, survivor, null, null, false, null));
  }

  private Duration step() throws IOException {
    tracker.noteVoter(voter.astray(), voter.waiting().or(() -> founding));
    for (String id : forks.list()) {
      if (leads() && seatVoters()) {
        commit(new Command.Fork(id, host.voters().get().version()));
      }
      if (machine.history().filter(history -> history.includes(id)).isPresent()) {
        forks.remove(id);
      }
    }
    founding = Optional.empty();
    if (machine.history().isEmpty() && leads()) {
      surveyBlankCluster();
    }
    if (!voter.ready()) {
      return Timing.URGENT_PERIOD;
    }
    // A fork comes first, since it must name the last snapshot from before any were skipped.
    losses.settle(voter.lineage(), command -> leads() && forks.isEmpty() && commit(command));
    announceEra();
    makeWayIfLeftBehind();
    return Timing.UPKEEP_PERIOD;
  }

  /// A node cannot work in a new era until it has polled the leader, which it otherwise does
  /// rarely.
  private void announceEra() {
    long era = voter.lineage().head().era();
    if (era != knownEra) {
      knownEra = era;
      uninformed = machine.state().layout().members();
    }
    if (!leads()) {
      uninformed = List.of();
    }
    var woken = askFollowed(uninformed, IncarnationTracker.WAKE);
    uninformed = uninformed.stream().filter(node -> !woken.containsKey(node.name())).toList();
  }

  /// A voter whose node still follows an earlier history cannot reach the nodes of the present one.
  /// As leader it would send no heartbeats, and batches would be refused for ever. So it neither
  /// leads nor stands while another voter follows the present history.
  private void makeWayIfLeftBehind() throws IOException {
    Optional<String> current = machine.history().map(History::id);
    if (current.isEmpty() || tracker.history().isEmpty() || tracker.history().equals(current)) {
      return;
    }
    var voters = askFollowed(host.voters().all(), IncarnationTracker.FOLLOWED);
    if (voters.containsValue(new IncarnationTracker.Followed(current.get()))) {
      voter.abstainFor(Timing.ATTEMPT_TIMEOUT);
      if (leads() && forks.isEmpty()) {
        voter.stepDown();
      }
    }
  }

  /// Finds what the nodes should tell their operator.
  private void surveyBlankCluster() {
    FoundingRule.Verdict verdict = founder.survey(/* ordered= */ false);
    survivor = verdict instanceof FoundingRule.Remembered(String node) ? node : null;
    if (verdict instanceof FoundingRule.Silent(List<String> nodes)) {
      founding = Optional.of(Founder.waitFor(nodes));
    }
  }

  private Map<String, IncarnationTracker.Followed> askFollowed(List<Member> nodes, String method) {
    return broadcast.call(nodes, method, _ -> Map.of(), IncarnationTracker.Followed.class);
  }

  /// Gives the manifest the voters that Raft was made to go by, if its log lacked them. Says
  /// whether that is done.
  private boolean seatVoters() {
    VoterSet known = host.voters().get();
    return voter.leadsUnder(machine.layout().voters())
        || (!known.equals(machine.layout().voters())
            && voter.leadsUnder(known)
            && commit(new Command.SeatVoters(known)));
  }

  private boolean commit(Command command) {
    byte[] entry = Versioned.write(new Envelope(Long.MAX_VALUE, command));
    return voter.offer(entry, host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
  }

  @Override
  public void close() {
    loop.close();
  }
}
