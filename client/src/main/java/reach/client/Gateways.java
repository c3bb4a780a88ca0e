package reach.client;

import static reach.base.Checks.require;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import reach.base.Clock;
import reach.base.Deadline;

/// What a client has learned about its gateways: which are busy with its calls, whose turn it is,
/// which to avoid, and how long an answer usually takes.
final class Gateways {
  private static final String ADDRESS_RULE =
      "a gateway address looks like http://127.0.0.1:7400, not ";
  private static final Duration AVOID_FOR = Duration.ofSeconds(10);
  static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

  /// Patience in usual waits. A cluster that is slow for everyone must not be asked twice as much.
  static final int PATIENCE_FACTOR = 3;

  private static final int WAITS_AVERAGED = 8;

  /// With this many calls in flight, a gateway that works ends several in each usual wait.
  static final int CROWD = 8;

  /// The calls in flight on each gateway, with the one asked longest ago first.
  private final Map<URI, Integer> inFlight = new LinkedHashMap<>();

  private final Map<URI, Deadline> avoided = new HashMap<>();
  private final Map<String, Duration> usualWaits = new HashMap<>();

  /// When each gateway last answered, and when it last came to have a crowd of calls.
  private final Map<URI, Long> answeredAt = new HashMap<>();

  private final Map<URI, Long> crowdedAt = new HashMap<>();
  private final Clock clock;

  Gateways(List<URI> urls) {
    this(urls, Clock.SYSTEM);
  }

  Gateways(List<URI> urls, Clock clock) {
    this.clock = clock;
    require(!urls.isEmpty(), "no gateway address was given");
    for (URI url : urls) {
      require(
          url.getHost() != null || !String.valueOf(url.getAuthority()).contains("_"),
          "the host of %s has an underscore, which Java takes in no host's name; use an alias without one, or the IP address"
              .formatted(url));
      require(
          ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
              && url.getHost() != null
              && url.getQuery() == null
              && url.getFragment() == null,
          ADDRESS_RULE + url);
    }
    // Clients that start together must not all begin at the same gateway.
    List<URI> shuffled = new ArrayList<>(urls);
    Collections.shuffle(shuffled);
    shuffled.forEach(url -> inFlight.put(url, 0));
  }

  synchronized List<URI> all() {
    return List.copyOf(inFlight.keySet());
  }

  synchronized int count() {
    return inFlight.size();
  }

  /// Takes the best of the gateways that a call may ask, and counts the call against it until
  /// [#release]. A small gateway solves one plan at a time, so an idle one comes before a busy one.
  /// Equals take turns, which keeps their code compiled and their connections open.
  ///
  /// @param attempts how often this call has asked each; those asked least come first
  synchronized Optional<URI> take(Predicate<URI> allowed, ToIntFunction<URI> attempts) {
    avoided.values().removeIf(Deadline::passed);
    Optional<URI> best =
        inFlight.keySet().stream()
            .filter(allowed)
            .min(
                Comparator.comparingInt(attempts)
                    .thenComparing(avoided::containsKey)
                    .thenComparing(inFlight::get));
    best.ifPresent(this::countCall);
    return best;
  }

  private void countCall(URI gateway) {
    int calls = inFlight.getOrDefault(gateway, 0) + 1;
    inFlight.remove(gateway);
    inFlight.put(gateway, calls);
    if (calls == CROWD) {
      crowdedAt.put(gateway, clock.nanos());
    }
  }

  synchronized void release(URI gateway) {
    inFlight.merge(gateway, -1, Integer::sum);
  }

  synchronized void avoid(URI gateway) {
    avoided.put(gateway, Deadline.after(AVOID_FOR));
  }

  synchronized void answered(URI gateway, String endpoint, Duration wait) {
    avoided.remove(gateway);
    answeredAt.put(gateway, clock.nanos());
    usualWaits.merge(
        endpoint, wait, (usual, last) -> usual.plus(last.minus(usual).dividedBy(WAITS_AVERAGED)));
  }

  synchronized boolean knowsUsualWait(String endpoint) {
    return usualWaits.containsKey(endpoint);
  }

  /// How long to wait for one gateway before asking another as well.
  synchronized Duration patience(String endpoint) {
    Duration usual = usualWaits.getOrDefault(endpoint, Duration.ZERO);
    return Collections.max(List.of(LEAST_PATIENCE, usual.multipliedBy(PATIENCE_FACTOR)));
  }

  /// Whether a gateway has left a crowd of calls without one answer for a usual wait, while another
  /// has answered. That shows a pause sooner than any one call's [#patience] can.
  synchronized boolean hasStalled(URI gateway, String endpoint) {
    if (inFlight.getOrDefault(gateway, 0) < CROWD) {
      return false;
    }
    Duration usual = usualWaits.getOrDefault(endpoint, Duration.ZERO);
    long since = clock.nanos() - Math.max(LEAST_PATIENCE.toNanos(), usual.toNanos());
    long lately = clock.nanos() - LEAST_PATIENCE.toNanos() / 4;
    return crowdedAt.getOrDefault(gateway, since) - since <= 0
        && answeredAt.getOrDefault(gateway, since) - since <= 0
        && answeredAt.values().stream().anyMatch(at -> at - lately > 0);
  }

  synchronized boolean everAnswered() {
    return !usualWaits.isEmpty();
  }
}
