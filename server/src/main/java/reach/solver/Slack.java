package reach.solver;

import java.time.Duration;

/// Estimates how much later its snapshot can come to a new query of one kind, at little cost.
///
/// It is a small share of the query's whole wait. Most queries that must queue could spare more,
/// but the dearest pass the queue, and theirs are the longest waits.
final class Slack {
  private static final int SHARE = 12;

  /// The mean time is of about this many queries.
  private static final int SMOOTHING = 16;

  private final int places;
  private int present;
  private long meanNanos;

  Slack(int places) {
    this.places = places;
  }

  /// Counts a query until it has [#left], and returns its slack.
  synchronized Duration arrived() {
    long waitNanos = meanNanos * Math.max(++present, places) / places;
    return Duration.ofNanos(waitNanos / reach.runtime.Flags.get("share", SHARE));
  }

  synchronized void left() {
    present--;
  }

  /// Takes the time for which a query held its place. A slow one gives its place up, and so tells
  /// little of the others.
  synchronized void ran(long nanos) {
    meanNanos += (Math.min(nanos, Duration.ofSeconds(1).toNanos()) - meanNanos) / SMOOTHING;
  }
}
