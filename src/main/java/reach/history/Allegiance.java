package reach.history;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.host.Host;
import reach.host.Loop;
import reach.host.Peers;
import reach.host.Versioned;
import reach.manifest.History;
import reach.rpc.Transport;

/// The history that one node follows. A blank disk takes the catalog's. Any other keeps its own,
/// and says so if the catalog's differs; safety rests on [#transport], not on noticing in time.
public final class Allegiance implements AutoCloseable {
  /// Answered by every node with [Followed].
  static final String FOLLOWED = "history.followed";

  private static final Logger LOG = LoggerFactory.getLogger(Allegiance.class);
  private static final Duration UNSETTLED_PERIOD = Duration.ofMillis(50);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String SEE = " See docs/catalog.md, \"Histories\".";

  /// @param id empty if the node follows none
  record Followed(String id) {}

  /// Finds the newest snapshot that any replica on this node's disk holds.
  @FunctionalInterface
  public interface StoredSnapshot {
    long find() throws IOException;
  }

  private final Host host;
  private final Marks follows;
  private final Marks next;
  private final Peers voters;
  private final Loop loop;
  private final CompletableFuture<String> followed = new CompletableFuture<>();

  /// What the replicas held at the start, if that kept the disk from moving on.
  private long strandedAt;

  private volatile Optional<String> obstacle = Optional.empty();

  private Allegiance(Host host) {
    this.host = host;
    follows = Marks.of(host, "follows");
    next = Marks.of(host, "next");
    voters = new Peers(host.transport(), host.scheduler());
    loop = Loop.onEveryNode(host, "history");
  }

  /// Call this before any role starts. It does not wait for other nodes.
  public static Allegiance start(Host host, StoredSnapshot stored) throws IOException {
    var node = new Allegiance(host);
    node.moveOn(stored);
    node.follows.list().stream().findFirst().ifPresent(node.followed::complete);
    host.transport()
        .serve(FOLLOWED, (_, _) -> Versioned.write(new Followed(node.followed.getNow(""))));
    node.loop.start(node::step);
    return node;
  }

  /// What the node's roles must call and serve through.
  public Transport transport() {
    return transport(_ -> {});
  }

  Transport transport(Consumer<String> guard) {
    return new HistoryTransport(host.transport(), followed, guard);
  }

  /// Why this node cannot take part until an operator steps in.
  public Optional<String> obstacle() {
    return obstacle;
  }

  private void moveOn(StoredSnapshot stored) throws IOException {
    for (String mark : next.list()) {
      int dash = mark.indexOf('-');
      long newest = stored.find();
      if (newest <= Long.parseLong(mark.substring(dash + 1))) {
        follows.set(mark.substring(0, dash));
        next.remove(mark);
      } else {
        strandedAt = newest;
      }
    }
  }

  private Duration step() throws IOException {
    var call = new Peers.Call(Founder.NEWS, new byte[0], PATIENCE, host.scheduler().after(TIMEOUT));
    try {
      hear(Versioned.read(voters.askOne(host.config().voters(), call), Founder.News.class));
    } catch (Refusal noLeader) {
      LOG.debug("no news of the history: {}", noLeader.detail());
      // The voters may be restarting on other disks, so what they last said no longer stands.
      report(Optional.empty());
    }
    int nodes = host.config().founders().size();
    return followed.isDone() ? PERIOD.plusMillis(10L * nodes) : UNSETTLED_PERIOD.plusMillis(nodes);
  }

  private void hear(Founder.News news) throws IOException {
    History current = news.history();
    if (current != null || followed.isDone()) {
      String id = current == null ? followed.resultNow() : followed.getNow(current.id());
      follows.set(id);
      followed.complete(id);
    }
    report(current == null ? blankCatalog(news) : compare(current));
  }

  private static Optional<String> blankCatalog(Founder.News news) {
    return Optional.ofNullable(news.survivor())
        .map(
            "the catalog has lost its data, and will not start afresh because %s still holds some of the cluster's. Restore the voters' disks, or empty every node's and load the data again."
                ::formatted);
  }

  private Optional<String> compare(History current) throws IOException {
    String id = followed.resultNow();
    if (current.id().equals(id)) {
      return Optional.empty();
    }
    Optional<History.Ancestor> shared = current.ancestor(id);
    if (shared.isEmpty()) {
      return Optional.of(
          "%s belongs to history %s, but the catalog is in %s. To give up the node's data, empty its data folder and restart it."
              .formatted(host.name(), id, current.id()));
    }
    long through = shared.get().throughSnapshot();
    next.set(current.id() + "-" + through);
    return Optional.of(
        strandedAt > through
            ? "%s holds snapshot %d, but the catalog lost everything after snapshot %d. To give up its replicas, stop it, move its data/shards folder away and start it."
                .formatted(host.name(), strandedAt, through)
            : "the catalog has accepted a loss and goes on from snapshot %d. Restart %s."
                .formatted(through, host.name()));
  }

  private void report(Optional<String> cause) {
    Optional<String> message = cause.map(text -> text + SEE);
    if (!message.equals(obstacle)) {
      message.ifPresent(LOG::error);
    }
    obstacle = message;
  }

  @Override
  public void close() {
    loop.close();
  }
}
