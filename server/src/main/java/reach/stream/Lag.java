package reach.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import reach.base.Clock;

/// How long a follower has known of a snapshot that it has not reached. It is as exact as its
/// measurements are frequent.
public final class Lag {
  private static final int MAX_KEPT = 1_024;

  private record Heard(long snapshot, long atNanos) {}

  private final Clock clock;
  private final Deque<Heard> unreached = new ArrayDeque<>();

  public Lag(Clock clock) {
    this.clock = clock;
  }

  public synchronized Duration measure(long reached, long newest) {
    long now = clock.nanos();
    if (unreached.isEmpty()
        || (unreached.getLast().snapshot() < newest && unreached.size() < MAX_KEPT)) {
      unreached.add(new Heard(newest, now));
    }
    unreached.removeIf(heard -> heard.snapshot() <= reached);
    return Duration.ofNanos(unreached.isEmpty() ? 0 : now - unreached.getFirst().atNanos());
  }
}
