package reach.solver;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Ledger;
import reach.names.Names;
import reach.plan.SizeTable;
import reach.question.Question;
import reach.question.Segments;
import reach.question.Tally;

/// Every segment's exact size at a recent snapshot, identical to a fresh count.
///
/// One thread advances it by the groups' growth, so a single round serves all waiting queries. It
/// moves to a snapshot only once every group has reported through it, and once the dictionary has
/// every segment in it.
final class StandingSizes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandingSizes.class);

  /// Without queries it rests this long, or longer if following is costly, as in a bulk load.
  private static final Duration IDLE = Duration.ofMillis(500);

  private static final Duration MAX_IDLE = Duration.ofSeconds(10);
  private static final int IDLE_PER_BUSY = 8;
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(20);

  /// Giving up loses all the counting so far, which for trillions of pairs takes a quarter of an
  /// hour.
  private static final Duration LEAP_TIMEOUT = Duration.ofHours(6);

  /// The growth over more snapshots than this may be too large to hold from all groups at once.
  private static final int MAX_STEP = 200;

  private final Ledger ledger;
  private final SizeLoans loans;
  private final BiFunction<Long, Deadline, Gather> gatherAt;
  private final Names names;
  private final Consumer<Deadline> syncNames;
  private final Thread follower;

  private final ReadWriteLock tableLock = new ReentrantReadWriteLock();
  private SizeTable table = new SizeTable();
  private volatile Ledger.@Nullable Head reached;

  private final ReentrantLock waiting = new ReentrantLock();
  private final Condition wantedChanged = waiting.newCondition();
  private final Condition advanced = waiting.newCondition();
  private Ledger.@Nullable Head wanted;
  private volatile @Nullable Gather underWay;
  private volatile @Nullable Refusal lastRefusal;
  private volatile boolean closed;

  StandingSizes(
      Ledger ledger,
      SizeLoans loans,
      BiFunction<Long, Deadline, Gather> gatherAt,
      Names names,
      Consumer<Deadline> syncNames) {
    this.ledger = ledger;
    this.loans = loans;
    this.gatherAt = gatherAt;
    this.names = names;
    this.syncNames = syncNames;
    follower = Thread.ofPlatform().name("standing-sizes").daemon().unstarted(this::follow);
    follower.start();
    loans.lend(this::copy);
  }

  /// Asks for the sizes to reach a snapshot, without waiting.
  void want(Ledger.Head head) {
    waiting.lock();
    try {
      if (wanted == null || wanted.snapshot() < head.snapshot()) {
        wanted = head;
        wantedChanged.signal();
      }
    } finally {
      waiting.unlock();
    }
  }

  /// Waits until the sizes have reached a snapshot that was wanted.
  void await(long snapshot, Deadline deadline) throws InterruptedException {
    waiting.lock();
    try {
      while (reachedSnapshot() < snapshot) {
        if (!advanced.await(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS)) {
          throw whyBehind();
        }
      }
    } finally {
      waiting.unlock();
    }
  }

  private Refusal whyBehind() {
    Refusal last = lastRefusal;
    if (last != null) {
      return new Refusal(last.reason().passedOn(), last.detail());
    }
    Gather gather = underWay;
    return new Refusal(
        Reason.UNAVAILABLE,
        "timed out waiting for " + (gather == null ? "segment names and sizes" : gather.awaited()));
  }

  /// Reads the sizes, which stand still meanwhile, with the state of the log that they are of. Call
  /// [#await] first.
  <T> T read(BiFunction<SizeTable, Ledger.Head, T> reader) {
    tableLock.readLock().lock();
    try {
      return reader.apply(table, Objects.requireNonNull(reached));
    } finally {
      tableLock.readLock().unlock();
    }
  }

  boolean standing() {
    return reached != null;
  }

  private SizeLoans.Sizes copy() {
    if (!standing()) {
      throw new Refusal(Reason.UNAVAILABLE, "the segment sizes are not counted yet");
    }
    return read((sizes, at) -> new SizeLoans.Sizes(at.snapshot(), sizes.copy()));
  }

  private long reachedSnapshot() {
    Ledger.Head head = reached;
    return head == null ? -1 : head.snapshot();
  }

  private void follow() {
    try {
      long restNanos = 0;
      while (!closed) {
        try {
          Ledger.Head head = nextHead(restNanos);
          long start = System.nanoTime();
          advanceTo(head);
          restNanos =
              Math.clamp(
                  IDLE_PER_BUSY * (System.nanoTime() - start), IDLE.toNanos(), MAX_IDLE.toNanos());
          lastRefusal = null;
        } catch (Refusal refusal) {
          lastRefusal = refusal;
          Thread.sleep(100);
        }
      }
    } catch (InterruptedException _) {
      LOG.debug("stopped following segment sizes");
    }
  }

  private Ledger.Head nextHead(long restNanos) throws InterruptedException {
    for (long rest = restNanos; ; rest = IDLE.toNanos()) {
      if (closed) {
        throw new InterruptedException();
      }
      waiting.lock();
      try {
        long left = rest;
        while (left > 0 && (wanted == null || wanted.snapshot() <= reachedSnapshot())) {
          left = wantedChanged.awaitNanos(left);
        }
        if (wanted != null && wanted.snapshot() > reachedSnapshot()) {
          return wanted;
        }
      } finally {
        waiting.unlock();
      }
      try {
        want(ledger.head(Deadline.after(IDLE)));
      } catch (Refusal refusal) {
        LOG.debug("no newer snapshot is known: {}", refusal.detail());
      }
    }
  }

  private void advanceTo(Ledger.Head head) {
    long since = reachedSnapshot();
    if (since >= head.horizon() && head.snapshot() - since <= MAX_STEP) {
      step(since, head);
    } else if (since >= head.horizon()) {
      leap(copy(), head);
    } else {
      // It has no sizes yet, or the shards no longer know what was new since then.
      Optional<SizeLoans.Sizes> loan = head.snapshot() == 0 ? Optional.empty() : loans.borrow();
      Ledger.Head now = loan.isPresent() ? ledger.head(Deadline.after(STEP_TIMEOUT)) : head;
      leap(
          loan.filter(sizes -> sizes.snapshot() >= now.horizon())
              .orElseGet(() -> new SizeLoans.Sizes(0, new SizeTable())),
          now);
    }
  }

  /// Gathers all the growth, and then adds it to the table in place.
  private void step(long since, Ledger.Head head) {
    Deadline deadline = Deadline.after(STEP_TIMEOUT);
    List<Tally> growth =
        startGathering(head, deadline)
            .ask(List.of(new Question.Growth(since, new Segments.All())))
            .stream()
            .map(reply -> reply.tallies().getFirst())
            .toList();
    publish(table, growth, head, deadline);
  }

  /// Adds the growth as it comes to a table of its own, which then replaces the standing one.
  private void leap(SizeLoans.Sizes from, Ledger.Head head) {
    Deadline deadline = Deadline.after(LEAP_TIMEOUT);
    startGathering(head, deadline)
        .addGrowth(from.snapshot(), new Segments.All(), from.table()::add);
    publish(from.table(), List.of(), head, deadline);
  }

  private Gather startGathering(Ledger.Head head, Deadline deadline) {
    Gather gather = gatherAt.apply(head.snapshot(), deadline);
    underWay = gather;
    return gather;
  }

  private void publish(SizeTable next, List<Tally> growth, Ledger.Head head, Deadline deadline) {
    underWay = null;
    if (growth.stream().mapToInt(Tally::limit).reduce(next.limit(), Math::max) > names.size()) {
      syncNames.accept(deadline);
    }
    tableLock.writeLock().lock();
    try {
      growth.forEach(next::add);
      table = next;
      reached = head;
    } finally {
      tableLock.writeLock().unlock();
    }
    waiting.lock();
    try {
      advanced.signalAll();
    } finally {
      waiting.unlock();
    }
  }

  @Override
  public void close() {
    closed = true;
    follower.interrupt();
  }
}
