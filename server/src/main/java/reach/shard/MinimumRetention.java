package reach.shard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/// Keeps a store's snapshots for a minute, however soon pins expire. Running plans, and solvers
/// that follow the stream, read a little behind the newest snapshot.
final class MinimumRetention {
  static final Duration KEPT = Duration.ofMinutes(1);

  private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Sample(long nanos, long applied) {}

  private final LongSupplier clock;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long expired;

  MinimumRetention(LongSupplier nanos) {
    clock = nanos;
  }

  /// The log's horizon, or the snapshot that was the newest a minute ago if that is older.
  synchronized long limit(long horizon, long applied) {
    long now = clock.getAsLong();
    if (samples.isEmpty() || now - samples.getLast().nanos >= SAMPLE_NANOS) {
      samples.add(new Sample(now, applied));
    }
    while (now - samples.getFirst().nanos >= KEPT.toNanos()) {
      expired = samples.removeFirst().applied;
    }
    return Math.min(horizon, expired);
  }
}
