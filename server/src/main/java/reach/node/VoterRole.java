package reach.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Gauge;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import reach.base.Checks;
import reach.base.Refusal;
import reach.catalog.recovery.history.CommitMarkQuery;
import reach.catalog.recovery.history.GoneNodes;
import reach.catalog.recovery.history.HistoryCoordinator;
import reach.catalog.recovery.history.IncarnationTracker;
import reach.catalog.recovery.history.LossRecorder;
import reach.catalog.recovery.history.PendingForks;
import reach.catalog.recovery.history.StoppedNodes;
import reach.catalog.recovery.history.VoterChanger;
import reach.catalog.voter.LatencyMonitor;
import reach.catalog.voter.Voter;
import reach.catalog.voter.VoterSettings;
import reach.cluster.Credentials;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.control.Controller;
import reach.expiry.DateVote;
import reach.manifest.client.Administration;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// The catalog role, which any node may be given while it runs. Its parts start when the node first
/// has a vote, or files from one, and rest if it loses the vote.
final class VoterRole implements AutoCloseable {
  private final Host anyIncarnation;
  private final NodeConfig config;
  private final IncarnationTracker tracker;
  private final ManifestClient manifest;
  private final InstantSource wallClock;
  private final Parts parts = new Parts();
  private final Loop watch;
  private volatile Optional<Voter> started = Optional.empty();

  /// @param anyIncarnation with the transport that reaches every node, whatever its incarnation
  VoterRole(
      Host anyIncarnation,
      IncarnationTracker tracker,
      ManifestClient manifest,
      InstantSource wallClock) {
    this.anyIncarnation = anyIncarnation;
    this.tracker = tracker;
    this.manifest = manifest;
    this.wallClock = wallClock;
    config = anyIncarnation.config();
    watch = new Loop(anyIncarnation.scheduler(), "voter-role");
  }

  void start() throws IOException {
    tracker
        .transport()
        .serve(Administration.OBJECTION_TO_A_VOTE, (_, _) -> objectionToAVote().getBytes(UTF_8));
    VoterSet set = anyIncarnation.voters().get();
    if (set.keeps(anyIncarnation.name())
        || (!set.includes(anyIncarnation.name()) && Voter.hasFiles(config))) {
      startParts();
    }
    watch.start(this::startIfGivenAVote);
  }

  /// A voter that is joining or leaving does not keep the node's other roles from serving.
  boolean ready() {
    return !anyIncarnation.voters().get().keeps(anyIncarnation.name())
        || started.filter(Voter::ready).isPresent();
  }

  private String objectionToAVote() {
    try {
      tracker.checkFitToVote();
      return "";
    } catch (IOException unwritable) {
      return String.valueOf(unwritable.getMessage());
    } catch (Refusal misplaced) {
      return misplaced.detail();
    }
  }

  private Duration startIfGivenAVote() throws IOException {
    if (anyIncarnation.voters().includesSelf()) {
      tracker.prepareToVote();
      try {
        if (started.isEmpty()) {
          startParts();
        }
      } catch (IOException | RuntimeException halfStarted) {
        throw Checks.fatal(new IOError(halfStarted));
      }
    }
    return Timing.UPKEEP_PERIOD;
  }

  private void startParts() throws IOException {
    VotersClock clock = VotersClock.serve(anyIncarnation, InstantSource.system());
    parts.own(new Loop(anyIncarnation.scheduler(), "voters-clock")).start(clock::poll);
    ManifestMachine machine = new ManifestMachine(config, clock);
    var forks = new PendingForks(anyIncarnation);
    var losses = new LossRecorder(anyIncarnation, machine);
    GoneNodes gone = tracker.readGoneNodes();
    parts.own(new Loop(anyIncarnation.scheduler(), "gone-nodes")).start(gone::dropReturned);
    parts.own(new Loop(anyIncarnation.scheduler(), "gone-news")).start(gone::learnFromVoters);
    StoppedNodes stopped = tracker.watchStoppedNodes();
    CommitMarkQuery marks = tracker.markReader(() -> machine.layout().view(), gone, stopped);
    Runnable beforeLoss =
        () -> {
          forks.endHistory(stopped.names());
          marks.giveUpSilent(forks.list());
        };
    Voter voter =
        parts.own(
            new Voter(
                config,
                anyIncarnation.voters(),
                () -> !anyIncarnation.deputies().all().isEmpty(),
                machine,
                anyIncarnation.transport(),
                losses.watching(marks),
                beforeLoss,
                VoterSettings.DEFAULT));
    var coordinator =
        parts.own(
            new HistoryCoordinator(
                anyIncarnation, voter, machine, forks, losses, tracker, manifest));
    Transport clients = coordinator.clientTransport();
    voter.start(clients);
    coordinator.start();
    parts
        .own(new Loop(anyIncarnation.scheduler(), "stopped-nodes"))
        .start(
            () ->
                stopped.look(
                    node -> !voter.ready() || manifest.layout().view().toNotify().contains(node)));
    parts.own(new Loop(anyIncarnation.scheduler(), "notices")).start(() -> endNotice(stopped));
    LatencyMonitor latency =
        parts.own(
            LatencyMonitor.start(anyIncarnation, voter, role -> manifest.layout().ring(role)));
    parts.own(
        Controller.start(
            anyIncarnation.with(clients), manifest, machine, voter::isLeader, latency::warnings));
    Gauge.builder("reach.catalog.leader", () -> voter.isLeader() ? 1 : 0)
        .description("1 while this node leads the catalog")
        .register(anyIncarnation.meters());

    parts
        .own(new Loop(anyIncarnation.scheduler(), "voter-change"))
        .start(new VoterChanger(anyIncarnation, voter, machine, tracker, manifest));
    DateVote.serve(anyIncarnation.with(tracker.transport()), wallClock);
    Instant expiry = Credentials.ofNode(config.secrets()).expiry();
    parts
        .own(new Loop(anyIncarnation.scheduler(), "certificate"))
        .start(new CertificateWatch(expiry, InstantSource.system()));
    started = Optional.of(voter);
  }

  private Duration endNotice(StoppedNodes stopped) {
    try {
      if (anyIncarnation.voters().includesSelf()) {
        manifest.endNotice(
            stopped.names(), anyIncarnation.scheduler().after(Timing.ATTEMPT_TIMEOUT));
      }
    } catch (Refusal _) {
      // The next turn tries again.
    }
    return Timing.UPKEEP_PERIOD;
  }

  @Override
  public void close() {
    watch.close();
    parts.close();
  }
}
