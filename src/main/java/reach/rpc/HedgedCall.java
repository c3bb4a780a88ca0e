package reach.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.cluster.Address;

/// One request on its way to an answer. Another replica is asked when:
///
/// - **refused:** no attempt is left open. Once all have refused, it starts over after a pause.
/// - **silent:** no replica asked so far answers pings.
/// - **slow:** they answer pings, but the wait is far over the usual one, a healthy replica has
///   under half the load, and the budget of hedges allows it. A heavy request looks the same, hence
///   the budget.
/// - **stuck:** the replica has answered no call for a second, and another has under an eighth of
///   its load.
///
/// The first attempt starts on the caller's thread and an answer is passed on where it arrives.
/// Every other step runs on the timer thread, so steps never overlap.
final class HedgedCall {
  private static final long WATCH_NANOS = Duration.ofMillis(25).toNanos();
  private static final long STUCK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(20).toNanos();
  private static final long LAST_PAUSE_NANOS = Duration.ofMillis(400).toNanos();

  enum Cause {
    REFUSED,
    SILENT,
    SLOW,
    STUCK
  }

  private record Attempt(Peer peer, long startedAt, CompletableFuture<byte[]> reply) {}

  private final Hedger hedger;
  private final Supplier<List<Address>> replicas;
  private final Hedger.Call call;
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();

  // Guarded by this. No future is completed and no call is made while holding the lock.
  private final List<Attempt> open = new ArrayList<>();
  private final List<Peer> refused = new ArrayList<>();
  private @Nullable Future<?> watch;
  private @Nullable String lastRefusal;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private long pausedUntil = System.nanoTime();

  HedgedCall(Hedger hedger, Supplier<List<Address>> replicas, Hedger.Call call) {
    this.hedger = hedger;
    this.replicas = replicas;
    this.call = call;
  }

  CompletableFuture<byte[]> start() {
    Peer first = hedger.choose(replicas.get(), List.of());
    Timers.expire(result, call.deadline(), this::describeTimeout);
    if (first != null) {
      ask(first);
    }
    boolean expected = first != null && first.health() == Peer.Health.GOOD;
    watchIn(expected ? hedger.delays.pingAfterNanos(call.weight()) : WATCH_NANOS);
    Timers.whenDone(result, (_, _) -> cancelTheRest());
    return result;
  }

  private void ask(Peer peer) {
    long now = System.nanoTime();
    peer.callStarted(now);
    Attempt attempt =
        new Attempt(
            peer,
            now,
            hedger.transport.call(peer.address, call.method(), call.request(), call.deadline()));
    synchronized (this) {
      open.add(attempt);
    }
    Timers.whenDone(attempt.reply(), (reply, failure) -> ended(attempt, reply, failure));
    if (result.isDone()) {
      attempt.reply().cancel(false);
    }
  }

  private void ended(Attempt attempt, byte[] reply, @Nullable Throwable failure) {
    attempt.peer().callEnded(attempt.startedAt());
    if (failure == null) {
      learnFrom(attempt);
      result.complete(reply);
    } else if (!result.isDone()) {
      Refusal refusal = Refusals.of(failure);
      if (!refusal.reason().retryable()) {
        result.completeExceptionally(refusal);
      } else if (!call.deadline().passed()) {
        attempt.peer().penalise();
        attempt.peer().ping();
        synchronized (this) {
          open.remove(attempt);
          refused.add(attempt.peer());
          lastRefusal = attempt.peer().address + " refused: " + refusal.detail();
        }
        watchIn(0);
      }
    }
  }

  private void learnFrom(Attempt winner) {
    long now = System.nanoTime();
    long took = now - winner.startedAt();
    winner.peer().answered();
    hedger.delays.recordCall(took / call.weight());
    for (Attempt attempt : attempts()) {
      if (now - attempt.startedAt() > 2 * took) {
        attempt.peer().penalise();
      }
    }
  }

  private synchronized void watchIn(long nanos) {
    if (watch != null) {
      watch.cancel(false);
    }
    watch = result.isDone() ? null : Timers.after(nanos, this::review);
  }

  private void review() {
    watchIn(WATCH_NANOS);
    List<Attempt> waiting = attempts();
    waiting.forEach(attempt -> attempt.peer().ping());
    Peer next = result.isDone() ? null : nextReplica(waiting);
    Cause cause = next == null ? null : causeToAsk(next, waiting);
    if (next != null && cause != null) {
      hedger.countHedge(cause);
      ask(next);
    }
  }

  /// The best replica that is neither being asked nor has refused in this round.
  private @Nullable Peer nextReplica(List<Attempt> waiting) {
    List<Peer> except = new ArrayList<>();
    synchronized (this) {
      if (pausedUntil - System.nanoTime() > 0) {
        return null;
      }
      except.addAll(refused);
    }
    waiting.forEach(attempt -> except.add(attempt.peer()));
    Peer next = hedger.choose(replicas.get(), except);
    if (next == null) {
      startOverAfterPause();
    }
    return next;
  }

  private synchronized void startOverAfterPause() {
    if (!refused.isEmpty()) {
      refused.clear();
      pausedUntil = System.nanoTime() + pauseNanos;
      pauseNanos = Math.min(LAST_PAUSE_NANOS, 2 * pauseNanos);
    }
  }

  private @Nullable Cause causeToAsk(Peer next, List<Attempt> waiting) {
    if (waiting.isEmpty()) {
      return Cause.REFUSED;
    }
    Attempt latest = waiting.getLast();
    long waited = System.nanoTime() - latest.startedAt();
    if (waiting.stream().allMatch(attempt -> attempt.peer().seemsGone(call.weight()))) {
      // If the next is silent too, all may be overloaded, and asking it would make that worse.
      return next.health() != Peer.Health.SILENT || waited > STUCK_NANOS * waiting.size()
          ? Cause.SILENT
          : null;
    }
    // A heavy request is slow everywhere, so each further replica waits four times as long.
    waited >>= 2 * (waiting.size() - 1);
    if (waited > STUCK_NANOS * call.weight()
        && next.health() != Peer.Health.SILENT
        && latest.peer().nanosSinceAnswer() > STUCK_NANOS
        && 8 * next.load() < latest.peer().load()) {
      return Cause.STUCK;
    }
    return waited > hedger.delays.slowNanos() * call.weight()
            && next.health() == Peer.Health.GOOD
            && 2 * next.load() < latest.peer().load()
            && hedger.delays.spendHedge(waited)
        ? Cause.SLOW
        : null;
  }

  private void cancelTheRest() {
    watchIn(0);
    attempts().forEach(attempt -> attempt.reply().cancel(false));
  }

  private synchronized List<Attempt> attempts() {
    return List.copyOf(open);
  }

  private synchronized String describeTimeout() {
    List<String> causes = new ArrayList<>();
    open.forEach(attempt -> causes.add(attempt.peer().address + " did not answer"));
    if (lastRefusal != null) {
      causes.add(lastRefusal);
    }
    return "no replica answered %s in time: %s"
        .formatted(call.method(), causes.isEmpty() ? "none is known" : String.join("; ", causes));
  }
}
