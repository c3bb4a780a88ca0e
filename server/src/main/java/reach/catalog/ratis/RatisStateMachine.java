package reach.catalog.ratis;

import static reach.base.Checks.broken;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol;
import reach.catalog.CatalogProtocol.Entry;
import reach.catalog.CommitResult;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.StateMachine;
import reach.catalog.storage.Checkpoint;
import reach.cluster.Address;
import reach.runtime.Signal;

/// Applies committed entries to the [StateMachine] and the [NameLog], for one run of Ratis.
///
/// Checkpoints are written and fetched on other threads, so that applying never waits for a sync.
/// Ratis hears of one only when it is durable.
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);

  /// A voter that has just started replays this many entries in about a fifth of a second.
  private static final int SHORT_REPLAY = 1_000;

  /// A large state is saved less often, so that each entry costs at most this much writing.
  private static final int SAVED_BYTES_PER_ENTRY = 1_000;

  private final StateMachine machine;
  private final VoterDisk disk;
  private final Supplier<CompletableFuture<Optional<Checkpoint>>> fetch;
  private final Consumer<Throwable> onFailure;

  /// Updated before the machine is. So a thread that reads the machine and then this finds every
  /// entry that it saw, and a reply's commit mark covers the reply.
  private volatile Lineage lineage = Lineage.START;

  private volatile long names;
  private final Signal namesAdded = new Signal();
  private long bytesSincePurge;
  private long indexAtPurge;
  private long stateBytes;
  private long indexAtCapture;

  /// The newest checkpoint that Ratis knows of, and the newest that is durable.
  private volatile LogPosition announced = LogPosition.NONE;

  private LogPosition durable = LogPosition.NONE;
  private @Nullable Checkpoint fetched;

  /// The voters at an entry; none stands for the founders.
  record Configured(LogPosition at, List<Address> voters) {}

  private List<Address> voters = List.of();

  /// Ratis also tells of a leader's newest configuration, which need not be committed. So one
  /// counts only if its entry is the next to be applied.
  private Configured told = new Configured(LogPosition.NONE, List.of());

  /// @param fetch durably copies a checkpoint and its names from the leader
  RatisStateMachine(
      StateMachine machine,
      VoterDisk disk,
      Supplier<CompletableFuture<Optional<Checkpoint>>> fetch,
      Consumer<Throwable> onFailure) {
    this.machine = machine;
    this.disk = disk;
    this.fetch = fetch;
    this.onFailure = onFailure;
  }

  synchronized void load(Checkpoint checkpoint) {
    lineage = checkpoint.lineage();
    machine.restore(checkpoint.state());
    names = checkpoint.names();
    voters = checkpoint.voters();
    announced = checkpoint.position();
    durable = announced;
    indexAtCapture = announced.index();
    indexAtPurge = indexAtCapture;
    bytesSincePurge = 0;
    stateBytes = checkpoint.state().length;
    setLastAppliedTermIndex(termIndex(announced));
  }

  Lineage lineage() {
    return lineage;
  }

  /// How many entries of the name log are applied. A copy in progress may have stored more.
  long names() {
    return names;
  }

  /// Completes when the next entry of the name log is applied.
  CompletableFuture<Void> nextNames() {
    return namesAdded.next();
  }

  LogPosition applied() {
    TermIndex applied = getLastAppliedTermIndex();
    return new LogPosition(applied.getTerm(), applied.getIndex());
  }

  /// Says so once for each so many entries or bytes. Entries count from the log's first, so that
  /// restarts cannot put a purge off.
  synchronized boolean takePurgeTurn(long entries, long bytes) {
    long index = applied().index();
    boolean due = index / entries > indexAtPurge / entries || bytesSincePurge >= bytes;
    if (due) {
      indexAtPurge = index;
      bytesSincePurge = 0;
    }
    return due;
  }

  /// Whether a checkpoint would be cheap beside the replay that it spares the next start.
  synchronized boolean replayIsLong() {
    return applied().index() - indexAtCapture
        >= Math.max(SHORT_REPLAY, stateBytes / SAVED_BYTES_PER_ENTRY);
  }

  /// Writes a checkpoint. Ratis purges its log when it next calls [#takeSnapshot].
  void writeCheckpoint() throws IOException {
    Checkpoint checkpoint = capture().get();
    disk.save(checkpoint);
    synchronized (this) {
      durable = durable.max(checkpoint.position());
      stateBytes = checkpoint.state().length;
    }
  }

  private synchronized Supplier<Checkpoint> capture() {
    var through = new Lineage(lineage.ends(), applied());
    long nameEntries = names;
    List<Address> configured = voters;
    Supplier<byte[]> state = machine.capture();
    indexAtCapture = through.head().index();
    return () -> new Checkpoint(through, nameEntries, state.get(), configured);
  }

  /// Tells Ratis of the newest durable checkpoint at once, and returns the index that it covers.
  synchronized long announceCheckpoint() {
    announced = announced.max(durable);
    return announced.index();
  }

  /// Returns the checkpoint before the newest, so that a voter a little behind still finds the log.
  @Override
  public synchronized long takeSnapshot() {
    long purgeThrough = fetched == null ? announced.index() : LogPosition.NONE.index();
    announced = announced.max(durable);
    return purgeThrough;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    LogPosition position = announced;
    return position.equals(LogPosition.NONE)
        ? null
        : new FileListSnapshotInfo(List.of(), termIndex(position));
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    lineage = lineage.extendedTo(new LogPosition(logged.getTerm(), logged.getIndex()));
    try {
      Entry entry = decode(logged);
      machine.enter(lineage.head().era());
      byte[] result = apply(entry);
      bytesSincePurge += entry.payload().length;
      updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
      return CompletableFuture.completedFuture(
          Message.valueOf(UnsafeByteOperations.unsafeWrap(result)));
    } catch (RuntimeException e) {
      // Thrown, not returned: Ratis would skip a failed future and apply the next entry.
      onFailure.accept(e);
      throw e;
    }
  }

  /// The voters at the last entry that is applied, or that a fetched checkpoint covers.
  synchronized Configured configured() {
    return fetched == null
        ? new Configured(applied(), voters)
        : new Configured(fetched.position(), fetched.voters());
  }

  @Override
  public synchronized void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    told = new Configured(new LogPosition(term, index), RaftPeers.addresses(configuration));
  }

  @Override
  public synchronized void notifyTermIndexUpdated(long term, long index) {
    if (told.at().equals(new LogPosition(term, index))) {
      voters = told.voters();
    }
    lineage = lineage.extendedTo(new LogPosition(term, index));
    super.notifyTermIndexUpdated(term, index);
  }

  /// Ratis calls this before it counts entries as synced. It never syncs the name of a new segment.
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      disk.log().syncNames();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    onFailure.accept(cause);
  }

  @Override
  public CompletableFuture<@Nullable TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstInLeadersLog) {
    return fetch.get().thenApply(copy -> copy.map(this::stage).orElse(null));
  }

  /// Ratis calls this just before it drops its log for the fetched checkpoint.
  @Override
  public synchronized void pause() {
    if (fetched != null) {
      announced = fetched.position();
    }
  }

  @Override
  public synchronized void reinitialize() {
    if (fetched != null) {
      load(fetched);
      fetched = null;
    }
  }

  /// Ratis asks only to check that it may call [#reinitialize].
  @Override
  public synchronized LifeCycle.State getLifeCycleState() {
    return fetched == null ? LifeCycle.State.RUNNING : LifeCycle.State.PAUSED;
  }

  private synchronized TermIndex stage(Checkpoint checkpoint) {
    fetched = checkpoint;
    return termIndex(checkpoint.position());
  }

  static List<byte[]> commandsOf(LogEntryProto logged) {
    Entry entry = decode(logged);
    return switch (entry.kind()) {
      case UNCHECKED_COMMAND -> List.of(entry.payload());
      case COMMANDS, UNCHECKED_COMMANDS -> CatalogProtocol.decodeList(entry.payload());
      case NAME_COUNT, NAMES -> List.of();
    };
  }

  private static Entry decode(LogEntryProto logged) {
    try {
      return Entry.decode(logged.getStateMachineLogEntry().getLogData().toByteArray());
    } catch (Refusal unreadable) {
      throw broken(
          "this build cannot read entry %d of the catalog's log; run the newest build: %s"
              .formatted(logged.getIndex(), unreadable.detail()));
    }
  }

  /// Applies commands that change nothing, unless the state is older than the entry at `index`.
  synchronized Optional<CommitResult> read(List<byte[]> reads, long index) {
    return applied().index() < index ? Optional.empty() : Optional.of(applyAll(reads));
  }

  private CommitResult applyAll(List<byte[]> commands) {
    return new CommitResult(commands.stream().map(this::applyCommand).toList(), names);
  }

  /// Any failure here but the disk's would happen again at each replay, so it stops the node.
  private byte[] applyCommand(byte[] command) {
    try {
      return machine.apply(command);
    } catch (RuntimeException failure) {
      LOG.error("a committed command failed", failure);
      throw broken("a committed command failed: " + failure);
    }
  }

  private byte[] apply(Entry entry) {
    return switch (entry.kind()) {
      case UNCHECKED_COMMAND -> applyCommand(entry.payload());
      case COMMANDS, UNCHECKED_COMMANDS ->
          applyAll(CatalogProtocol.decodeList(entry.payload())).toBytes();
      case NAME_COUNT -> CatalogProtocol.encodeNumber(names);
      case NAMES -> {
        Uncheck.run(() -> disk.names().put(names, entry.payload()));
        long length = names + 1;
        names = length;
        namesAdded.fire();
        yield CatalogProtocol.encodeNumber(length);
      }
    };
  }

  private static TermIndex termIndex(LogPosition position) {
    return TermIndex.valueOf(position.term(), position.index());
  }
}
