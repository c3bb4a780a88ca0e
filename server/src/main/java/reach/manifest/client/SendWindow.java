package reach.manifest.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Role;
import reach.manifest.Bulletin;
import reach.manifest.Layout;
import reach.runtime.Signal;
import reach.runtime.Timing;

/// Flow control between one node's writers and the replicas. It limits the bytes that the node has
/// sent and the replicas have yet to apply, to what they apply in a set time. Others wait, and
/// their tokens take turns.
///
/// The replicas' rate is measured on this window's own batches: the bytes that were ahead of one,
/// over the time that it took to be applied. So windows need not know of each other, and one with a
/// longer time is still open when one with a shorter time has closed. An empty window admits any
/// batch, so work never stops while the replicas advance.
public final class SendWindow {
  private final ManifestClient manifest;
  private final Traffic traffic;
  private final Role senders;
  private final Signal changed = new Signal();

  /// By round, and then by arrival. A token has at most one batch in a round.
  private final List<Permit> waiting = new ArrayList<>();

  private final PriorityQueue<Permit> unapplied =
      new PriorityQueue<>(Comparator.comparingLong(permit -> permit.snapshot));
  private long outstandingBytes;
  private double bytesPerMilli;
  private long round;
  private final Set<String> admittedInRound = new HashSet<>();

  /// A class of changes.
  public enum Traffic {
    /// Its least window lets a feed ride out a stall of the replicas.
    LIVE(3_000, 8 << 20),
    BULK(1_000, 512 << 10);

    /// The lag that it may cause, for which an unpinned plan waits.
    private final long lagMillis;

    /// For all senders together, whatever rate they have measured.
    private final long leastBytesPerShardNode;

    Traffic(long lagMillis, long leastBytesPerShardNode) {
      this.lagMillis = lagMillis;
      this.leastBytesPerShardNode = leastBytesPerShardNode;
    }
  }

  /// @param senders the role of the nodes that have such a window
  public SendWindow(ManifestClient manifest, Traffic traffic, Role senders) {
    this.manifest = manifest;
    this.traffic = traffic;
    this.senders = senders;
  }

  /// Waits until a batch may be sent. It refuses as `OVERLOADED` while a third of the time is left,
  /// so that a batch that is admitted has time to be saved.
  public Permit acquire(
      long bytes, String token, BooleanSupplier senderHasGone, Deadline deadline) {
    Deadline latest = deadline.atMost(deadline.remaining().dividedBy(3).multipliedBy(2));
    var permit = new Permit(bytes);
    enqueue(permit, token);
    long startNanos = manifest.scheduler().clock().nanos();
    try {
      while (true) {
        CompletableFuture<?> turn = changed.next();
        CompletableFuture<?> news = manifest.nextBulletin();
        if (tryAdmit(permit)) {
          return permit;
        }
        if (latest.passed() || senderHasGone.getAsBoolean()) {
          throw new Refusal(Reason.OVERLOADED, "the shards have yet to apply earlier batches");
        }
        manifest.scheduler().await(CompletableFuture.anyOf(turn, news), Timing.UPKEEP_PERIOD);
        permit.held = Duration.ofNanos(manifest.scheduler().clock().nanos() - startNanos);
      }
    } finally {
      synchronized (this) {
        waiting.remove(permit);
      }
      changed.fire();
    }
  }

  /// Empty if the batch would have to wait.
  public Optional<Permit> tryAcquire(long bytes) {
    var permit = new Permit(bytes);
    return tryAdmit(permit) ? Optional.of(permit) : Optional.empty();
  }

  /// Counts a batch that has waited once already.
  public synchronized Permit acquireNow(long bytes) {
    var permit = new Permit(bytes);
    admit(permit);
    return permit;
  }

  /// How many batches are held back.
  public synchronized int waiting() {
    return waiting.size();
  }

  private synchronized void enqueue(Permit permit, String token) {
    long lastRound =
        waiting.stream()
            .filter(other -> other.token.equals(token))
            .mapToLong(other -> other.round)
            .reduce(admittedInRound.contains(token) ? round : round - 1, Math::max);
    permit.token = token;
    permit.round = lastRound + 1;
    waiting.add(permit);
    waiting.sort(Comparator.comparingLong(each -> each.round));
  }

  private synchronized boolean tryAdmit(Permit permit) {
    Optional<Bulletin.Applied> applied = manifest.applied();
    release(
        applied
            .map(each -> traffic == Traffic.BULK ? each.forBulk() : each.forLive())
            .orElse(Long.MAX_VALUE));
    // Word of a batch is one round old when it comes, and the next comes a round later.
    long millis = traffic.lagMillis + 2 * applied.map(Bulletin.Applied::ageMillis).orElse(0L);
    long limit = Math.max(leastBytes(), (long) (bytesPerMilli * (double) millis));
    long ahead =
        waiting.stream().takeWhile(other -> !other.equals(permit)).mapToLong(p -> p.bytes).sum();
    boolean fits = outstandingBytes + ahead <= limit;
    if (fits) {
      endTurn(permit);
      waiting.remove(permit);
      admit(permit);
    }
    return fits;
  }

  private void endTurn(Permit permit) {
    if (permit.round > round) {
      round = permit.round;
      admittedInRound.clear();
    }
    admittedInRound.add(permit.token);
  }

  private long leastBytes() {
    Layout layout = manifest.layout();
    int replicas = Layout.COPIES * layout.sets().serving().size();
    return traffic.leastBytesPerShardNode
        * Math.min(replicas, layout.ring(Role.SHARD).size())
        / Math.max(1, layout.ring(senders).size());
  }

  private void admit(Permit permit) {
    outstandingBytes += permit.bytes;
    permit.bytesThrough = outstandingBytes;
    permit.admittedAtNanos = manifest.scheduler().clock().nanos();
  }

  /// Batches that are released together are timed by the earliest, so that a leap in what counts as
  /// applied does not pass for speed.
  private void release(long applied) {
    long now = manifest.scheduler().clock().nanos();
    long bytes = 0;
    long millis = 1;
    while (!unapplied.isEmpty() && unapplied.element().snapshot <= applied) {
      Permit done = unapplied.remove();
      outstandingBytes -= done.bytes;
      bytes = Math.max(bytes, done.bytesThrough);
      millis = Math.max(millis, Duration.ofNanos(now - done.admittedAtNanos).toMillis());
      bytesPerMilli = (double) bytes / (double) millis;
    }
  }

  /// One batch's room in the window. Closing it gives the room back, unless the batch was saved.
  public final class Permit implements AutoCloseable {
    private final long bytes;
    private String token = "";
    private long round;
    private Duration held = Duration.ZERO;

    /// Its own, and those that were outstanding when it was admitted.
    private long bytesThrough;

    private long admittedAtNanos;
    private long snapshot;

    private Permit(long bytes) {
      this.bytes = bytes;
    }

    /// How long the batch waited.
    public Duration held() {
      return held;
    }

    /// Keeps the room until the replicas have applied the new snapshot that holds the batch.
    public void savedIn(long snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public void close() {
      synchronized (SendWindow.this) {
        if (snapshot > 0) {
          unapplied.add(this);
        } else {
          outstandingBytes -= bytes;
        }
      }
      changed.fire();
    }
  }
}
