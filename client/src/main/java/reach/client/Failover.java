package reach.client;

import static reach.base.Checks.require;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import reach.api.Fence;
import reach.api.Headers;
import reach.base.Deadline;
import reach.base.Pools;
import reach.base.Reason;
import reach.base.Refusal;

/// Gets one answer to a call from any gateway.
///
/// A gateway that fails is replaced at once, and rests for its `Retry-After` before this call asks
/// it again. One that stays silent is joined by another, and the first answer wins. If all stay
/// silent, the connections may be dead, so one is asked again on a new connection.
///
/// No call is copied to a gateway whose [crowd][Crowds] waits as long, unless its own has stalled.
/// A large call is not copied to a gateway that is backed up with [Uploads], and rests longer after
/// each refusal. See journal/bugs/copies-of-a-backlog-starve-gateways.md.
final class Failover {
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");

  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(250);
  private static final Duration TICK = Duration.ofMillis(50);

  private static final int MOST_DOUBLINGS_OF_REST = 3;

  private static final Duration RECONNECT_AFTER = Duration.ofSeconds(10);

  /// Buffers on the way hide whether a body is still moving, so it is given this long besides.
  private static final int SLOWEST_BYTES_A_SECOND = 8 << 10;

  private final Supplier<HttpClient> connect;
  private final Pulses pulses = new Pulses();
  private final Uploads uploads = new Uploads();
  private final Crowds crowds = new Crowds();
  private volatile HttpClient http;
  private final Gateways gateways;
  private final Supplier<String> tokens;
  private final Sender sender = new Sender();
  private final AtomicLong refusalsSeen = new AtomicLong();
  private final AtomicLong heldMillis = new AtomicLong();
  private volatile boolean closed;

  Failover(Supplier<HttpClient> connect, Gateways gateways, Supplier<String> tokens) {
    this.tokens = tokens;
    var unused = token();
    this.connect = connect;
    http = connect.get();
    this.gateways = gateways;
  }

  private String token() {
    String token = tokens.get();
    // The HTTP client would quote a bad header value, and so the token, in its exception.
    require(TOKEN.matcher(token).matches(), "a token is one word of printable ASCII characters");
    return token;
  }

  /// For a call that changes nothing when it is made again.
  byte[] repeatable(Call call) {
    try {
      return new Race(call, true, Deadline.after(call.timeout())).run().body();
    } finally {
      call.body().close();
    }
  }

  /// For a change with a key. It is sent behind a fence, and again for as long as it is overtaken.
  ///
  /// @param repeatable if false, it goes to one gateway at a time, and a broken connection ends it
  byte[] change(Call call, boolean repeatable) {
    Deadline deadline = Deadline.after(call.timeout());
    Fence unanswered = null;
    boolean made = false;
    Kept kept = null;
    try {
      for (int overtaken = 0; ; overtaken++) {
        Fence fence = null;
        Race race = new Race(Call.bodiless("GET", "/v1/fence", call.timeout()), true, deadline);
        try {
          Answer mark = race.run();
          fence =
              sender.fence(WireForm.read(mark.body(), Mark.class).mark(), unanswered, overtaken);
          if (kept != null) {
            race = new Race(call.withFence(fence).kept(kept.id()), true, deadline);
            race.isTypical = false;
            race.startingAt(kept.gateway());
          } else {
            race = new Race(call.withFence(fence), repeatable, deadline);
            race = repeatable ? race : race.startingAt(mark.gateway());
          }
          Answer answer = race.run();
          made = true;
          answer
              .response()
              .headers()
              .firstValueAsLong(Headers.HELD)
              .ifPresent(heldMillis::addAndGet);
          return answer.body();
        } catch (Refusal refusal) {
          if (fence != null && race.unanswered) {
            unanswered = fence;
          }
          if (fence != null && refusal.reason() == Reason.OVERTAKEN) {
            kept = race.kept;
            continue;
          }
          if (unanswered == null || race.refusedForGood) {
            throw refusal;
          }
          throw refusal.inDoubt() ? refusal : refusal.afterUnansweredAttempt();
        }
      }
    } finally {
      if (!made) {
        sender.gaveUp();
      }
      call.body().close();
    }
  }

  Duration heldBack() {
    return Duration.ofMillis(heldMillis.get());
  }

  long refusalsSeen() {
    return refusalsSeen.get();
  }

  /// Ends every call, which would otherwise take the closed connections for dead gateways.
  synchronized void close() {
    closed = true;
    closeSoon(http);
  }

  /// Takes connections that have proved good in place of those that were silent.
  private synchronized void adopt(HttpClient fresh) {
    closeSoon(closed ? fresh : http);
    http = fresh;
  }

  private static void closeSoon(HttpClient http) {
    // Before Java 21 an HTTP client cannot be closed, and ends when it is collected.
    if (http instanceof AutoCloseable closeable) {
      // Closing waits for the calls, which end at their next tick.
      var unused =
          CompletableFuture.runAsync(() -> closeHttp(closeable), Pools.fixed("closing", 1));
    }
  }

  private static void closeHttp(AutoCloseable closeable) {
    try {
      closeable.close();
    } catch (Exception e) {
      throw new IllegalStateException("an HTTP client declares no failure to close", e);
    }
  }

  record Mark(long mark) {}

  /// A batch that was overtaken, and need not be uploaded again.
  private record Kept(URI gateway, String id) {}

  /// @param fresh the HTTP client that was made for it, if any
  private record Attempt(
      URI gateway,
      CompletableFuture<HttpResponse<byte[]>> response,
      long startNanos,
      @Nullable HttpClient fresh,
      String token) {}

  private record Answer(URI gateway, HttpResponse<byte[]> response) {
    byte[] body() {
      return response.body();
    }
  }

  /// The attempts of one call, all driven by the calling thread.
  private final class Race {
    private final Call call;
    private final boolean repeatable;
    private final Deadline deadline;
    private final List<Attempt> running = new ArrayList<>();
    private final List<HttpClient> freshClients = new ArrayList<>();
    private final Map<URI, Deadline> resting = new HashMap<>();
    private final Map<URI, Integer> attempts = new HashMap<>();
    private final Set<URI> unreachable = new HashSet<>();

    private final Arrivals<Attempt> finished = new Arrivals<>();

    private Deadline askAnother = Deadline.after(Duration.ZERO);
    private Deadline reconnect = Deadline.after(RECONNECT_AFTER);
    private @Nullable Refusal lastRefusal;
    private @Nullable String lastFailure;

    /// Whether some attempt may have taken effect, or may yet.
    private boolean unanswered;

    /// Whether it ended with a refusal that every other attempt gets too.
    private boolean refusedForGood;

    /// Whether its wait tells how long others at its endpoint will take.
    private boolean isTypical = true;

    /// Whether it is large, and no call like it has shown how fast the link is. Until then a copy
    /// might only slow it, so one is sent only if the last gateway has stopped.
    private boolean mayBeOnSlowLink;

    private @Nullable Kept kept;

    Race(Call call, boolean repeatable, Deadline deadline) {
      this.call = call;
      this.repeatable = repeatable;
      this.deadline = deadline;
    }

    Race startingAt(URI first) {
      gateways.take(first::equals, unused -> 0).ifPresent(gateway -> start(gateway, null));
      return this;
    }

    Answer run() {
      try {
        while (!deadline.passed()) {
          if (closed) {
            throw new Refusal(Reason.UNAVAILABLE, "the client is closed");
          }
          if (mayBeOnSlowLink && gateways.knowsUsualWait(call.endpoint())) {
            mayBeOnSlowLink = false;
            askAnother = askAnother.atMost(gateways.patience(call.endpoint()));
          }
          if (running.isEmpty() || (repeatable && (askAnother.passed() || isStalled()))) {
            startNext();
          }
          if (repeatable && isAllSilent()) {
            startAfresh();
          }
          Attempt ended = finished.take(deadline.atMost(TICK).remaining());
          Answer answer = ended == null ? null : settle(ended);
          if (answer != null) {
            return answer;
          }
        }
        throw timedOut();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Refusal(Reason.UNAVAILABLE, "interrupted while waiting for a gateway");
      } finally {
        unanswered |= !running.isEmpty();
        for (Attempt attempt : running) {
          attempt.response().cancel(true);
          release(attempt);
        }
        freshClients.forEach(Failover::closeSoon);
      }
    }

    private boolean isStalled() {
      if (running.size() != 1 && !mayBeOnSlowLink) {
        return false;
      }
      Attempt last = running.get(running.size() - 1);
      long waitedNanos = deadline.clock().nanos() - last.startNanos();
      return gateways.hasStalled(last.gateway(), call.endpoint())
          || (waitedNanos > Gateways.LEAST_PATIENCE.toNanos()
              && pulses.hasStopped(last.gateway(), gateways.all(), http));
    }

    /// Whether no gateway was left to ask for long.
    private boolean isAllSilent() {
      return reconnect.passed() && askAnother.passed() && !running.isEmpty();
    }

    private boolean isAsked(URI gateway) {
      return running.stream().anyMatch(attempt -> attempt.gateway().equals(gateway));
    }

    private boolean isWorthAsking(URI gateway) {
      return !call.isLarge()
          || running.isEmpty()
          || !uploads.isBackedUp(gateway, running.get(running.size() - 1).startNanos());
    }

    private boolean waitsAsLong(URI gateway) {
      long startNanos = running.get(0).startNanos();
      return crowds.waitsAsLong(gateway, call.endpoint(), startNanos, deadline.clock().nanos());
    }

    private void startNext() {
      resting.values().removeIf(Deadline::passed);
      boolean anyWillDo = running.isEmpty() || isStalled();
      take(gateway ->
              !isAsked(gateway)
                  && !resting.containsKey(gateway)
                  && isWorthAsking(gateway)
                  && (anyWillDo || !waitsAsLong(gateway)))
          .ifPresent(gateway -> start(gateway, null));
    }

    /// The JDK's client cannot be told to pass over its idle connections, which may be dead too.
    private void startAfresh() {
      HttpClient fresh = connect.get();
      freshClients.add(fresh);
      take(gateway -> true).ifPresent(gateway -> start(gateway, fresh));
    }

    private Optional<URI> take(Predicate<URI> allowed) {
      return gateways.take(allowed, gateway -> attempts.getOrDefault(gateway, 0));
    }

    private void start(URI gateway, @Nullable HttpClient fresh) {
      avoidRunning();
      attempts.merge(gateway, 1, Integer::sum);
      long start = deadline.clock().nanos();
      String token = token();
      var response =
          (fresh == null ? http : fresh)
              .sendAsync(call.to(gateway, token), BodyHandlers.ofByteArray());
      var attempt = new Attempt(gateway, response, start, fresh, token);
      running.add(attempt);
      crowds.began(gateway, call.endpoint(), start);
      if (call.isLarge()) {
        uploads.began(gateway);
      }
      var unused = response.whenComplete((answer, failure) -> finished.add(attempt));
      Duration quiet = reconnectAfter(call);
      mayBeOnSlowLink = call.isLarge() && !gateways.knowsUsualWait(call.endpoint());
      Duration patience = mayBeOnSlowLink ? quiet : gateways.patience(call.endpoint());
      askAnother = Deadline.after(patience.multipliedBy(running.size()));
      reconnect = Deadline.after(quiet.multipliedBy(1L << Math.min(freshClients.size(), 10)));
    }

    private void release(Attempt attempt) {
      URI gateway = attempt.gateway();
      crowds.ended(gateway, call.endpoint(), attempt.startNanos());
      gateways.release(gateway);
      if (call.isLarge()) {
        uploads.ended(gateway);
      }
    }

    private void avoidRunning() {
      running.forEach(attempt -> gateways.avoid(attempt.gateway()));
    }

    /// Returns the gateway's answer, or null if the call should go on without it.
    private @Nullable Answer settle(Attempt attempt) {
      URI gateway = attempt.gateway();
      running.remove(attempt);
      release(attempt);
      askAnother = Deadline.after(Duration.ZERO);
      HttpResponse<byte[]> response;
      try {
        response = attempt.response().join();
      } catch (CompletionException e) {
        failed(gateway, Objects.requireNonNullElse(e.getCause(), e));
        return null;
      }
      unreachable.remove(gateway);
      HttpClient fresh = attempt.fresh();
      if (fresh != null) {
        freshClients.remove(fresh);
        adopt(fresh);
      }
      boolean succeeded = response.statusCode() / 100 == 2;
      kept =
          response.headers().firstValue(Headers.KEPT).map(id -> new Kept(gateway, id)).orElse(null);
      if (isTypical && (succeeded || kept != null)) {
        Duration wait = Duration.ofNanos(deadline.clock().nanos() - attempt.startNanos());
        gateways.answered(gateway, call.endpoint(), wait);
      }
      if (call.isLarge() && (succeeded || kept != null)) {
        uploads.taken(gateway, deadline.clock().nanos());
      }
      if (succeeded) {
        return new Answer(gateway, response);
      }
      Refusal refusal = WireForm.refusal(response);
      unanswered |= response.statusCode() >= 500;
      // A token can expire while its request waits, and be renewed meanwhile.
      boolean isRenewed = response.statusCode() == 401 && !token().equals(attempt.token());
      if (!refusal.reason().retryable() && !isRenewed) {
        refusedForGood = WireForm.refusesEveryAttempt(response);
        throw refusal;
      }
      if (refusal.reason() == Reason.UNAVAILABLE) {
        gateways.avoid(gateway);
      }
      lastRefusal = refusal;
      refusalsSeen.incrementAndGet();
      int doublings =
          call.isLarge()
              ? Math.min(attempts.getOrDefault(gateway, 1) - 1, MOST_DOUBLINGS_OF_REST)
              : 0;
      resting.put(gateway, Deadline.after(retryAfter(response).multipliedBy(1L << doublings)));
      return null;
    }

    private void failed(URI gateway, Throwable cause) {
      gateways.avoid(gateway);
      resting.put(gateway, Deadline.after(REST_AFTER_FAILURE));
      lastFailure = "cannot reach %s: %s".formatted(gateway, describe(cause));
      boolean neverSent =
          cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
      unanswered |= !neverSent;
      if (!repeatable && !neverSent) {
        throw new Refusal(Reason.UNAVAILABLE, lastFailure + "; the request may have taken effect");
      }
      if (neverSent || cause instanceof SSLException) {
        unreachable.add(gateway);
      }
      // A wrong address or a stopped cluster is not worth a wait. An outage in mid-job is.
      if (unreachable.size() == gateways.count() && !gateways.everAnswered()) {
        String others = gateways.count() == 1 ? "" : ", and no other gateway either";
        throw new Refusal(Reason.UNAVAILABLE, lastFailure + others);
      }
    }

    private Refusal timedOut() {
      avoidRunning();
      if (lastRefusal != null) {
        return lastRefusal;
      }
      String silence = "no gateway answered within %s ms".formatted(call.timeout().toMillis());
      return new Refusal(
          Reason.UNAVAILABLE, lastFailure == null ? silence : silence + "; " + lastFailure);
    }
  }

  /// As late as a slow link may need, but in time for the new attempt to finish.
  static Duration reconnectAfter(Call call) {
    Duration slowest = RECONNECT_AFTER.plusSeconds(call.body().length() / SLOWEST_BYTES_A_SECOND);
    Duration latest = call.timeout().multipliedBy(3).dividedBy(4);
    return slowest.compareTo(latest) < 0 ? slowest : latest;
  }

  private static Duration retryAfter(HttpResponse<byte[]> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> seconds.matches("0*[1-9][0-9]{0,5}"))
        .map(seconds -> Duration.ofSeconds(Long.parseLong(seconds)))
        .orElse(REST_AFTER_FAILURE);
  }

  private static String describe(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    if (root instanceof UnresolvedAddressException) {
      return "unknown host";
    }
    String message = Objects.requireNonNullElse(root.getMessage(), "the connection was closed");
    if (failure instanceof ConnectException) {
      return "nothing is listening there";
    }
    return failure instanceof SSLException ? "TLS failed (" + message + ")" : message;
  }
}
