package reach.control;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Days;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Bulletin;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Command.Move;
import reach.manifest.Layout;
import reach.manifest.ManifestReader;
import reach.manifest.Progress;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.wire.FormatLevel;

/// The leader's work, one round at a time: tick, poll every node, and commit what follows.
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  private static final Duration SILENT_AFTER = Duration.ofMillis(500);
  private static final Duration MIN_SPACING = Duration.ofMillis(50);

  /// What one round leaves for the next round's heartbeats.
  private record PreviousRound(
      Observation observation,
      long lostThrough,
      List<String> silentLogs,
      Bulletin.Applied applied,
      Heartbeat.Totals totals,
      Optional<String> unservable,
      Capacity.Verdict room) {}

  private final Host host;
  private final ManifestClient manifest;
  private final ManifestMachine machine;
  private final CatalogClock time;
  private final Broadcast broadcast;
  private final RetiredNodes retired;
  private final StatusLog statusLog;
  private final SolverChoice solvers;
  private final FailureDetector silentLogs;
  private final FailureDetector goneLogs;
  private final FailureDetector goneShards;
  private final SnapshotAges ages = new SnapshotAges();
  private final Pace pace = new Pace();
  private final LagDetector lagging;
  private final Backpressure backpressure;
  private final Spooling spooling;
  private final Regrouper regrouper;
  private final RepairLimits repairs;
  private final Capacity capacity = new Capacity();
  private Optional<PreviousRound> last = Optional.empty();
  private Deadline notBefore;
  private Deadline continuousUntil;

  Reconciler(Host host, ManifestClient manifest, ManifestMachine machine) {
    this.host = host;
    this.manifest = manifest;
    this.machine = machine;
    time = new CatalogClock(host, manifest);
    Duration dead = Duration.ofSeconds(host.config().deadSeconds());
    broadcast = new Broadcast(host);
    statusLog = new StatusLog(host);
    solvers = new SolverChoice(host.scheduler());
    retired = new RetiredNodes(host);
    silentLogs = new FailureDetector(host.scheduler(), SILENT_AFTER);
    goneLogs = new FailureDetector(host.scheduler(), dead);
    goneShards = new FailureDetector(host.scheduler(), dead);
    lagging = new LagDetector(ages, dead);
    backpressure = new Backpressure(ages, dead);
    spooling = new Spooling(host);
    regrouper = new Regrouper(host);
    repairs = new RepairLimits(host.scheduler(), dead);
    notBefore = host.scheduler().after(Duration.ZERO);
    continuousUntil = notBefore;
  }

  ClusterStatus run() {
    host.scheduler().pause(notBefore.remaining());
    ManifestMachine.State state = currentState();

    if (continuousUntil.passed()) {
      List.of(silentLogs, goneLogs, goneShards).forEach(FailureDetector::reset);
      lagging.reset();
      pace.reset();
      backpressure.reset();
      last = Optional.empty();
      manifest.room().ifPresent(capacity::takeOver);
    }
    List<Member> nodes = state.layout().members();
    var answers =
        broadcast.call(
            retired.toPoll(state.layout()),
            Heartbeat.METHOD,
            node -> heartbeat(state, node),
            Heartbeat.Report.class);
    var heard = new Observation(state, answers, time.recentSnapshot());
    Observation observation = heard.with(pace.update(heard, time.oldestUsableSnapshot()));
    notBefore = host.scheduler().after(MIN_SPACING.plusMillis(nodes.size() / 2));
    continuousUntil = host.scheduler().after(Timing.MAX_HEARTBEAT_GAP);

    List<Member> logs = nodes.stream().filter(node -> node.has(Role.LOG)).toList();
    Set<String> silent = silentLogs.update(logs, answers::containsKey);
    Set<String> leaving =
        goneLogs.update(
            logs, node -> observation.keepsBlocks(node) && !state.layout().isDraining(node));
    var holders = BlockCopies.plan(observation, leaving);
    List<String> lingering = BlockCopies.lingering(observation, leaving);
    Capacity.Verdict room = capacity.update(observation);
    Set<String> gone = goneShards.update(nodes, observation::hasWorkingShardDisk);
    ages.update(state.progress());
    LagDetector.Verdict lag = lagging.update(observation);
    List<Move> planned = GroupMoves.plan(observation, gone, lag, capacity);
    List<Move> held = planned.stream().filter(move -> dropsUncompared(move, observation)).toList();
    RepairLimits.Verdict limited =
        repairs.update(
            observation, gone, planned.stream().filter(move -> !held.contains(move)).toList());
    List<Move> moves = limited.moves();
    boolean movesServed = moves.stream().anyMatch(move -> !observation.isBeingBuilt(move.group()));
    Regrouper.Verdict regrouping = regrouper.update(observation, gone, capacity, moves.isEmpty());
    Optional<String> unservable = new Servability(observation, unservable().isEmpty()).obstacle();
    ClusterStatus status =
        Statuses.of(host.config(), observation, movesServed, unservable)
            .withWarnings(room.warnings())
            .withWarnings(lag.warnings())
            .withWarnings(limited.warnings())
            .withWarnings(held.stream().map(Reconciler::awaited).distinct().toList())
            .withWarnings(planned.isEmpty() ? stuckDrains(observation) : List.of())
            .withWarnings(planned.isEmpty() ? keptForItsDomain(observation, gone) : List.of())
            .withWarnings(lingering.stream().map(Reconciler::stillHoldsBlocks).toList());
    if (state.layout().view().level() >= FormatLevel.THIRD) {
      status = status.withGroups(state.layout().sets().serving().size(), regrouping.status());
    }
    retired.update(status);
    statusLog.update(status, observation);
    last =
        Optional.of(
            new PreviousRound(
                observation,
                observation.copyInsteadThrough(),
                List.copyOf(silent),
                backpressure.update(observation, lag.failed()),
                totals(status),
                unservable,
                room));

    recordLosses(observation);
    chooseSolver(observation);
    recordLevel(observation, status);
    long covered = Truncation.coveredThrough(observation);
    if (Truncation.drops(observation, covered)) {
      commit(new Command.Truncate(state.progress().epoch(), covered));
    }
    spooling.update(observation);
    Purging.Findings clean = Purging.ofCluster(observation, status);
    long purged =
        machine.newlyPurged(
            Math.min(clean.cleanThrough(), state.progress().snapshot()), clean.oldestBlockMillis());
    if (purged > 0) {
      commit(new Command.MarkPurged(state.progress().epoch(), purged));
    }
    if (!moves.isEmpty() && commit(new Command.Place(state.progress().epoch(), moves))) {
      LOG.info("Placed {}", moves);
    }
    if (regrouping.next() != null && commit(regrouping.next())) {
      LOG.info("Committed {}", regrouping.next());
    }
    if (!holders.isEmpty()) {
      commit(new Command.AddHolders(holders));
    }
    lingering.stream()
        .filter(node -> BlockCopies.canRelease(node, observation))
        .findFirst()
        .ifPresent(
            node ->
                commit(
                    new Command.ReleaseBlocks(
                        state.progress().epoch(), node, state.progress().snapshot())));
    return status;
  }

  /// Whether a move would give up a copy that the others wait to be compared with, as they do below
  /// level 8. It may be the only sound one, so only a drain gives it up.
  private boolean dropsUncompared(Move move, Observation observation) {
    Layout layout = observation.layout();
    String outgoing = move.placement().outgoing();
    return outgoing != null
        && !layout.isDraining(outgoing)
        && layout.view().level() < FormatLevel.SECOND
        && machine.expiry().today() != Days.NONE
        && move.placement().holders().stream()
            .flatMap(node -> observation.shard(node).stream())
            .anyMatch(shard -> shard.converting() != null);
  }

  private static String awaited(Move move) {
    return "The copies on %s may be the only sound ones, so they stay until they have been compared. If that node cannot run or has no room, drain it."
        .formatted(move.placement().outgoing());
  }

  /// For a round in which no move could be planned.
  private static List<String> stuckDrains(Observation observation) {
    Layout layout = observation.layout();
    return observation
        .groups()
        .filter(group -> !observation.copies(group).isEmpty())
        .mapToObj(layout::placement)
        .filter(placement -> placement.incoming() == null)
        .flatMap(placement -> placement.holders().stream())
        .filter(layout::isDraining)
        .distinct()
        .map(
            "The drain of %s waits for another shard node with room for its groups, on its disk and in its heap."
                ::formatted)
        .toList();
  }

  /// For a round in which no move could be planned.
  private static List<String> keptForItsDomain(Observation observation, Set<String> gone) {
    return GroupMoves.lastInASecondDomain(observation, gone).stream()
        .map(
            "%s keeps groups whose other copies share a failure domain. They move once a shard node outside that domain has room, or once all those nodes are drained."
                ::formatted)
        .toList();
  }

  private static String stillHoldsBlocks(String node) {
    return "The drain of %s waits for blocks that a replica still needs, since it is down or behind. It ends once other log nodes have copied them."
        .formatted(node);
  }

  /// A stray replica proves a loss, and an operator is about to move that proof away.
  private void recordLosses(Observation observation) {
    observation.layout().members().stream()
        .flatMap(node -> observation.shard(node.name()).stream())
        .flatMap(shard -> shard.strays().stream())
        .map(stray -> stray.newest().era())
        .filter(era -> !observation.layout().view().lostEras().contains(era))
        .distinct()
        .forEach(era -> commit(new Command.RecordLoss(era)));
  }

  /// This voter's state, once it is known to hold all that was committed before the round.
  private ManifestMachine.State currentState() {
    Progress committed = time.tick(host.scheduler().after(Timing.BRIEF_TIMEOUT));
    ManifestMachine.State state = machine.state();
    if (!state.progress().includes(committed)
        || state.layout().view().version() < manifest.layout().view().version()) {
      throw new Refusal(Reason.UNAVAILABLE, host.name() + " is behind the catalog's leader");
    }
    return state;
  }

  private void chooseSolver(Observation observation) {
    ManifestReader.ActiveSpec newest = machine.newestSpec();
    int solver = solvers.update(observation, newest.spec().solver());
    if (solver != newest.spec().solver()
        && commit(
            new Command.ActivateSpec(newest.number() + 1, newest.spec().withSolver(solver)))) {
      LOG.info("Moved to solver version {}", solver);
    }
  }

  /// A cluster that was stopped, and started on a release that cannot write its level, has moved
  /// on. But the old level is what makes replicas wait for their comparison, so it stays until
  /// then.
  private void recordLevel(Observation observation, ClusterStatus status) {
    if (FormatLevel.current() > observation.layout().view().level()
        && status.oldNodes().isEmpty()
        && status.movingGroups() == 0
        && observation.groups().allMatch(group -> isCompared(group, observation))) {
      commit(new Command.RaiseLevel(FormatLevel.current()));
    }
  }

  /// Whether each holder has opened the group, and is neither converting nor comparing.
  private static boolean isCompared(int group, Observation observation) {
    return observation.layout().placement(group).holders().stream()
        .allMatch(
            node ->
                observation
                    .shard(node)
                    .map(shard -> shard.claim(group).isPresent() && shard.converting() == null)
                    .orElse(false));
  }

  private Heartbeat heartbeat(ManifestMachine.State state, Member member) {
    String node = member.name();
    var bulletin =
        new Bulletin(
            host.name(),
            state.progress(),
            state.layout().view().version(),
            last.map(PreviousRound::silentLogs).orElse(List.of()),
            last.map(round -> round.room().mustWait()).orElse(false),
            unservable().orElse(null),
            last.isPresent() ? last.get().room().full() : manifest.full().orElse(null),
            last.map(round -> round.room().overfull()).orElseGet(manifest::overfull),
            capacity.room(),
            state.log().blocks().size(),
            applied(state.progress()).orElse(null));
    return new Heartbeat(
        bulletin,
        state.boots().getOrDefault(node, 0L),
        last.map(round -> round.observation().deletableGroups(node)).orElse(List.of()),
        last.map(PreviousRound::lostThrough).orElse(0L),
        last.map(PreviousRound::totals).orElse(Heartbeat.Totals.NONE));
  }

  private Optional<Bulletin.Applied> applied(Progress now) {
    return last.map(
            round ->
                round
                    .applied()
                    .aged(now.timeMillis() - round.observation().progress().timeMillis()))
        .or(manifest::applied);
  }

  /// A new leader goes on from what the last one told this node.
  private Optional<String> unservable() {
    return last.map(PreviousRound::unservable).orElseGet(manifest::unservable);
  }

  private static Heartbeat.Totals totals(ClusterStatus status) {
    return new Heartbeat.Totals(
        status.missingBlockCopies(),
        status.missingGroupCopies(),
        status.unavailableShards().size(),
        (int) status.nodes().stream().filter(node -> !node.alive() && !node.drained()).count(),
        status.nodes().stream().mapToLong(ClusterStatus.Node::lag).max().orElse(0));
  }

  /// Says whether the command took effect. If not, the next round decides again.
  private boolean commit(Command command) {
    try {
      manifest.submit(command, host.scheduler().after(Timing.BRIEF_TIMEOUT));
      return true;
    } catch (Refusal refusal) {
      LOG.debug("Not committed: {}", refusal.detail());
      return false;
    }
  }
}
