package reach.shard;

import static reach.base.Checks.invariant;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Role;
import reach.log.LogReader;
import reach.manifest.Layout;
import reach.runtime.LongPoll;
import reach.runtime.Loop;
import reach.runtime.Retry;
import reach.runtime.Scheduler;
import reach.runtime.Signal;
import reach.runtime.Timing;
import reach.store.Store;

/// One open store, following the log until it is retired.
///
/// It always has a long poll open at the log, and applies what that brings at once. The busier it
/// is, the more snapshots each poll brings.
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration FLUSH_AFTER = Duration.ofSeconds(5);

  /// From a reply to the next poll, for each replica on a node. That holds the node to 1,000 polls
  /// a second, and lets the others take their replies in time to share the next.
  private static final Duration SPACING_PER_REPLICA = Duration.ofMillis(1);

  /// A replica that has not caught up with the log for this long refuses rather than waits.
  private static final Duration FAR_BEHIND = Duration.ofSeconds(2);

  private static final Duration MERGE_RETRY = Duration.ofSeconds(3);

  /// Between looks for a merge that only time makes due.
  static final Duration MERGE_CHECK_PERIOD = Duration.ofSeconds(1);

  /// The store had no merge to do after so many flushes and merges. Every group's flush wakes the
  /// node's merging, which need not ask this store again each time.
  private record Settled(long writes, Deadline until) {}

  private final ShardContext node;
  private final Scheduler scheduler;
  private final int group;
  private final String shards;
  private final GuardedStore store;
  private final MinimumRetention retention;
  private final ScrubSchedule scrubs;
  private final Loop follower;
  private final Loop flusher;
  private final Signal advanced = new Signal();
  private final AtomicLong writes = new AtomicLong();
  private volatile Settled settled;
  private volatile boolean mayDiffer;
  private volatile boolean awaitsComparison;
  private volatile boolean givingWay;
  private volatile long applied;
  private volatile long flushed;
  private volatile long floor;
  private volatile long diskBytes;
  private volatile Deadline caughtUpUntil;
  private volatile Deadline nextMerge;
  private volatile Deadline nextFlush;
  private Deadline nextPoll;

  private Replica(ShardContext node, int group, Store opened, boolean awaitsComparison) {
    this.awaitsComparison = awaitsComparison;
    this.node = node;
    this.group = group;
    scheduler = node.host().scheduler();
    shards = node.manifest().layout().sets().describe(group);
    store = new GuardedStore(opened, shards);
    retention = new MinimumRetention(scheduler.clock()::nanos);
    scrubs = new ScrubSchedule(scheduler, store, node.diskHealth());
    mayDiffer = awaitsComparison || opened.hasDays();
    applied = opened.applied();
    flushed = opened.flushed();
    diskBytes = opened.diskBytes();
    follower = new Loop(scheduler, "follow-" + group);
    flusher = new Loop(scheduler, "flush-" + group);
    caughtUpUntil = scheduler.after(Duration.ZERO);
    nextMerge = caughtUpUntil;
    nextPoll = caughtUpUntil;
    settled = new Settled(0, nextMerge);
    nextFlush = scheduler.after(FLUSH_AFTER);
  }

  static Replica start(ShardContext node, int group, Store opened, boolean awaitsComparison) {
    var replica = new Replica(node, group, opened, awaitsComparison);
    replica.store.onRetired(replica.follower::stop);
    replica.store.onRetired(replica.flusher::stop);
    replica.store.onRetired(replica.advanced::fire);
    opened.onFlushWanted(replica.flusher::wake);
    replica.follower.start(replica::follow);
    replica.flusher.start(replica::flush);
    return replica;
  }

  GuardedStore store() {
    return store;
  }

  /// Its store, once that has a snapshot.
  GuardedStore at(long snapshot, Deadline deadline) {
    scheduler.get(whenApplied(snapshot, deadline), deadline, "snapshot " + snapshot);
    return store;
  }

  /// Whether it or another copy was opened with days.
  boolean mayDiffer() {
    return mayDiffer;
  }

  /// Whether it may have been harmed by 0.7.0, and must not answer until it [agrees][CopyChecker]
  /// with the other copies.
  boolean awaitsComparison() {
    return awaitsComparison;
  }

  void noteAgreement() {
    awaitsComparison = false;
  }

  /// Whether it has lost a comparison, and is only still open to find the segments that differ.
  void setGivingWay(boolean lost) {
    givingWay = lost;
  }

  boolean mayAnswer() {
    return !awaitsComparison && !givingWay;
  }

  void noteDaysElsewhere() {
    mayDiffer = true;
  }

  ScrubSchedule scrubs() {
    return scrubs;
  }

  ShardReport.Claim claim() {
    return new ShardReport.Claim(group, store.applied(), flushed, scrubs.isVerified(), diskBytes);
  }

  /// Completes when it next applies a snapshot, or is retired.
  CompletableFuture<?> nextChange() {
    return advanced.next();
  }

  /// Completes once the snapshot can be read, or refuses if this replica is retired or far behind.
  /// Its callbacks must not block.
  CompletableFuture<Void> whenApplied(long snapshot, Deadline deadline) {
    var ready = new CompletableFuture<Void>();
    completeOnceApplied(ready, snapshot, deadline);
    return ready;
  }

  private void completeOnceApplied(
      CompletableFuture<Void> ready, long snapshot, Deadline deadline) {
    var next = advanced.next();
    if (applied >= snapshot) {
      ready.complete(null);
      return;
    }
    node.manifest().newest().raise(snapshot);
    if (store.isRetired() || caughtUpUntil.passed() || deadline.passed()) {
      ready.completeExceptionally(lacking(snapshot));
      return;
    }
    var due = next.copy();
    var timer = scheduler.schedule(deadline.atMost(POLL).remaining(), () -> due.complete(null));
    var _ =
        due.thenRun(
            () -> {
              timer.cancel();
              completeOnceApplied(ready, snapshot, deadline);
            });
  }

  void requireApplied(long snapshot) {
    if (applied < snapshot) {
      throw lacking(snapshot);
    }
  }

  private Refusal lacking(long snapshot) {
    return new Refusal(
        Reason.UNAVAILABLE,
        "the replica of %s on %s has snapshot %d, not yet %d"
            .formatted(shards, node.host().name(), applied, snapshot));
  }

  private Duration follow() throws IOException {
    if (node.manifest().layout().sets().isRetired(group)) {
      return POLL;
    }
    long target = node.manifest().newest().get();
    if (applied < node.manifest().progress().truncated() && applied < askFloor()) {
      store.markUnusable(
          "it has snapshot %d, and the log begins after %d".formatted(applied, floor));
      return POLL;
    }
    if (node.outOfHeap().getAsBoolean()) {
      return POLL;
    }
    if (store.use(Store::congested)) {
      flusher.wake();
      return Retry.SOON;
    }
    if (applied >= target) {
      caughtUpUntil = scheduler.after(LongPoll.HOLD.plus(FAR_BEHIND));
    }
    LogReader.Stretch next = node.log().read(group, applied, nextPoll);
    nextPoll = scheduler.after(spacing());
    if (!next.slices().isEmpty()) {
      store.run(open -> apply(open, next));
    }
    if (applied >= target) {
      caughtUpUntil = scheduler.after(FAR_BEHIND);
    }
    return Duration.ZERO;
  }

  /// Finds where the log begins for this group.
  long askFloor() {
    floor = node.manifest().floor(group, scheduler.after(Timing.BRIEF_TIMEOUT));
    return floor;
  }

  private Duration spacing() {
    Layout layout = node.manifest().layout();
    long replicas = (long) layout.copies(Role.SHARD) * layout.view().placements().size();
    return SPACING_PER_REPLICA
        .multipliedBy(replicas)
        .dividedBy(Math.max(1, layout.ring(Role.SHARD).size()));
  }

  private void apply(Store open, LogReader.Stretch next) {
    if (flushed >= applied) {
      nextFlush = scheduler.after(FLUSH_AFTER);
    }
    try {
      node.lanes()
          .apply(() -> open.apply(next.first().snapshot(), next.first().era(), next.slices()));
      invariant(open.applied() == next.last(), "a replica has skipped or repeated a snapshot");
    } finally {
      applied = open.applied();
      advanced.fire();
    }
    if (open.wantsFlush()) {
      flusher.wake();
    }
  }

  private Duration flush() throws IOException {
    // Parts of a huge snapshot want a flush before it counts as applied.
    boolean wanted = store.use(Store::wantsFlush);
    if (flushed >= applied && !wanted) {
      nextFlush = scheduler.after(FLUSH_AFTER);
    } else if (wanted || nextFlush.passed()) {
      node.diskHealth().watch(() -> store.run(Store::flush));
      long durable = store.use(Store::flushed);
      // The log is truncated on the strength of this figure.
      invariant(durable >= flushed, "a replica has lost snapshots that it had flushed");
      invariant(durable <= store.use(Store::applied), "a replica has flushed more than it holds");
      flushed = durable;
      nextFlush = scheduler.after(FLUSH_AFTER);
      diskBytes = store.use(Store::diskBytes);
      writes.incrementAndGet();
      node.compactionDue().run();
    }
    return nextFlush.remaining();
  }

  /// Does one merge if one is due, and says whether it did. One that fails is put off, so that the
  /// node's other groups get their turns.
  boolean compact() {
    long writesBefore = writes.get();
    Settled last = settled;
    if (!nextMerge.passed() || (last.writes == writesBefore && !last.until.passed())) {
      return false;
    }
    try {
      long horizon = retention.limit(node.manifest().progress().horizon(), applied);
      // A replica that is away must later hold all that this one holds meanwhile.
      long everywhere = Math.max(floor, node.manifest().progress().keptAfter());
      store.run(open -> open.forgetOnlyThrough(everywhere));
      boolean merged = store.use(open -> open.compact(horizon));
      diskBytes = store.use(Store::diskBytes);
      if (merged) {
        writes.incrementAndGet();
      } else {
        settled = new Settled(writesBefore, scheduler.after(MERGE_CHECK_PERIOD));
      }
      return merged;
    } catch (IOException | RuntimeException failure) {
      nextMerge = scheduler.after(MERGE_RETRY);
      LOG.warn("a merge of {} failed and will be tried again: {}", shards, failure.toString());
      return false;
    }
  }
}
