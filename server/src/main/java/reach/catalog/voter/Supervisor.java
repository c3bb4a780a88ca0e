package reach.catalog.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.apache.commons.io.function.IOBiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.catalog.LogPosition;
import reach.catalog.StateMachine;
import reach.catalog.ratis.RatisInstance;
import reach.catalog.ratis.VoterDisk;
import reach.catalog.recovery.CommitMarks;
import reach.catalog.recovery.RecoveryBounds;
import reach.catalog.recovery.RecoveryProtocol;
import reach.catalog.recovery.VoterReport;
import reach.catalog.recovery.Witness;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.runtime.Timing;

/// Takes a voter through its states, and starts it over after any fault of its disk or of Ratis.
///
///     IDLE         is not among the voters that its node knows of     to CHECKING
///     CHECKING     reads its files, and sets damaged ones aside       to RECOVERING
///     RECOVERING   polls the others; no Raft message passes           to CATCHING UP
///     CATCHING UP  takes part within its bounds                       to SERVING
///     SERVING      has applied all that it may have acknowledged
///
/// A fault in any state leads back to CHECKING, and the loss of its vote to IDLE.
/// A broken invariant is an [Error], which nothing here
/// catches: starting over would only meet it again.
final class Supervisor implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration RESTART_PAUSE = Duration.ofMillis(500);

  /// No leader calls a voter that joins until the step begins, and each new poll may cost an
  /// election.
  private static final Duration JOINER_PATIENCE = Timing.STEP_TIMEOUT;

  private final OtherVoters others;
  private final NodeConfig config;
  private final StateMachine machine;
  private final byte[] initial;
  private final CommitMarks marks;
  private final Runnable beforeLoss;
  private final VoterSettings settings;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile @Nullable RatisInstance current;
  private volatile @Nullable RecoveryProtocol recovering;
  private volatile @Nullable VoterSet discardedUnder;
  private volatile Set<String> logged = Set.of();
  private Deadline quietUntil = Deadline.after(Duration.ZERO);

  Supervisor(
      OtherVoters others,
      StateMachine machine,
      CommitMarks marks,
      Runnable beforeLoss,
      VoterSettings settings) {
    this.others = others;
    this.machine = machine;
    this.marks = marks;
    this.beforeLoss = beforeLoss;
    this.settings = settings;
    config = others.config();
    initial = machine.save();
  }

  Optional<RatisInstance> ratis() {
    return Optional.ofNullable(current);
  }

  /// What the voters have been shown to have lost, while that keeps this one out.
  Optional<String> loss() {
    return Optional.ofNullable(recovering).flatMap(RecoveryProtocol::loss);
  }

  Optional<String> astray() {
    return Optional.ofNullable(recovering).flatMap(RecoveryProtocol::astray);
  }

  Optional<String> waiting() {
    return Optional.ofNullable(recovering).flatMap(RecoveryProtocol::waiting);
  }

  Witness witness() {
    return marks.own().beside(logged);
  }

  void discardFiles(VoterSet without) {
    discardedUnder = without;
  }

  void stop() {
    stopped.countDown();
  }

  @Override
  public void run() {
    Path folder = VoterDisk.folder(config);
    boolean first = true;
    do {
      if (!others.known().includesSelf()) {
        idle(folder);
        continue;
      }
      try (VoterDisk disk = VoterDisk.open(folder, config.clusterId())) {
        if (first) {
          disk.dropAcceptanceOfOlderRelease();
          first = false;
        }
        runOn(disk);
      } catch (IOException | RuntimeException e) {
        // Ratis reports passing faults, such as a port that is taken, as unchecked exceptions.
        warn("is starting over: " + e);
      }
    } while (rest(RESTART_PAUSE));
  }

  private void idle(Path folder) {
    recovering = null;
    try {
      if (others.known().get().equals(discardedUnder)) {
        VoterDisk.delete(folder);
      }
    } catch (IOException e) {
      warn("cannot delete its files: " + e);
    }
  }

  private void runOn(VoterDisk disk) throws IOException {
    logged = disk.historiesOfEraZero(machine);
    var recovery = new RecoveryProtocol(marks, beforeLoss, this::warn);
    recovering = recovery;
    // A lone voter elects itself without any message to filter, so it recovers before Ratis starts.
    Optional<RecoveryBounds> bounds = Optional.empty();
    Deadline waitForAll = Deadline.after(settings.waitForAll());
    while (config.firstVoters().size() == 1 && bounds.isEmpty()) {
      bounds = attempt(recovery, others.known().get(), disk::report, waitForAll, disk);
      if (bounds.isEmpty() && !rest(Timing.URGENT_PERIOD)) {
        return;
      }
    }
    try (var ratis = new RatisInstance(config, disk, machine, initial, others::fetch)) {
      try {
        current = ratis;
        if (bounds.isPresent()) {
          ratis.join(bounds.get());
        }
        recoverAndCatchUp(recovery, ratis);
        serve(ratis);
      } finally {
        current = null;
      }
    }
  }

  private void recoverAndCatchUp(RecoveryProtocol recovery, RatisInstance ratis)
      throws IOException {
    Deadline waitForAll = Deadline.after(settings.waitForAll());
    Deadline patience = waitForAll;
    do {
      boolean hadBounds = ratis.hasBounds();
      // Bounds are taken anew if no leader appears: the only voter whose log reaches them may have
      // died since the poll.
      if (!hadBounds
          || ((isJoining() ? patience : waitForAll).passed() && ratis.leader().isEmpty())) {
        VoterSet polled = others.known().get();
        Optional<RecoveryBounds> bounds =
            attempt(recovery, polled, ratis::report, waitForAll, ratis.disk());
        if (bounds.isPresent()) {
          if (mayLackTheVoters(polled, recovery, bounds.get())) {
            ratis.impose(polled, bounds.get());
          }
          ratis.join(bounds.get());
        }
        if (hadBounds || bounds.isPresent()) {
          patience = Deadline.after(JOINER_PATIENCE);
          waitForAll = Deadline.after(settings.waitForAll());
        }
      }
      ratis.noteIfCaughtUp();
      maintain(ratis);
    } while (!ratis.isCaughtUp() && restAsVoter());
  }

  /// Whether the catalog is about to go on from logs that may lack the changes that led to this
  /// set.
  private boolean mayLackTheVoters(VoterSet set, RecoveryProtocol recovery, RecoveryBounds bounds) {
    boolean rebuilt = bounds.last().equals(LogPosition.NONE) && witness().history().isEmpty();
    return set.version() > 0 && (rebuilt || recovery.hasAcceptedLoss());
  }

  /// @param self describes this voter, after moving it to the given term if that is later
  private Optional<RecoveryBounds> attempt(
      RecoveryProtocol recovery,
      VoterSet voters,
      IOBiFunction<Long, Witness, VoterReport> self,
      Deadline waitForAll,
      VoterDisk disk)
      throws IOException {
    RecoveryProtocol.Poll poll =
        minimumTerm -> {
          List<VoterReport> reports = new ArrayList<>(others.poll(voters.all(), minimumTerm));
          reports.add(self.apply(minimumTerm, witness()));
          return reports;
        };
    return recovery.attempt(voters, poll, !waitForAll.passed(), disk.acceptsLoss());
  }

  private boolean isJoining() {
    Member joining = others.known().get().joining();
    return joining != null && joining.name().equals(config.self().name());
  }

  private boolean restAsVoter() {
    return rest(Timing.URGENT_PERIOD) && others.known().includesSelf();
  }

  private void serve(RatisInstance ratis) throws IOException {
    recovering = null;
    logged = Set.of();
    ratis.warmUpElections();
    String leader = "";
    Deadline scrub = Deadline.after(Timing.IDLE_PERIOD);
    while (restAsVoter()) {
      maintain(ratis);
      if (scrub.passed()) {
        ratis.scrub();
        scrub = Deadline.after(Timing.IDLE_PERIOD);
      }
      String now = ratis.leader();
      if (!now.isEmpty() && ratis.disk().acceptsLoss()) {
        ratis.disk().dropAcceptance();
      }
      if (!now.isEmpty() && !now.equals(leader)) {
        leader = now;
        LOG.info(
            "the catalog's voter {} has caught up, and {} leads", config.self().name(), leader);
      }
    }
  }

  private void maintain(RatisInstance ratis) throws IOException {
    ratis.checkHealth();
    ratis.stepDownIfUnheard();
    ratis.repairLogIfDamaged();
    ratis.checkpointIfDue(settings.checkpointEntries(), settings.checkpointBytes());
  }

  private void warn(String message) {
    if (quietUntil.passed()) {
      quietUntil = Deadline.after(Timing.LOG_PERIOD);
      LOG.warn("the catalog's voter {} {}", config.self().name(), message);
    }
  }

  /// Waits, and returns whether to go on.
  private boolean rest(Duration pause) {
    try {
      return !stopped.await(pause.toMillis(), MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
