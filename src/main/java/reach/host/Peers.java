package reach.host;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.rpc.Transport;

/// Sends one request to interchangeable peers until enough have answered. A peer that refuses or is
/// slow is replaced by the next, and goes to the back of the line for a few seconds.
public final class Peers {
  private static final Duration SHUNNED = Duration.ofSeconds(5);

  /// Half of the 3 s that a paused node may cost, since a read can meet it at two hops.
  private static final Duration MAX_BULK_PATIENCE = Duration.ofMillis(1_500);

  /// @param patience how long a peer may take before another is asked as well
  @SuppressWarnings("ArrayRecordComponent") // never compared
  public record Call(String method, byte[] request, Duration patience, Deadline deadline) {}

  private final Transport transport;
  private final Scheduler scheduler;
  private final Pace pace;
  private final Map<String, Deadline> shunned = new HashMap<>();

  public Peers(Transport transport, Scheduler scheduler) {
    this(transport, scheduler, Duration.ZERO);
  }

  private Peers(Transport transport, Scheduler scheduler, Duration maxStretch) {
    this.transport = transport;
    this.scheduler = scheduler;
    pace = new Pace(scheduler, maxStretch);
  }

  /// For one kind of call that moves many bytes. Its patience grows while all peers are slow.
  public static Peers forBulk(Host host) {
    return new Peers(host.transport(), host.scheduler(), MAX_BULK_PATIENCE);
  }

  /// The first reply from any candidate.
  public byte[] askOne(List<Member> candidates, Call call) {
    return ask(candidates, 1, call).values().iterator().next();
  }

  /// The replies of at least `needed` candidates, by name. They are asked in the order given. When
  /// too few are left, this rethrows the last refusal.
  ///
  /// One that was unavailable is asked again while the call waits for a slow one. Otherwise a
  /// moment's trouble, such as an election, would leave all hope on a peer that is paused.
  public Map<String, byte[]> ask(List<Member> candidates, int needed, Call call) {
    var unasked = new ArrayDeque<>(promptFirst(candidates));
    var pending = new LinkedHashMap<String, CompletableFuture<byte[]>>();
    var askedAt = new HashMap<String, Long>();
    var unavailable = new LinkedHashSet<String>();
    var replies = new LinkedHashMap<String, byte[]>();
    var refusal = new Refusal(Reason.UNAVAILABLE, "too few nodes to ask for " + call.method());
    var answered = new Signal();
    Deadline patience = call.deadline();
    int slow = 0;
    try {
      while (true) {
        var next = answered.next();
        for (var name : List.copyOf(pending.keySet())) {
          var reply = pending.get(name);
          if (reply != null && reply.isDone()) {
            pending.remove(name);
            setShunned(name, reply.isCompletedExceptionally());
            if (reply.isCompletedExceptionally()) {
              refusal = Refusals.of(reply.exceptionNow());
              if (refusal.reason() == Reason.UNAVAILABLE) {
                unavailable.add(name);
              }
            } else {
              replies.put(name, reply.resultNow());
              pace.answeredIn(scheduler.clock().nanos() - requireNonNull(askedAt.get(name)));
            }
          }
        }
        if (replies.size() >= needed) {
          return replies;
        }
        if (replies.size() + pending.size() + unasked.size() < needed) {
          throw refusal;
        }
        call.deadline().check(call.method() + " on " + pending.keySet());
        if (patience.passed()) {
          pending.keySet().forEach(name -> setShunned(name, true));
          slow = pending.size();
          patience = call.deadline();
          candidates.stream().filter(peer -> unavailable.remove(peer.name())).forEach(unasked::add);
        }
        slow = Math.min(slow, pending.size());
        while (replies.size() + pending.size() - slow < needed && !unasked.isEmpty()) {
          Member peer = unasked.remove();
          askedAt.put(peer.name(), scheduler.clock().nanos());
          var reply = transport.call(peer.rpc(), call.method(), call.request(), call.deadline());
          pending.put(peer.name(), reply);
          var _ = reply.whenComplete((_, _) -> answered.fire());
          patience = call.deadline().atMost(pace.patience(call.patience()));
        }
        if (!unavailable.isEmpty()) {
          patience = patience.atMost(pace.patience(call.patience()));
        }
        scheduler.await(next, patience.remaining());
      }
    } finally {
      pending.values().forEach(reply -> reply.cancel(false));
    }
  }

  /// The candidates in their order, but with the shunned last, longest shunned first.
  public synchronized List<Member> promptFirst(List<Member> candidates) {
    shunned.values().removeIf(Deadline::passed);
    long now = scheduler.clock().nanos();
    return candidates.stream()
        .sorted(
            Comparator.comparingLong(
                peer -> {
                  Deadline until = shunned.get(peer.name());
                  return until == null ? Long.MIN_VALUE : until.atNanos() - now;
                }))
        .toList();
  }

  private synchronized void setShunned(String name, boolean shun) {
    if (shun) {
      shunned.put(name, scheduler.after(SHUNNED));
    } else {
      shunned.remove(name);
    }
  }
}
