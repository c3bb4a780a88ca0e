package reach.bench.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import reach.bench.history.Batch;
import reach.bench.history.Exchange;
import reach.bench.history.Run;
import reach.bench.history.Timeline;
import reach.generate.Part;
import reach.generate.Recipe;

/// What planners and producers share while they run: the clock, the highest snapshot seen, and the
/// record so far.
final class Recorder {
  /// A uniform sample of this many answers, over all machines, keep their picks, which are most of
  /// a history's size.
  private static final int KEPT_PLANS = 4_000;

  private static final int KEPT_BROKEN = 1_000;

  private final Duration warmUp;
  private final long zeroNanos;
  private final long zeroEpochMicros;
  private final AtomicLong seen;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Exchange> exchanges = new ArrayList<>();
  private final List<String> broken = new ArrayList<>();
  private final List<Long> planRefusals = new ArrayList<>();
  private final List<Long> batchRefusals = new ArrayList<>();
  private final int[] withPicks;
  private final Random random = new Random(KEPT_PLANS);

  /// The clock reads zero when the warm-up ends.
  Recorder(Duration warmUp, long snapshot, Part part) {
    this.warmUp = warmUp;
    withPicks = new int[Math.ceilDiv(KEPT_PLANS, part.count())];
    zeroNanos = System.nanoTime() + warmUp.toNanos();
    zeroEpochMicros = 1_000 * (System.currentTimeMillis() + warmUp.toMillis());
    seen = new AtomicLong(snapshot);
  }

  long micros() {
    return (System.nanoTime() - zeroNanos) / 1_000;
  }

  void sleepUntil(long micros) {
    while (micros() < micros) {
      LockSupport.parkNanos((micros - micros()) * 1_000);
    }
  }

  long seen() {
    return seen.get();
  }

  void saw(long snapshot) {
    seen.accumulateAndGet(snapshot, Math::max);
  }

  synchronized void add(Batch batch) {
    batches.add(batch);
  }

  synchronized void add(Exchange exchange) {
    int index = exchanges.size();
    int drawn = index < withPicks.length ? index : random.nextInt(index + 1);
    exchanges.add(drawn < withPicks.length ? exchange : exchange.withoutPicks());
    if (drawn < withPicks.length) {
      if (index >= withPicks.length) {
        exchanges.set(withPicks[drawn], exchanges.get(withPicks[drawn]).withoutPicks());
      }
      withPicks[drawn] = index;
    }
  }

  synchronized void plansRefused(long soFar) {
    noteRefusals(planRefusals, soFar);
  }

  synchronized void batchesRefused(long soFar) {
    noteRefusals(batchRefusals, soFar);
  }

  private void noteRefusals(List<Long> times, long soFar) {
    while (times.size() < soFar) {
      times.add(micros());
    }
  }

  synchronized void broke(String promise) {
    if (broken.size() < KEPT_BROKEN) {
      broken.add(promise);
    }
  }

  synchronized Run finish(Recipe recipe, int batchRows, long windowMicros) {
    return new Run(
        recipe,
        batchRows,
        true,
        0,
        seen(),
        warmUp.toNanos() / 1_000,
        windowMicros,
        List.copyOf(batches),
        List.copyOf(exchanges),
        List.copyOf(broken),
        new Timeline(zeroEpochMicros, List.copyOf(planRefusals), List.copyOf(batchRefusals)));
  }
}
