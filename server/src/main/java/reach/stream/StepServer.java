package reach.stream;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.LongPoll;

/// A shard node's part in the stream. It serves its own replicas' steps, and as a relay it merges
/// those of a section's groups.
///
/// It keeps no subscriptions, only [Feed]s as a cache. A reader that no feed can serve gets a new
/// one, and joins the others when it has caught up with them.
public final class StepServer implements AutoCloseable {
  private static final int MAX_FEEDS_PER_SECTION = 8;

  private final StreamRoutes routes;
  private final LocalReplicas replicas;
  private final Map<Groups, List<Feed>> feeds = new LinkedHashMap<>();
  private boolean closed;

  private StepServer(StreamRoutes routes, LocalReplicas replicas) {
    this.routes = routes;
    this.replicas = replicas;
  }

  public static StepServer start(StreamRoutes routes, LocalReplicas replicas) {
    var server = new StepServer(routes, replicas);
    routes.hedger().transport().serve(StepRequest.TO_REPLICA, server::answer);
    routes.hedger().transport().serve(StepRequest.TO_RELAY, server::answer);
    return server;
  }

  private byte[] answer(byte[] message, Deadline deadline) {
    StepRequest request = StepRequest.read(message);
    Groups section = request.section();
    var _ = routes.setOf(section);
    require(request.after() >= 0, "no such snapshot");
    Deadline hold = LongPoll.holdUntil(request.after(), request.wanted(), deadline);
    List<byte[]> steps = List.of();
    while (steps.isEmpty() && !hold.passed()) {
      steps = feedFor(request).read(request, hold.remaining());
    }
    if (steps.isEmpty()) {
      LongPoll.refuseIfDue(request.after(), request.wanted());
    }
    return StepReply.write(section, steps);
  }

  /// Prefers the feed that is furthest on, so that the others fall idle.
  private synchronized Feed feedFor(StepRequest request) {
    if (closed) {
      throw new Refusal(Reason.UNAVAILABLE, "the node is stopping");
    }
    List<Feed> known = feeds.computeIfAbsent(request.section(), _ -> new ArrayList<>());
    known.removeIf(Feed::isClosed);
    return known.stream()
        .filter(feed -> feed.canServe(request))
        .max(Comparator.comparingLong(Feed::end))
        .orElseGet(() -> open(request, known));
  }

  private Feed open(StepRequest request, List<Feed> known) {
    if (known.size() >= MAX_FEEDS_PER_SECTION) {
      // Closing one that is awaited would only make its readers open another.
      known.stream()
          .filter(feed -> !feed.isAwaited())
          .min(Comparator.comparing(Feed::untilIdle))
          .orElseThrow(() -> new Refusal(Reason.OVERLOADED, "too many readers want other steps"))
          .close();
    }
    Groups section = request.section();
    Shares shares = Shares.of(section, routes.setOf(section).size());
    var feed =
        new Feed(
            routes.scheduler(),
            request,
            shares,
            onReady ->
                section.size() == 1
                    ? new ReplicaSteps(replicas, request, shares, onReady)
                    : new Merger(
                        routes,
                        replicas,
                        section.oneByOne(),
                        routes.relayTurn(),
                        request.after(),
                        onReady));
    known.add(feed);
    // Sections change as groups move.
    feeds.values().removeIf(some -> some.stream().allMatch(Feed::isClosed));
    return feed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    feeds.values().forEach(some -> some.forEach(Feed::close));
  }
}
