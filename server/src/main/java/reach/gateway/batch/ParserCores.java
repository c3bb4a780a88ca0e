package reach.gateway.batch;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/// Lends a few cores to the uploads that have something to parse, the oldest first. If they took
/// equal turns, a backlog would have all of them time out together, and be sent again.
///
/// An upload counts as younger the larger it is, so a live batch passes those of a bulk load.
final class ParserCores {
  private static final long NANOS_PER_BYTE = 1_000;

  private record Waiter(long rank, CompletableFuture<Void> granted) {}

  private final long originNanos = System.nanoTime();
  private final Queue<Waiter> waiting = new PriorityQueue<>(Comparator.comparingLong(Waiter::rank));
  private int free;

  ParserCores(int cores) {
    free = cores;
  }

  /// Completes when the upload has a core, which it must [#release].
  ///
  /// @param bytes its length, as far as that is known
  synchronized CompletableFuture<Void> acquire(long arrivalNanos, long bytes) {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(null);
    }
    var waiter =
        new Waiter(arrivalNanos - originNanos + NANOS_PER_BYTE * bytes, new CompletableFuture<>());
    waiting.add(waiter);
    return waiter.granted;
  }

  synchronized boolean areAllTaken() {
    return free == 0;
  }

  synchronized void release() {
    Waiter next = waiting.poll();
    if (next == null) {
      free++;
    } else {
      next.granted.complete(null);
    }
  }
}
