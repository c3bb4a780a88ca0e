package reach.solver;

import java.time.Duration;
import java.util.function.Supplier;
import reach.base.Clock;
import reach.base.Deadline;

/// Whether a gateway's sizes are behind, and what must give way to them. The system shares a core
/// out by thread, so beside a few uploads the sizes get too little of it ever to catch up.
///
///     starting ──▶ level ◀──▶ behind
///
/// A gateway that is not level leaves its queries to the others, if they are, and while it starts its
/// large batches too. If they are starting as well, batches wait for its sizes, and for the queries
/// that have waited for those. A group that is missing holds up every gateway's sizes, so no batch
/// gives way for longer than [#LIMIT]. None does once the gateway has been ready, since a whole
/// cluster must not refuse it. See journal/catching-up.md. Thread-safe.
public final class CatchUp {
  /// With this much lag a gateway is not healthy.
  public static final Duration MAX_LAG = Duration.ofSeconds(3);

  static final Duration LEVEL_LAG = Duration.ofSeconds(1);
  static final Duration LIMIT = Duration.ofSeconds(30);

  /// Lag must last for this many updates, since a pause of the process looks like it at first.
  static final int LAGGING_UPDATES = 8;

  /// What to do with a large batch.
  public enum Batches {
    TAKE,
    HOLD,
    REFUSE
  }

  /// How most of the other gateways are.
  enum Others {
    UNKNOWN,
    LEVEL,
    BEHIND
  }

  private enum State {
    STARTING,
    LEVEL,
    BEHIND
  }

  /// What a gateway has seen.
  ///
  /// @param lag how long the replicas have had a snapshot that its sizes lack
  record Observation(boolean hearsCatalog, boolean hasSizes, Duration lag, Others others) {}

  private final Clock clock;
  private State state = State.STARTING;
  private Observation last = new Observation(false, false, Duration.ZERO, Others.UNKNOWN);
  private boolean hasHeardCatalog;
  private Deadline limit;
  private int laggingUpdates;
  private int earlyQueries;

  CatchUp(Clock clock) {
    this.clock = clock;
    limit = Deadline.after(clock, LIMIT);
  }

  synchronized void update(Observation now) {
    last = now;
    if (!hasHeardCatalog) {
      hasHeardCatalog = now.hearsCatalog;
      limit = Deadline.after(clock, LIMIT);
    }
    laggingUpdates = now.lag.compareTo(MAX_LAG) >= 0 ? laggingUpdates + 1 : 0;
    if (isNear()) {
      state = State.LEVEL;
    } else if (state == State.LEVEL && laggingUpdates >= LAGGING_UPDATES) {
      state = State.BEHIND;
    }
  }

  /// Whether it has hardly any lag, and so could take over others' work.
  synchronized boolean isNear() {
    return last.hasSizes && last.lag.compareTo(LEVEL_LAG) < 0;
  }

  synchronized boolean isLevel() {
    return state == State.LEVEL;
  }

  /// Whether other gateways would answer sooner.
  synchronized boolean leavesWorkToOthers() {
    return !isLevel() && last.others == Others.LEVEL;
  }

  /// Whether it has found the others no further than itself, as after an outage.
  synchronized boolean allAreStarting() {
    return state == State.STARTING && last.others == Others.BEHIND;
  }

  /// Whether requests had better go elsewhere, or not come yet.
  public synchronized boolean isUnready() {
    return leavesWorkToOthers() || batches() != Batches.TAKE;
  }

  public synchronized Batches batches() {
    if (limit.passed()) {
      return Batches.TAKE;
    }
    if (state == State.STARTING && leavesWorkToOthers()) {
      return Batches.REFUSE;
    }
    return state == State.STARTING || earlyQueries > 0 ? Batches.HOLD : Batches.TAKE;
  }

  /// Runs a query. If it came during the start, batches wait for its end.
  <A> A answer(Supplier<A> query) {
    int early;
    synchronized (this) {
      early = state == State.STARTING ? 1 : 0;
      earlyQueries += early;
    }
    try {
      return query.get();
    } finally {
      synchronized (this) {
        earlyQueries -= early;
      }
    }
  }
}
