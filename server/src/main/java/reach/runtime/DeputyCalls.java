package reach.runtime;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.rpc.StallClock;

/// Asks one of a node's [Deputies], or the voters themselves if it has none or all keep failing.
///
/// Deputies also fail while they are overloaded or the catalog has no leader, which are the worst
/// moments for a thousand nodes to connect to the voters. So a node is slow to give up on them.
public final class DeputyCalls {
  /// How long deputies may fail while none answers a ping.
  private static final Duration SILENT_TRUST = Duration.ofSeconds(3);

  private static final int DELAYS_PER_ATTEMPT = 4;

  private final Hedger hedger;
  private final Scheduler scheduler;
  private final Member self;
  private final KnownDeputies known;
  private final DeputyTrust trust;

  public DeputyCalls(NodeConfig config, Hedger hedger) {
    this.hedger = hedger;
    scheduler = hedger.scheduler();
    self = config.self();
    known = hedger.deputies(config);
    trust = hedger.deputyTrust();
  }

  /// Notes that the catalog has answered this node, which ends the patience for a start.
  public void noteClusterRuns() {
    trust.noteClusterRuns();
  }

  /// Counts a wait in vain for the deputies, outside [#ask], against their next call of a method.
  public void waitedSince(String method, long nanos) {
    trust.waiting(method, nanos);
  }

  /// Whether this node has lately given up on its deputies.
  public boolean areGivenUp() {
    return trust.isLost();
  }

  /// @param read makes the result of a deputy's reply
  /// @param direct gets the same result from the voters
  public <T> T ask(Hedger.Call call, Function<byte[], T> read, Supplier<T> direct) {
    List<Member> deputies = known.get().of(self);
    if (deputies.isEmpty()) {
      return direct.get();
    }
    // Deputies that answer a ping again get their next chance.
    if (!isTrusted(call.method(), deputies) && areSilent(deputies)) {
      deputies.forEach(deputy -> hedger.pingRarely(deputy.rpc()));
      return direct.get();
    }
    Predicate<Reason> worthRetrying =
        reason -> reason.retryable() && isTrusted(call.method(), deputies);
    try {
      return read.apply(
          Retry.until(
              scheduler,
              call.deadline(),
              Retry.LATER,
              worthRetrying,
              () -> askOnce(call, deputies)));
    } catch (Refusal refusal) {
      if (!refusal.reason().retryable()
          || isTrusted(call.method(), deputies)
          || call.deadline().passed()) {
        throw refusal;
      }
      return direct.get();
    }
  }

  private byte[] askOnce(Hedger.Call call, List<Member> deputies) {
    Duration delay = hedger.delayOf(call);
    Duration trusted = trust.left(call.method(), patience(deputies));
    Duration attempt = delay.multipliedBy(DELAYS_PER_ATTEMPT).plus(SILENT_TRUST);
    // Deputies that have lost the node's trust still get a brief chance to win it back.
    Deadline deadline =
        trusted.isPositive()
            ? StallClock.within(call.deadline(), Collections.min(List.of(attempt, trusted)))
            : call.deadline().atMost(delay);
    byte[] reply =
        hedger.callOne(
            deputies,
            new Hedger.Call(
                call.method(), call.request(), call.delay(), call.maxDelay(), deadline));
    trust.answered(call.method());
    return reply;
  }

  private boolean isTrusted(String method, List<Member> deputies) {
    return trust.holds(method, patience(deputies));
  }

  private Duration patience(List<Member> deputies) {
    return areSilent(deputies) ? SILENT_TRUST : Deputies.TRUST;
  }

  private boolean areSilent(List<Member> deputies) {
    return deputies.stream().allMatch(hedger::isUnreachable);
  }
}
