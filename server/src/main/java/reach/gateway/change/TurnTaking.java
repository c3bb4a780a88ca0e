package reach.gateway.change;

import java.time.Duration;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Exchange;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.client.ManifestClient;

/// Sees one change past the catalog's fences. It waits while overtaken changes have their turn, and
/// gets this one a turn before its sender is told that it was overtaken. Not thread-safe.
public final class TurnTaking {
  private final ManifestClient manifest;
  private final Exchange exchange;
  private final boolean waits;

  /// Spent on [work that is kept][#once], and on others' turns. Its own need not allow for that, or
  /// each would outlast the one before.
  private long heldMillis;

  TurnTaking(ManifestClient manifest, Exchange exchange) {
    this(manifest, exchange, true);
  }

  private TurnTaking(ManifestClient manifest, Exchange exchange, boolean waits) {
    this.manifest = manifest;
    this.exchange = exchange;
    this.waits = waits;
  }

  /// For a change that ends any turn in its way, as if it had waited that out.
  public static TurnTaking urgent(ManifestClient manifest, Exchange exchange) {
    return new TurnTaking(manifest, exchange, false);
  }

  /// Does work that a repeat will find done.
  public void once(Runnable work) {
    long startNanos = System.nanoTime();
    try {
      work.run();
    } finally {
      heldMillis += millisSince(startNanos);
    }
  }

  <T> T commit(ChangeRequest request, Function<ChangeRequest, T> attempt, Deadline deadline) {
    for (ChangeRequest next = request; ; ) {
      try {
        return attempt.apply(next);
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.OVERTAKEN) {
          throw refusal;
        }
        next = awaitTurn(next, deadline);
      }
    }
  }

  private ChangeRequest awaitTurn(ChangeRequest request, Deadline deadline) {
    long tookMillis = millisSince(exchange.arrivalNanos()) - heldMillis;
    long startNanos = System.nanoTime();
    for (ChangeRequest next = request; ; ) {
      deadline.check("the turn of other changes");
      if (exchange.senderHasGone()) {
        throw new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
      }
      long waitedMillis = waits ? millisSince(startNanos) : Integer.MAX_VALUE;
      var waiter = new Command.Waiter(next, tookMillis, waitedMillis);
      ManifestClient.Queued queued = manifest.queue(waiter, deadline);
      next = next.waitedAt() == null ? next.waitingSince(queued.mark()) : next;
      if (queued.verdict().refused() != Reason.STALE) {
        heldMillis += millisSince(startNanos);
        var _ = queued.verdict().orRefuse();
        return next;
      }
      // The change whose turn it is may be among those that wait for this one's room.
      exchange.yieldRoom();
    }
  }

  private static long millisSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis();
  }
}
