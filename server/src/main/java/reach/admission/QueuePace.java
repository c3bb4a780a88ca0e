package reach.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;

/// How quickly a queue moves, from the gaps between its admissions while others waited. It is not
/// thread-safe.
final class QueuePace {
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int LEAST_GAPS = 12;
  private static final int MOST_GAPS = 256;

  private record Gap(long endedAt, long nanos) {}

  private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
  private boolean backedUp;
  private long admittedAt;

  void admitted(long now, boolean othersWait) {
    if (backedUp) {
      gaps.add(new Gap(now, now - admittedAt));
      if (gaps.size() > MOST_GAPS) {
        gaps.remove();
      }
    }
    backedUp = othersWait;
    admittedAt = now;
  }

  /// Notes that the last waiter has left without being admitted.
  void emptied() {
    backedUp = false;
  }

  /// The mean gap, if there have lately been enough. The longest is left out, since a stall such as
  /// an election says nothing of the pace after it.
  Optional<Duration> gap(long now) {
    while (!gaps.isEmpty() && now - gaps.element().endedAt > MEMORY_NANOS) {
      gaps.remove();
    }
    if (gaps.size() < LEAST_GAPS) {
      return Optional.empty();
    }
    var all = gaps.stream().mapToLong(Gap::nanos).summaryStatistics();
    return Optional.of(Duration.ofNanos((all.getSum() - all.getMax()) / (all.getCount() - 1)));
  }
}
