package reach.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/// Calls that start together and should take about as long as each other, such as one request to
/// several groups. Once most have been answered, a late one is known to be a straggler and not a
/// heavy request, so it can be hedged far sooner than a call on its own.
public final class Volley {
  /// Fewer calls say too little about each other.
  private static final int MIN_CALLS = 6;

  private static final long MIN_GRACE_NANOS = Duration.ofMillis(10).toNanos();

  private final int quorum;
  private final List<HedgedCall> calls = new ArrayList<>();
  private final long startedAt = System.nanoTime();
  private int answers;

  /// @param calls how many will join it
  public Volley(int calls) {
    quorum = calls < MIN_CALLS ? Integer.MAX_VALUE : Math.ceilDiv(2 * calls, 3);
  }

  synchronized void join(HedgedCall call) {
    calls.add(call);
  }

  /// The last third gets as long again as the others took.
  synchronized void answered() {
    if (++answers == quorum) {
      var _ = Timers.after(Math.max(MIN_GRACE_NANOS, System.nanoTime() - startedAt), this::hurry);
    }
  }

  private void hurry() {
    List<HedgedCall> joined;
    synchronized (this) {
      joined = List.copyOf(calls);
    }
    joined.forEach(HedgedCall::hurry);
  }
}
