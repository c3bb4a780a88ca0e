package reach.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import reach.base.Deadline;

/// Tells a gateway that has stopped from one that is working on a slow call, by asking whether it
/// serves HTTP at all. All of a client's calls share the answers.
final class Pulses {
  private static final Duration SILENT_AFTER = Duration.ofSeconds(1);
  private static final Duration ASKED_EVERY = Duration.ofMillis(500);

  private record Probe(CompletableFuture<?> answer, Deadline stale, Deadline late) {
    boolean isSilent() {
      return !answer.isDone() && late.passed();
    }

    boolean isAnswered() {
      return answer.isDone() && !answer.isCompletedExceptionally();
    }
  }

  private final Map<URI, Probe> probes = new HashMap<>();

  /// Whether a gateway is silent while another answers. If all are slow, a second call would only
  /// add to their load. Call it again and again, as it never waits.
  synchronized boolean hasStopped(URI gateway, List<URI> all, HttpClient http) {
    return all.size() > 1
        && probe(gateway, http).isSilent()
        && all.stream()
            .filter(Predicate.not(gateway::equals))
            .anyMatch(other -> probe(other, http).isAnswered());
  }

  private Probe probe(URI gateway, HttpClient http) {
    Probe last = probes.get(gateway);
    if (last == null || (last.answer.isDone() && last.stale.passed())) {
      var request = Call.at(gateway, "/healthz").timeout(SILENT_AFTER.multipliedBy(2)).build();
      last =
          new Probe(
              http.sendAsync(request, BodyHandlers.discarding()),
              Deadline.after(ASKED_EVERY),
              Deadline.after(SILENT_AFTER));
      probes.put(gateway, last);
    }
    return last;
  }
}
