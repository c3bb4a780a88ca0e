package reach.client;

import static reach.base.Checks.require;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import reach.base.Deadline;

/// What a client has learned about its gateways: whose turn it is, which to avoid, and how long an
/// answer usually takes.
final class Gateways {
  private static final Duration AVOID_FOR = Duration.ofSeconds(10);
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

  /// Patience in usual waits. A cluster that is slow for everyone must not be asked twice as much.
  private static final int PATIENCE_FACTOR = 3;

  private static final int WAITS_AVERAGED = 8;

  private final List<URI> all;
  private final Map<URI, Deadline> avoided = new HashMap<>();
  private final Map<String, Duration> usualWaits = new HashMap<>();
  private int turn;

  Gateways(List<URI> urls) {
    require(!urls.isEmpty(), "no gateway address was given");
    for (URI url : urls) {
      require(
          ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
              && url.getHost() != null
              && url.getQuery() == null
              && url.getFragment() == null,
          "a gateway address looks like http://127.0.0.1:7400, not " + url);
    }
    this.all = urls.stream().distinct().toList();
    this.turn = ThreadLocalRandom.current().nextInt(all.size());
  }

  /// Every gateway, in the order that the next call should try them.
  synchronized List<URI> next() {
    avoided.values().removeIf(Deadline::passed);
    List<URI> order = new ArrayList<>(all);
    order.sort(Comparator.comparing(avoided::containsKey));
    turn = (turn + 1) & Integer.MAX_VALUE;
    int trusted = all.size() - avoided.size();
    Collections.rotate(trusted == 0 ? order : order.subList(0, trusted), turn);
    return order;
  }

  synchronized void avoid(URI gateway) {
    avoided.put(gateway, Deadline.after(AVOID_FOR));
  }

  synchronized void answered(URI gateway, String endpoint, Duration wait) {
    avoided.remove(gateway);
    usualWaits.merge(
        endpoint, wait, (usual, last) -> usual.plus(last.minus(usual).dividedBy(WAITS_AVERAGED)));
  }

  /// How long to wait for one gateway before asking another as well.
  synchronized Duration patience(String endpoint) {
    Duration usual = usualWaits.getOrDefault(endpoint, Duration.ZERO);
    return Collections.max(List.of(LEAST_PATIENCE, usual.multipliedBy(PATIENCE_FACTOR)));
  }

  synchronized boolean everAnswered() {
    return !usualWaits.isEmpty();
  }
}
