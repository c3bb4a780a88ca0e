package reach.solver;

import java.time.Duration;

/// Estimates how much later its snapshot can come to a new query of one kind, at little cost.
///
/// A query that must queue keeps the place of its arrival, so it loses nothing while it waits for
/// its snapshot instead. One that could start at once may lose a small share of its own time.
final class Slack {
  /// The rest of the queue's time is left for the replicas to apply what was kept from them.
  private static final int QUEUE_SHARE = 3;

  private static final int RUN_SHARE = 12;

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
    int places = reach.runtime.Flags.get("places", this.places);
    long queueNanos = meanNanos * Math.max(0, ++present - places) / places;
    return Duration.ofNanos(queueNanos / QUEUE_SHARE + meanNanos / RUN_SHARE);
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
