package reach.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;

/// Asks one of a node's [Deputies], or the voters themselves if it has none or all keep failing.
///
/// Deputies also fail while they are overloaded or the catalog has no leader, which are the worst
/// moments for a thousand nodes to connect to the voters. So a node is slow to give up on them.
public final class DeputyCalls {
  /// How long deputies may fail while none answers a ping.
  private static final Duration SILENT_TRUST = Duration.ofSeconds(3);

  /// Until the first answer they get this many times as long, since the cluster may be starting.
  private static final int STARTING_FACTOR = 10;

  private static final int DELAYS_PER_ATTEMPT = 4;

  private final Hedger hedger;
  private final Scheduler scheduler;
  private final List<Member> deputies;

  /// When each method was first called since a deputy last answered it. By method, since a deputy
  /// that is cut off from the voters still answers from its cache.
  private final Map<String, Long> waitingSince = new HashMap<>();

  private boolean everAnswered;

  public DeputyCalls(NodeConfig config, Hedger hedger) {
    this.hedger = hedger;
    scheduler = hedger.scheduler();
    deputies = new Deputies(config).of(config.self());
  }

  /// @param read makes the result of a deputy's reply
  /// @param direct gets the same result from the voters
  public <T> T ask(Hedger.Call call, Function<byte[], T> read, Supplier<T> direct) {
    if (deputies.isEmpty()) {
      return direct.get();
    }
    Predicate<Reason> worthRetrying = reason -> reason.retryable() && isTrusted(call.method());
    try {
      return read.apply(
          Retry.until(scheduler, call.deadline(), Retry.LATER, worthRetrying, () -> askOnce(call)));
    } catch (Refusal refusal) {
      if (!refusal.reason().retryable() || isTrusted(call.method()) || call.deadline().passed()) {
        throw refusal;
      }
      return direct.get();
    }
  }

  private byte[] askOnce(Hedger.Call call) {
    Duration delay = hedger.delayOf(call);
    // Deputies that have lost the node's trust still get a brief chance to win it back.
    Duration attempt =
        isTrusted(call.method())
            ? delay.multipliedBy(DELAYS_PER_ATTEMPT).plus(SILENT_TRUST)
            : delay;
    Deadline deadline = call.deadline().atMost(attempt);
    byte[] reply =
        hedger.callOne(
            deputies,
            new Hedger.Call(
                call.method(), call.request(), call.delay(), call.maxDelay(), deadline));
    answered(call.method());
    return reply;
  }

  private synchronized void answered(String method) {
    waitingSince.remove(method);
    everAnswered = true;
  }

  private synchronized boolean isTrusted(String method) {
    long now = scheduler.clock().nanos();
    Duration trust =
        deputies.stream().allMatch(hedger::isUnreachable) ? SILENT_TRUST : Deputies.TRUST;
    long waited = now - waitingSince.computeIfAbsent(method, _ -> now);
    return waited < trust.toNanos() * (everAnswered ? 1 : STARTING_FACTOR);
  }
}
