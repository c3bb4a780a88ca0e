package reach.solver;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import reach.base.Clock;

/// Shows operators when one round's replies arrived, and which it waited for last. A round counts
/// once all of its calls are answered. Thread-safe.
final class RoundTimer {
  /// From 4 ms to 4 s.
  private static final Duration[] BUCKETS =
      IntStream.rangeClosed(2, 12)
          .mapToObj(power -> Duration.ofMillis(1L << power))
          .toArray(Duration[]::new);

  private final MeterRegistry meters;
  private final Clock clock;
  private final Tags tags;
  private final long begunAt;
  private final long[] answeredAfter;
  private int answers;

  /// @param to what the round calls: `groups` or `hubs`
  RoundTimer(MeterRegistry meters, Clock clock, String to, Errand.Kind kind, int calls) {
    this.meters = meters;
    this.clock = clock;
    tags = Tags.of("to", to, "kind", kind.name().toLowerCase(Locale.ROOT));
    begunAt = clock.nanos();
    answeredAfter = new long[calls];
  }

  /// @param group the first that the call is for
  /// @return the same call
  CompletableFuture<byte[]> timing(int group, CompletableFuture<byte[]> call) {
    var _ = call.thenRun(() -> answered(group));
    return call;
  }

  private synchronized void answered(int group) {
    answeredAfter[answers++] = clock.nanos() - begunAt;
    if (answers < answeredAfter.length) {
      return;
    }
    long half = answeredAfter[(answers - 1) / 2];
    long most = answeredAfter[9 * (answers - 1) / 10];
    long all = answeredAfter[answers - 1];
    meters.timer("reach.round.half", tags).record(half, TimeUnit.NANOSECONDS);
    meters.timer("reach.round.most", tags).record(most, TimeUnit.NANOSECONDS);
    Timer.builder("reach.round.all")
        .tags(tags)
        .serviceLevelObjectives(BUCKETS)
        .register(meters)
        .record(all, TimeUnit.NANOSECONDS);
    meters
        .counter("reach.round.tail.seconds", tags.and("group", Integer.toString(group)))
        .increment((all - most) / 1e9);
  }
}
