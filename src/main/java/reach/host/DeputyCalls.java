package reach.host;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.rpc.Transport;

/// Asks one of a node's [Deputies], or the voters themselves if it has none or all keep failing.
///
/// Deputies also fail while they are overloaded or the catalog has no leader, which are the worst
/// moments for a thousand nodes to connect to the voters. So a node is slow to give up on them.
public final class DeputyCalls {
  /// How long deputies may fail while none answers a ping, and while one does.
  private static final Duration SILENT_TRUST = Duration.ofSeconds(3);

  private static final Duration TRUST = Duration.ofSeconds(20);

  /// Until the first answer they get this many times as long, since the cluster may be starting.
  private static final int STARTING_FACTOR = 10;

  private static final Duration RETRY = Duration.ofMillis(250);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final int PATIENCES_PER_ATTEMPT = 4;

  private final Transport transport;
  private final Scheduler scheduler;
  private final Peers peers;
  private final List<Member> deputies;

  private final Set<Member> pinging = new HashSet<>();

  /// Those that failed their latest ping.
  private final Set<Member> silent = new HashSet<>();

  /// When each method was first called since a deputy last answered it. By method, since a deputy
  /// that is cut off from the voters still answers from its cache.
  private final Map<String, Long> waitingSince = new HashMap<>();

  private boolean everAnswered;

  public DeputyCalls(NodeConfig config, Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
    peers = new Peers(transport, scheduler);
    deputies = new Deputies(config).of(config.self());
  }

  /// @param read makes the result of a deputy's reply
  /// @param direct gets the same result from the voters
  public <T> T ask(Peers.Call call, Function<byte[], T> read, Supplier<T> direct) {
    while (!deputies.isEmpty()) {
      // Deputies that have lost the node's trust still get a brief chance to win it back.
      Duration attempt =
          isTrusted(call.method())
              ? call.patience().multipliedBy(PATIENCES_PER_ATTEMPT).plus(SILENT_TRUST)
              : call.patience();
      try {
        return read.apply(askOnce(call, call.deadline().atMost(attempt)));
      } catch (Refusal refusal) {
        if (!refusal.reason().retryable() || call.deadline().remaining().compareTo(RETRY) <= 0) {
          throw refusal;
        }
      }
      if (!isTrusted(call.method())) {
        break;
      }
      scheduler.pause(RETRY);
    }
    return direct.get();
  }

  private byte[] askOnce(Peers.Call call, Deadline deadline) {
    Deadline slow = scheduler.after(call.patience());
    var attempt = new Peers.Call(call.method(), call.request(), call.patience(), deadline);
    boolean prompt = false;
    try {
      byte[] reply = peers.askOne(silentLast(), attempt);
      answered(call.method());
      prompt = !slow.passed();
      return reply;
    } finally {
      if (!prompt) {
        ping(_ -> true);
      }
    }
  }

  private synchronized List<Member> silentLast() {
    ping(silent::contains);
    return deputies.stream().sorted(Comparator.comparing(silent::contains)).toList();
  }

  private synchronized void answered(String method) {
    waitingSince.remove(method);
    everAnswered = true;
  }

  private synchronized boolean isTrusted(String method) {
    long now = scheduler.clock().nanos();
    Duration trust = silent.size() == deputies.size() ? SILENT_TRUST : TRUST;
    long waited = now - waitingSince.computeIfAbsent(method, _ -> now);
    return waited < trust.toNanos() * (everAnswered ? 1 : STARTING_FACTOR);
  }

  private synchronized void ping(Predicate<Member> which) {
    for (Member deputy : deputies) {
      if (which.test(deputy) && pinging.add(deputy)) {
        var _ =
            transport
                .call(deputy.rpc(), Transport.PING, new byte[0], scheduler.after(PING_TIMEOUT))
                .whenComplete((_, failure) -> pinged(deputy, failure == null));
      }
    }
  }

  private synchronized void pinged(Member deputy, boolean answered) {
    pinging.remove(deputy);
    if (answered) {
      silent.remove(deputy);
    } else {
      silent.add(deputy);
    }
  }
}
