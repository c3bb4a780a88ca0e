package reach.node;

import io.micrometer.core.instrument.Gauge;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import reach.base.Checks;
import reach.catalog.recovery.history.HistoryCoordinator;
import reach.catalog.recovery.history.IncarnationTracker;
import reach.catalog.recovery.history.LossRecorder;
import reach.catalog.recovery.history.PendingForks;
import reach.catalog.recovery.history.VoterChanger;
import reach.catalog.voter.LatencyMonitor;
import reach.catalog.voter.Voter;
import reach.catalog.voter.VoterSettings;
import reach.cluster.Credentials;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.control.Controller;
import reach.expiry.DateVote;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// The catalog role, which any node may be given while it runs. Its parts start when the node first
/// has a vote, or files from one, and rest if it loses the vote.
final class VoterRole implements AutoCloseable {
  private final Host unfenced;
  private final NodeConfig config;
  private final IncarnationTracker tracker;
  private final ManifestClient manifest;
  private final InstantSource wallClock;
  private final Parts parts = new Parts();
  private final Loop watch;
  private volatile Optional<Voter> started = Optional.empty();

  /// @param unfenced with the transport that reaches every node, whatever its incarnation
  VoterRole(
      Host unfenced, IncarnationTracker tracker, ManifestClient manifest, InstantSource wallClock) {
    this.unfenced = unfenced;
    this.tracker = tracker;
    this.manifest = manifest;
    this.wallClock = wallClock;
    config = unfenced.config();
    watch = new Loop(unfenced.scheduler(), "voter-role");
  }

  void start() throws IOException {
    if (unfenced.voters().includesSelf() || Voter.hasFiles(config)) {
      startParts();
    }
    watch.start(this::startIfGivenAVote);
  }

  /// A voter that is joining or leaving does not keep the node's other roles from serving.
  boolean ready() {
    VoterSet set = unfenced.voters().get();
    return !set.includes(unfenced.name())
        || set.changing().equals(Optional.of(unfenced.name()))
        || started.filter(Voter::ready).isPresent();
  }

  private Duration startIfGivenAVote() throws IOException {
    if (unfenced.voters().includesSelf()) {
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
    ManifestMachine machine = new ManifestMachine(config);
    var forks = new PendingForks(unfenced);
    var losses = new LossRecorder(unfenced, machine);
    Voter voter =
        parts.own(
            new Voter(
                config,
                unfenced.voters(),
                machine,
                unfenced.transport(),
                losses.watching(tracker.markReader(() -> machine.layout().view())),
                forks::endHistory,
                VoterSettings.DEFAULT));
    var coordinator =
        parts.own(
            new HistoryCoordinator(unfenced, voter, machine, forks, losses, tracker, manifest));
    Transport clients = coordinator.clientTransport();
    voter.start(clients);
    coordinator.start();
    LatencyMonitor latency =
        parts.own(LatencyMonitor.start(unfenced, voter, role -> manifest.layout().ring(role)));
    parts.own(
        Controller.start(
            unfenced.with(clients), manifest, machine, voter::isLeader, latency::warnings));
    Gauge.builder("reach.catalog.leader", () -> voter.isLeader() ? 1 : 0)
        .description("1 while this node leads the catalog")
        .register(unfenced.meters());

    parts
        .own(new Loop(unfenced.scheduler(), "voter-change"))
        .start(new VoterChanger(unfenced, voter, machine, tracker, manifest));
    DateVote.serve(unfenced.with(tracker.transport()), wallClock);
    Instant expiry = Credentials.ofNode(config.secrets()).expiry();
    parts
        .own(new Loop(unfenced.scheduler(), "certificate"))
        .start(new CertificateWatch(expiry, InstantSource.system()));
    started = Optional.of(voter);
  }

  @Override
  public void close() {
    watch.close();
    parts.close();
  }
}
