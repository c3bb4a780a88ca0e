package reach.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.rpc.Refusals;
import reach.rpc.Transfer;
import reach.runtime.Hedger.Reply;

/// One request on its way to enough replies. It asks another node when too few attempts are open,
/// or when its policy finds them overdue. A slow node keeps its attempt, and none has two at once.
///
/// A *round* asks each node at most once. When nobody is left, the call rests and begins another.
/// Otherwise a moment's trouble, such as an election, would leave all hope on a paused node.
///
/// An attempt whose bytes are crossing a link may be slow for its own node's sake, or for that of a
/// link which a hedge would share. So it is hedged only to a node whose link is not known to be
/// slow, or is known to be far quicker. If both turn out slow, the one that would end later is
/// dropped.
///
/// Events come from timers and from the transport's threads. They run one at a time, on whichever
/// thread brought the first, so the state needs no lock and no thread waits.
final class HedgedCall<T> {
  record Attempt(Peer peer, long startedAt, CompletableFuture<byte[]> reply, Transfer transfer) {
    boolean isOnSlowLink() {
      return transfer.movingNanos() >= SLOW_CROSSING_NANOS;
    }

    void noteSlowLink() {
      peer.liveness.linkWasSlow(transfer.nanosPerByte());
    }

    boolean mayBeOvertakenBy(Peer other) {
      OptionalDouble pace = other.liveness.slowLinkNanosPerByte();
      return pace.isEmpty()
          || (isOnSlowLink() && transfer.isOvertakenAt(FAR_QUICKER * pace.getAsDouble()));
    }
  }

  /// A message that has been crossing for this long shows a slow link, and its pace.
  private static final long SLOW_CROSSING_NANOS = Duration.ofMillis(400).toNanos();

  /// Paces on one shared link differ by less than this factor.
  private static final int FAR_QUICKER = 3;

  private final Hedger hedger;
  private final HedgePolicy policy;
  private final String method;
  private final byte[] request;
  private final Deadline deadline;
  private final Function<List<Reply>, T> finish;
  private final long begunAt;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger eventCount = new AtomicInteger();

  private final List<Attempt> open = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final List<Peer> answered = new ArrayList<>();
  private final Map<Peer, Long> askedAt = new HashMap<>();

  /// The nodes that are not to be asked now. Those in `askAgain` are released by the next round.
  private final Set<Peer> taken = new HashSet<>();

  private final Set<Peer> askAgain = new HashSet<>();
  private long lastAskedAt;
  private long pausedUntil;
  private int rounds;
  private Scheduler.Timer timer = () -> {};
  private @Nullable Refusal lastRefusal;
  private String lastTrouble = "";

  /// @param finish makes the result of the replies that were needed
  HedgedCall(
      Hedger hedger,
      HedgePolicy policy,
      String method,
      byte[] request,
      Deadline deadline,
      Function<List<Reply>, T> finish) {
    this.hedger = hedger;
    this.policy = policy;
    this.method = method;
    this.request = request;
    this.deadline = deadline;
    this.finish = finish;
    begunAt = now();
    lastAskedAt = begunAt;
    pausedUntil = begunAt;
  }

  CompletableFuture<T> start() {
    var _ = result.whenComplete((_, _) -> handle(this::cancelTheRest));
    handle(this::advance);
    return result;
  }

  /// Has the policy look at the call again now.
  void wake() {
    handle(this::advance);
  }

  /// Runs an event after those before it. Whatever it throws becomes the call's result.
  private void handle(Runnable event) {
    events.add(event);
    if (eventCount.getAndIncrement() == 0) {
      do {
        try {
          events.remove().run();
        } catch (RuntimeException failure) {
          result.completeExceptionally(failure);
        }
      } while (eventCount.decrementAndGet() > 0);
    }
  }

  /// Asks every node that is due, and sets the timer for the next look.
  private void advance() {
    if (result.isDone()) {
      return;
    }
    timer.cancel();
    if (policy.suffice(answered)) {
      result.complete(finish.apply(replies));
    } else if (!policy.persists() && tooFewAreLeft()) {
      throw lastRefusal != null ? lastRefusal : unavailable("too few nodes to ask for " + method);
    } else if (deadline.passed()) {
      throw timeout();
    } else {
      dropSlowerCopies();
      long wait;
      do {
        wait = askIfDue();
      } while (wait <= 0);
      if (open.size() > 1) {
        wait = Math.min(wait, SLOW_CROSSING_NANOS);
      }
      Duration next = Duration.ofNanos(Math.min(wait, deadline.remaining().toNanos()));
      timer = hedger.scheduler().schedule(next, () -> handle(this::advance));
    }
  }

  /// Asks one node and returns 0, or returns how long to wait.
  private long askIfDue() {
    long now = now();
    var progress = new HedgePolicy.Progress(open, answered, now, now - begunAt, now - lastAskedAt);
    long untilOverdue =
        policy.suffice(answeredOrOpen().toList()) ? policy.nanosUntilOverdue(progress) : 0;
    if (untilOverdue > 0 || pausedUntil - now > 0) {
      return Math.max(untilOverdue, pausedUntil - now);
    }
    List<Peer> free =
        policy.candidates().stream()
            .filter(peer -> !taken.contains(peer) && policy.helps(peer, progress))
            .toList();
    if (free.isEmpty() && !askAgain.isEmpty()) {
      taken.removeAll(askAgain);
      askAgain.clear();
      pausedUntil = now + policy.pauseNanos(rounds++, progress.ageNanos());
      return pausedUntil - now;
    }
    List<Attempt> moving = moving();
    if (!moving.isEmpty() && sufficeWith(moving)) {
      free = free.stream().filter(peer -> mayEndSooner(peer, moving)).toList();
    }
    Peer next = free.isEmpty() ? null : policy.choose(free, progress);
    if (next == null) {
      return policy.pauseNanos(0, progress.ageNanos());
    }
    ask(next);
    return 0;
  }

  private List<Attempt> moving() {
    if (open.isEmpty()) {
      return List.of();
    }
    long now = now();
    return open.stream().filter(attempt -> attempt.transfer().isMoving(now)).toList();
  }

  private boolean mayEndSooner(Peer peer, List<Attempt> moving) {
    return !sufficeWith(moving.stream().filter(each -> !each.mayBeOvertakenBy(peer)).toList());
  }

  private boolean sufficeWith(List<Attempt> some) {
    return policy.suffice(
        Stream.concat(answered.stream(), some.stream().map(Attempt::peer)).toList());
  }

  /// Ends the attempts on slow links that the others there make needless, the furthest from its end
  /// first. Their nodes may be asked again if those others stall.
  private void dropSlowerCopies() {
    if (open.size() < 2) {
      return;
    }
    // Read once, since it changes during a sort.
    var nanosLeft = new LinkedHashMap<Attempt, Double>();
    moving().reversed().stream()
        .filter(Attempt::isOnSlowLink)
        .forEach(attempt -> nanosLeft.put(attempt, attempt.transfer().nanosLeft()));
    var slow = new ArrayList<>(nanosLeft.keySet());
    slow.sort(Comparator.comparingDouble(attempt -> -nanosLeft.getOrDefault(attempt, 0.0)));
    for (Attempt attempt : List.copyOf(slow)) {
      attempt.noteSlowLink();
      if (sufficeWith(slow.stream().filter(other -> !other.equals(attempt)).toList())) {
        slow.remove(attempt);
        open.remove(attempt);
        taken.remove(attempt.peer());
        askedAt.remove(attempt.peer());
        attempt.reply().cancel(false);
      }
    }
  }

  private boolean tooFewAreLeft() {
    Stream<Peer> neverAsked = policy.candidates().stream().filter(p -> !askedAt.containsKey(p));
    return !policy.suffice(Stream.concat(answeredOrOpen(), neverAsked).toList());
  }

  private Stream<Peer> answeredOrOpen() {
    return Stream.concat(answered.stream(), open.stream().map(Attempt::peer));
  }

  private void ask(Peer peer) {
    lastAskedAt = now();
    askedAt.put(peer, lastAskedAt);
    taken.add(peer);
    askAgain.remove(peer);
    Deadline watched = Transfer.watched(policy.attemptDeadline(deadline));
    var reply = hedger.transport().call(peer.address, method, policy.request(request), watched);
    var attempt = new Attempt(peer, lastAskedAt, reply, Transfer.of(watched));
    peer.callStarted(lastAskedAt);
    open.add(attempt);
    var _ = reply.whenComplete((_, failure) -> handle(() -> ended(attempt, failure)));
  }

  private void ended(Attempt attempt, @Nullable Throwable failure) {
    attempt.peer().callEnded(attempt.startedAt());
    if (attempt.isOnSlowLink()) {
      attempt.noteSlowLink();
    }
    if (result.isDone() || !open.contains(attempt)) {
      return;
    }
    if (failure == null) {
      answered(attempt);
    } else {
      refused(attempt, Refusals.of(failure));
    }
    advance();
  }

  private void answered(Attempt attempt) {
    Peer peer = attempt.peer();
    long took = now() - attempt.startedAt();
    var reply = new Reply(peer.address, attempt.reply().resultNow());
    open.remove(attempt);
    peer.answered();
    Hedger.Verdict verdict = policy.judge(reply);
    if (!verdict.accepted()) {
      lastTrouble = peer.address + " does not lead";
      askAgain.add(peer);
      follow(verdict.redirect());
      return;
    }
    replies.add(reply);
    answered.add(peer);
    policy.answered(took);
    if (policy.suffice(answered)) {
      open.stream()
          .filter(loser -> now() - loser.startedAt() > 2 * took)
          .forEach(loser -> policy.outrun(loser.peer(), now() - loser.startedAt()));
    }
  }

  /// Asks the node that a reply named, unless it is being asked or has just been.
  private void follow(@Nullable Address redirect) {
    for (Peer peer : policy.candidates()) {
      Long asked = askedAt.get(peer);
      boolean rested = asked == null || now() - asked >= policy.pauseNanos(0, now() - begunAt);
      if (peer.address.equals(redirect)
          && rested
          && open.stream().noneMatch(attempt -> attempt.peer().equals(peer))) {
        ask(peer);
      }
    }
  }

  private void refused(Attempt attempt, Refusal refusal) {
    if (policy.persists() && !refusal.reason().retryable()) {
      throw refusal;
    }
    if (deadline.passed()) {
      throw timeout();
    }
    open.remove(attempt);
    lastRefusal = refusal;
    lastTrouble = attempt.peer().address + " refused: " + refusal.detail();
    if (policy.refused(attempt.peer(), refusal)) {
      askAgain.add(attempt.peer());
    }
  }

  private void cancelTheRest() {
    timer.cancel();
    open.forEach(attempt -> attempt.reply().cancel(false));
  }

  private Refusal timeout() {
    open.forEach(attempt -> policy.timedOut(attempt.peer()));
    List<String> causes = new ArrayList<>();
    open.forEach(attempt -> causes.add(attempt.peer().address + " did not answer"));
    if (!lastTrouble.isEmpty()) {
      causes.add(lastTrouble);
    }
    return unavailable(
        "no node answered %s in time: %s"
            .formatted(method, causes.isEmpty() ? "none was asked" : String.join("; ", causes)));
  }

  private static Refusal unavailable(String detail) {
    return new Refusal(Reason.UNAVAILABLE, detail);
  }

  private long now() {
    return hedger.scheduler().clock().nanos();
  }
}
