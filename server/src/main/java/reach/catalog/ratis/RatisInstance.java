package reach.catalog.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol.CommitReply;
import reach.catalog.CommitResult;
import reach.catalog.Era;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.StateMachine;
import reach.catalog.recovery.RecoveryBounds;
import reach.catalog.recovery.VoterReport;
import reach.catalog.recovery.Witness;
import reach.catalog.storage.Checkpoint;
import reach.catalog.storage.NameLog;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.rpc.Refusals;
import reach.runtime.Timing;

/// One run of a Ratis server on a checked disk. After any failure it is closed, never reused.
public final class RatisInstance implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisInstance.class);
  private static final long ADMIN_TIMEOUT_MILLIS = Timing.LONG_TIMEOUT.toMillis();
  private static final long NO_COPY = -1;

  private final CheckpointSource source;
  private final VoterDisk disk;
  private final RaftGroupId group;
  private final RaftMessageFilter filter;
  private final RatisStateMachine state;
  private final ConfigurationGuard configuration;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callIds = new AtomicLong();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicReference<@Nullable String> logDamage = new AtomicReference<>();
  private volatile boolean caughtUp;
  private volatile boolean reconfiguring;

  /// The era in which an unfinished copy of another voter's names began.
  private final AtomicLong copyEra = new AtomicLong(NO_COPY);

  /// Where a voter that is behind the leader's purged log gets what it lacks.
  @FunctionalInterface
  public interface CheckpointSource {
    /// Returns that voter's checkpoint, after adding to `names` all that it counts.
    Optional<Checkpoint> fetch(String voter, NameLog names) throws IOException;
  }

  /// @param initial the machine's state before any command
  public RatisInstance(
      NodeConfig config,
      VoterDisk disk,
      StateMachine machine,
      byte[] initial,
      CheckpointSource source)
      throws IOException {

    this.source = source;
    this.disk = disk;
    group = RatisSettings.groupId(config.clusterId());
    filter = new RaftMessageFilter(group);
    state = new RatisStateMachine(machine, disk, this::fetchFromLeader, this::fail);
    state.load(disk.checkpoint().orElse(new Checkpoint(Lineage.START, 0, initial)));
    configuration = new ConfigurationGuard(config, disk.log(), state);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.self().name()))
            .setGroup(RaftGroup.valueOf(group, configuration.initial()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.properties(config, disk.raftDir()))
            .setParameters(
                RatisSettings.parameters(config, new FilteredRpc.Hooks(filter, logDamage::set)))
            .setStateMachine(state)
            .build();
    try {
      server.start();
      division = server.getDivision(group);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    filter.standOnlyIf(() -> !reconfiguring && configuration.mayStand(division));
    filter.onInstalled(notice -> configuration.followCheckpoint(server, notice));
  }

  public VoterDisk disk() {
    return disk;
  }

  RaftServer.Division division() {
    return division;
  }

  public boolean isCaughtUp() {
    return caughtUp;
  }

  public boolean hasBounds() {
    return filter.bounds() != null;
  }

  public boolean isLeader() {
    return hasBounds() && info().isLeaderReady();
  }

  /// A majority of other voters than its log names would prove nothing.
  private boolean leadsItsOwnVoters() {
    return isLeader() && !configuration.needsNewStart(division);
  }

  /// Whether it has caught up, and has applied an entry of the present leader.
  public boolean ready() {
    return caughtUp && !leader().isEmpty() && state.applied().term() == info().getCurrentTerm();
  }

  /// The leader's name, or empty.
  public String leader() {
    RaftPeerId id = info().getLeaderId();
    return id == null ? "" : id.toString();
  }

  /// Moves to `minimumTerm` if it is later, and then describes this voter.
  public VoterReport report(long minimumTerm, Witness witness) throws IOException {
    raiseTerm(minimumTerm);
    VoterReport.DiskState diskState = caughtUp ? VoterReport.DiskState.CURRENT : disk.diskState();
    LogPosition checkpoint = disk.checkpointed();
    return new VoterReport(diskState, term(), logged(), checkpoint, witness);
  }

  public long term() {
    return info().getCurrentTerm();
  }

  /// Durably moves to `term`, if it is later.
  public void raiseTerm(long term) throws IOException {
    filter.raiseTerm(server, term);
  }

  /// The applied entries, and the rest of the log.
  private Lineage logged() {
    Lineage lineage = state.lineage();
    LogPosition last = RaftMessageFilter.lastEntry(division).max(lineage.head());
    while (lineage.head().era() < last.era()) {
      // Finds where the head's era ends, by halving.
      LogPosition within = lineage.head();
      LogPosition beyond = last;
      while (beyond.index() - within.index() > 1) {
        LogPosition middle = entryAt((within.index() + beyond.index()) / 2);
        if (middle.era() == within.era()) {
          within = middle;
        } else {
          beyond = middle;
        }
      }
      lineage = lineage.extendedTo(within).extendedTo(beyond);
    }
    return lineage.extendedTo(last);
  }

  private LogPosition entryAt(long index) {
    TermIndex entry = division.getRaftLog().getTermIndex(index);
    if (entry == null) {
      throw new Refusal(Reason.UNAVAILABLE, "the voter's log changed while it was being read");
    }
    return new LogPosition(entry.getTerm(), index);
  }

  public long appliedNames() {
    return state.names();
  }

  /// Completes when the next entry of the name log is applied.
  public CompletableFuture<Void> nextNames() {
    return state.nextNames();
  }

  public Lineage lineage() {
    return state.lineage();
  }

  /// Lets Raft messages pass from now on, within these bounds.
  public void join(RecoveryBounds bounds) throws IOException {
    if (bounds.last().equals(LogPosition.NONE)) {
      // In a new cluster a voter marks its disk before it first votes. Otherwise a crash could
      // leave one log beside a majority of blank disks, which looks like a loss.
      disk.markCaughtUp();
    }
    filter.join(server, bounds);
  }

  /// Has Raft go by this set, if this voter could lead but its log names other voters, which may be
  /// gone. Call it only once every voter of the set has shown its log, and all else is given up.
  public void impose(VoterSet set, RecoveryBounds bounds) throws IOException {
    List<RaftPeer> seated = RaftPeers.of(set.seated());
    boolean fits =
        configuration.mayStand(division)
            && Stream.of(seated, RaftPeers.of(set.target()))
                .map(RaftPeers::names)
                .anyMatch(voters()::equals);
    if (fits || !RaftMessageFilter.lastEntry(division).atLeast(bounds.last())) {
      return;
    }
    if (hasBounds()) {
      throw new IOException("its log lacks a change of voters");
    }
    boolean isSeated = RaftPeers.names(seated).contains(server.getId().toString());
    configuration.impose(division, isSeated ? seated : RaftPeers.of(set.all()));
  }

  /// Counts the voter as caught up once everything that this voter may have acknowledged is applied
  /// here.
  public void noteIfCaughtUp() throws IOException {
    RecoveryBounds bounds = filter.bounds();
    if (bounds != null && state.applied().atLeast(bounds.last())) {
      disk.markCaughtUp();
      caughtUp = true;
    }
  }

  /// Asks every other voter for a pre-vote and ignores the answers, so that the first election does
  /// not have to load classes and shake hands.
  public void warmUpElections() {
    LogPosition last = RaftMessageFilter.lastEntry(division);
    for (RaftPeer peer : division.getGroup().getPeers()) {
      if (!peer.getId().equals(server.getId())) {
        var request = filter.voteRequest(server, peer.getId(), 0, last).setPreVote(true).build();
        Thread.startVirtualThread(
            () -> {
              try {
                server.getServerRpc().requestVote(request);
              } catch (IOException | RuntimeException _) {
                // A real election dials again.
              }
            });
      }
    }
  }

  /// Commits an encoded [CatalogProtocol.Entry] if this voter leads, and otherwise names the
  /// leader.
  public CommitReply commit(byte[] entry, Deadline deadline) throws InterruptedException {
    if (!leadsItsOwnVoters()) {
      return CommitReply.redirect(leader());
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(group)
            .setCallId(callIds.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      RaftClientReply reply =
          server.submitClientRequestAsync(request).get(deadline.remaining().toNanos(), NANOSECONDS);
      return reply.isSuccess()
          ? new CommitReply(true, leader(), reply.getMessage().getContent().toByteArray())
          : CommitReply.redirect(leader());
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      throw new Refusal(Reason.UNAVAILABLE, "the catalog's leader could not commit: " + e);
    }
  }

  /// Answers reads without logging them, as in section 6.4 of the Raft thesis. The result is empty
  /// if this voter cannot prove that its state is current.
  ///
  /// Ratis's own read index does not serve: it asks the followers only once for each commit index,
  /// so a deposed leader would go on answering.
  ///
  /// @param majorityIsIn asks the other voters now whether enough of them are still in a term
  public Optional<CommitResult> read(
      List<byte[]> reads, BiPredicate<Set<String>, Long> majorityIsIn) {
    long term = info().getCurrentTerm();
    // A leader knows of every earlier commit only once it has applied an entry of its own.
    if (!leadsItsOwnVoters() || state.applied().term() != term) {
      return Optional.empty();
    }
    long committed = division.getRaftLog().getLastCommittedIndex();
    return majorityIsIn.test(voters(), term) && info().getCurrentTerm() == term
        ? state.read(reads, committed)
        : Optional.empty();
  }

  /// The voters that Ratis goes by. They change by one at a time, so a majority of them meets every
  /// majority of those before.
  private Set<String> voters() {
    return RaftPeers.names(division.getRaftConf().getCurrentPeers());
  }

  /// Whether this voter leads, and has committed just these as the voters.
  public boolean leadsExactly(List<Member> voters) {
    RaftConfiguration inForce = division.getRaftConf();
    return isLeader()
        && inForce.getPreviousPeers().isEmpty()
        && inForce.getLogEntryIndex() <= division.getRaftLog().getLastCommittedIndex()
        && RaftPeers.names(inForce.getCurrentPeers()).equals(RaftPeers.names(RaftPeers.of(voters)));
  }

  /// Has Ratis bring any new voter up to date and move to these, and returns when it has done so or
  /// given up. They must differ from the present ones by one voter: a new leader of Ratis ends a
  /// joint configuration without committing it, which is safe only then.
  ///
  /// The voter stands for no election meanwhile. So the request cannot take effect in a later term
  /// than the one in which it was `wanted`.
  public void reconfigure(List<Member> voters, BooleanSupplier wanted) {
    reconfiguring = true;
    try {
      if (isLeader() && wanted.getAsBoolean()) {
        var request =
            new SetConfigurationRequest(
                clientId,
                server.getId(),
                group,
                callIds.incrementAndGet(),
                SetConfigurationRequest.Arguments.newBuilder()
                    .setServersInNewConf(RaftPeers.of(voters))
                    .build());
        awaitWhileLeading(server.setConfigurationAsync(request), wanted);
      }
      reconfiguring = false;
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  /// Ratis gives up on a silent new voter only while it is idle. So a request that is no longer
  /// `wanted` is ended by an election.
  private void awaitWhileLeading(CompletableFuture<?> request, BooleanSupplier wanted)
      throws IOException {
    while (!Refusals.endsWithin(request, Timing.URGENT_PERIOD)) {
      if (isLeader() && !wanted.getAsBoolean()) {
        stepDown();
      }
      if (!isLeader() && !Refusals.endsWithin(request, Timing.BRIEF_TIMEOUT)) {
        throw new IOException("a change of voters has outlasted its leader");
      }
    }
  }

  /// Writes a checkpoint and has Ratis purge its log, if this much has been applied since the last.
  public void checkpointIfDue(long entries, long bytes) throws IOException {
    boolean purges = state.takePurgeTurn(entries, bytes);
    if (purges || state.replayIsLong()) {
      state.writeCheckpoint();
    }
    if (!purges) {
      return;
    }
    var _ =
        server.snapshotManagementAsync(
            SnapshotManagementRequest.newCreate(
                clientId,
                server.getId(),
                group,
                callIds.incrementAndGet(),
                ADMIN_TIMEOUT_MILLIS,
                1));
  }

  /// Reads back a little of the disk. Damage to the names or the checkpoint throws.
  public void scrub() throws IOException {
    disk.scrub();
    disk.scrubLog(state.applied().index()).ifPresent(logDamage::set);
  }

  /// Replaces a Raft log that cannot be read with a checkpoint, and gives up the lead.
  ///
  /// The applied state is whole in memory, so nothing is lost. Starting over would instead cut the
  /// log at the damage, and with one other disk empty, three voters could then not recover.
  public void repairLogIfDamaged() throws IOException {
    String cause = logDamage.getAndSet(null);
    if (cause == null) {
      return;
    }
    LOG.warn("the catalog's log is damaged, and is being replaced by a checkpoint: {}", cause);
    state.writeCheckpoint();
    var _ = division.getRaftLog().purge(state.announceCheckpoint());
    if (isLeader() && voters().size() > 1) {
      stepDown();
    }
  }

  /// Steps down if it leads but hears from no majority within an election timeout. Ratis checks
  /// this only while idle, and a leader that can send but not receive keeps its followers from
  /// electing another.
  public void stepDownIfUnheard() throws IOException {
    if (!info().isLeaderReady()) {
      return;
    }
    Set<String> voters = voters();
    long heard =
        info().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
            .filter(follower -> voters.contains(follower.getId().getId().toStringUtf8()))
            .filter(
                follower -> follower.getLastRpcElapsedTimeMs() <= RatisSettings.ELECTION_MAX_MILLIS)
            .count();
    if (heard < voters.size() / 2) {
      stepDown();
    }
  }

  /// Keeps this voter from standing for election for a while. It still votes.
  public void abstainFor(Duration duration) {
    filter.abstainFor(duration);
  }

  public void stepDown() throws IOException {
    var _ =
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                clientId,
                server.getId(),
                group,
                callIds.incrementAndGet(),
                null,
                ADMIN_TIMEOUT_MILLIS));
  }

  /// Asks the supervisor to close this run, check the disk and start another.
  public void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /// Throws if this run cannot go on.
  public void checkHealth() throws IOException {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException(cause.toString(), cause);
    }
    if ((leader().isEmpty() || isLeader()) && configuration.needsNewStart(division)) {
      throw new IOException("Ratis goes by other voters than its log names");
    }
    if (!info().isAlive() || server.getLifeCycleState().isClosingOrClosed()) {
      throw new IOException("Ratis closed itself");
    }
  }

  @Override
  public void close() throws IOException {
    caughtUp = false;
    server.close();
    // If Ratis began to close itself, that call returned at once, and it may still be writing.
    Deadline deadline = Deadline.after(Timing.LONG_TIMEOUT);
    while (info().getLifeCycleState() != LifeCycle.State.CLOSED && !deadline.passed()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
    // A log writer that closes its own server waits for itself, and never releases the lock.
    division.getRaftStorage().close();
  }

  private DivisionInfo info() {
    return division.getInfo();
  }

  private CompletableFuture<Optional<Checkpoint>> fetchFromLeader() {
    String voter = leader();
    CompletableFuture<Optional<Checkpoint>> done = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            beginCopy();
            Optional<Checkpoint> fetched = source.fetch(voter, disk.names());
            if (fetched.isPresent()) {
              install(fetched.get());
            }
            done.complete(fetched);
          } catch (IOException e) {
            fail(e);
            done.completeExceptionally(e);
          } catch (RuntimeException e) {
            // The leader repeats its notice, and the names copied so far are kept. A failure would
            // end
            // the fetch inside Ratis, unseen by the AppendSerializer.
            done.complete(Optional.empty());
          }
        });
    return done;
  }

  /// A copy resumes where the last one stopped, unless the catalog may have lost those names since.
  private void beginCopy() throws IOException {
    long era = Era.of(info().getCurrentTerm());
    long begun = copyEra.getAndSet(era);
    if (begun != NO_COPY && begun != era) {
      throw new IOException("the catalog began a new era while its names were being copied");
    }
  }

  private void install(Checkpoint checkpoint) throws IOException {
    disk.save(checkpoint);
    copyEra.set(NO_COPY);
    if (RaftMessageFilter.lastEntry(division).index() >= checkpoint.position().index()) {
      // Ratis cannot install under a log that reaches this far. The disk check can.
      throw new IOException("the fetched checkpoint overlaps the log");
    }
  }
}
