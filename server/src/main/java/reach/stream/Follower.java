package reach.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ManifestReader;
import reach.manifest.ManifestReader.Head;
import reach.question.Step;
import reach.runtime.LongPoll;
import reach.runtime.Loop;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// A solver's end of the stream. One thread fetches every snapshot's step as soon as it exists,
/// whether or not a query waits.
///
/// A step is passed on only with the spec that governs it. A rollout makes a snapshot of its own,
/// in which no pair changes. So a step with a change has the spec of the one before, and is passed
/// on at once. An empty one waits for a read of the catalog: a query's, or else the follower's own.
/// A change of details is noticed in the same way.
public final class Follower implements AutoCloseable {
  /// Further behind than both of these, a leap is quicker than the steps. Many gateways make that
  /// many snapshots in a few seconds, which is less than a leap takes.
  public static final int MAX_LAG_SNAPSHOTS = 2_000;

  private static final Duration MAX_LAG = Duration.ofSeconds(30);

  private static final Duration MAX_WAIT = Duration.ofMillis(250);

  /// What the follower keeps current. Its one thread makes every call, and repeats one that is
  /// refused.
  public interface State {
    /// Takes the next snapshots' steps, in order, each merged over all groups.
    ///
    /// @param head a read of the catalog that has the specs of those snapshots
    void advance(List<Step> steps, Head head);

    /// Gets to a recent snapshot without steps, and returns it. It gives [Follower#want] a read of
    /// the catalog that covers that snapshot.
    long leap();
  }

  private final StreamRoutes routes;
  private final ManifestReader manifest;
  private final Scheduler scheduler;
  private final State state;
  private final Loop loop;
  private final AtomicReference<Head> head = new AtomicReference<>(new Head(-1, 0, List.of()));
  private final Deque<Step> waiting = new ArrayDeque<>();
  private final Lag lag;
  private volatile long reached = -1;
  private Deadline nextRead;

  /// A snapshot that was the newest known some time ago, and [#MAX_LAG] after that time.
  private record Mark(long snapshot, Deadline overdue) {}

  private Mark passed;
  private Mark ahead;
  private volatile boolean closed;
  private final AtomicBoolean leapWanted = new AtomicBoolean();

  /// Null until the first leap, and whenever another is needed.
  private @Nullable Merger merger;

  public Follower(StreamRoutes routes, ManifestReader manifest, State state) {
    this.routes = routes;
    this.manifest = manifest;
    this.state = state;
    scheduler = routes.scheduler();
    lag = new Lag(scheduler.clock());
    nextRead = scheduler.after(Duration.ZERO);
    passed = new Mark(-1, nextRead);
    ahead = passed;
    loop = new Loop(scheduler, "follow-stream");
  }

  public void start() {
    loop.start(this::follow);
  }

  /// Takes a read of the catalog, which makes its snapshot due. It does not wait.
  public void want(Head read) {
    Head before = head.getAndAccumulate(read, (a, b) -> b.snapshot() > a.snapshot() ? b : a);
    if (read.snapshot() > before.snapshot()) {
      loop.wake();
    }
  }

  /// Makes the state leap, however near it is. It does not wait.
  public void leapSoon() {
    leapWanted.set(true);
    loop.wake();
  }

  /// How long the state has been behind. Call it regularly, since it also notes the time.
  ///
  /// @param newest the newest snapshot that this node has heard of
  public Duration lag(long newest) {
    return lag.measure(reached, newest);
  }

  private Duration follow() {
    if (closed) {
      dropSteps();
      loop.stop();
      return Duration.ZERO;
    }
    if (leapWanted.getAndSet(false)) {
      dropSteps();
    }
    try {
      fetch();
    } catch (Refusal refusal) {
      // Steps that are gone, or that are wrong, are no reason to stay behind.
      dropSteps();
      if (refusal.reason() != Reason.SNAPSHOT_EXPIRED && !closed) {
        throw refusal;
      }
      return Duration.ZERO;
    }
    if (!waiting.isEmpty()
        && !hasSpec(waiting.getFirst(), newestRead())
        && (nextRead.passed() || isFull())) {
      want(manifest.head(scheduler.after(Timing.BRIEF_TIMEOUT)));
    }
    if (isTooFarBehind()) {
      dropSteps();
      return Duration.ZERO;
    }
    if (passOn()) {
      return Duration.ZERO;
    }
    return waiting.isEmpty() ? LongPoll.HOLD : nextRead.remaining();
  }

  private void fetch() {
    Merger current = merger;
    if (current == null) {
      reached = state.leap();
      passed = new Mark(reached, scheduler.after(MAX_LAG));
      ahead = passed;
      current = startMerger();
    } else if (!current.sections().equals(routes.sections())) {
      current.close();
      current = startMerger();
    }
    current.want(newestRead().snapshot());
    if (waiting.isEmpty()) {
      nextRead = scheduler.after(MAX_WAIT);
    }
    if (!isFull()) {
      waiting.addAll(current.take());
    }
  }

  private Merger startMerger() {
    long after = reached + waiting.size();
    merger =
        new Merger(
            routes, LocalReplicas.NONE, routes.sections(), routes.solverTurn(), after, loop::wake);
    return merger;
  }

  private boolean isFull() {
    return waiting.size() >= MAX_LAG_SNAPSHOTS / 2
        || waiting.stream().mapToLong(Step::bytes).sum() > Shares.REPLY_BYTES;
  }

  /// The catalog also forgets the specs of snapshots that have expired.
  private boolean isTooFarBehind() {
    Head read = newestRead();
    if (reached >= ahead.snapshot && read.snapshot() > ahead.snapshot) {
      passed = ahead;
      ahead = new Mark(read.snapshot(), scheduler.after(MAX_LAG));
    }
    long behind = read.snapshot() - reached;
    return behind > 0
        && ((behind > MAX_LAG_SNAPSHOTS && passed.overdue.passed())
            || read.specs().getFirst().sinceSnapshot() > reached + 1);
  }

  /// Whether a read tells a step's spec, given that it tells that of the step before.
  private static boolean hasSpec(Step step, Head read) {
    return step.snapshot() <= read.snapshot() || step.segmentLimit() > 0;
  }

  /// Says whether any step could be passed on.
  private boolean passOn() {
    Head read = newestRead();
    List<Step> steps = waiting.stream().takeWhile(step -> hasSpec(step, read)).toList();
    if (steps.isEmpty()) {
      return false;
    }
    state.advance(steps, read);
    steps.forEach(_ -> waiting.remove());
    reached = steps.getLast().snapshot();
    nextRead = scheduler.after(MAX_WAIT);
    return true;
  }

  private void dropSteps() {
    if (merger != null) {
      merger.close();
    }
    merger = null;
    waiting.clear();
  }

  private Head newestRead() {
    return Objects.requireNonNull(head.get());
  }

  /// Its own thread then ends the open polls.
  @Override
  public void close() {
    closed = true;
    loop.wake();
  }
}
