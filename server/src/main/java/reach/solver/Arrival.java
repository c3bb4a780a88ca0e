package reach.solver;

import java.time.Duration;
import java.util.function.Consumer;

/// What decides a query's place in a queue.
///
/// @param token the name of the caller's token
/// @param nanos when the query came to the solver, by [System#nanoTime]. A client that waits sends
///   copies to other gateways. They come later, so they queue behind first attempts, and most are
///   given up before they start.
/// @param ran is told for how long the query ran
record Arrival(String token, long nanos, Consumer<Duration> ran) {
  private static final Duration HEAD_START_PER_SNAPSHOT = Duration.ofMillis(1);

  /// Keeps old pins from starving other queries.
  private static final long MOST_HEAD_START_SNAPSHOTS = 1_500;

  Arrival(String token, long nanos) {
    this(token, nanos, _ -> {});
  }

  static Arrival now(String token) {
    return new Arrival(token, System.nanoTime());
  }

  /// Moves a pinned query forward in the queue. Every change since its snapshot must be undone for
  /// it, so an old pin that also waited its full turn would be the slowest call by seconds. See
  /// journal/uneven-gateways.md.
  Arrival withHeadStart(long snapshotsBehind) {
    Duration headStart =
        HEAD_START_PER_SNAPSHOT.multipliedBy(Math.min(snapshotsBehind, MOST_HEAD_START_SNAPSHOTS));
    return new Arrival(token, nanos - headStart.toNanos(), ran);
  }

  /// Moves a plan forward by the time that it may run, so that dear and cheap plans that came
  /// together end together. That is half as much again as its shape's mean, since the slowest
  /// count.
  Arrival expecting(RunTimes.Mean runTime) {
    return new Arrival(token, nanos - reach.runtime.Flags.get("head", 3) * runTime.expected().toNanos() / 2, runTime::ran);
  }
}
