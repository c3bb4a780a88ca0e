package reach.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/// The memory that several queues share, so that their budgets can add up to more than there is.
/// Only a request that is larger than the whole pool exceeds it, and that one is alone in it.
///
/// Requests wait to grow with what they hold, so they could fill the pool and all wait for each
/// other. A part of it, the headroom, is therefore kept for the oldest plan, which can then always
/// end. This is the banker's algorithm with one customer. See journal/one-order-of-arrival.md.
///
/// The pool is also the lock of its queues.
public final class MemoryPool {
  private final LongSupplier limitBytes;
  private final long mostHeadroomBytes;
  private final Set<AdmissionQueue> withWaiters = new LinkedHashSet<>();
  private long heldBytes;

  /// The part of [#heldBytes] that the headroom's owner holds.
  private long ownedBytes;

  /// @param limitBytes may change, but only the next change in a queue acts on that
  /// @param mostHeadroomBytes the most that one plan may hold; a small pool keeps half of itself
  public MemoryPool(LongSupplier limitBytes, long mostHeadroomBytes) {
    this.limitBytes = limitBytes;
    this.mostHeadroomBytes = mostHeadroomBytes;
  }

  public long limitBytes() {
    return limitBytes.getAsLong();
  }

  public synchronized long heldBytes() {
    return heldBytes;
  }

  /// Whether a request that holds `held` may hold `total` instead.
  boolean fits(long held, long total) {
    return total <= held || heldBytes == held || heldBytes - held + total <= limitBytes();
  }

  /// The same, if the headroom must stay free for its owner.
  boolean fitsBesideHeadroom(long held, long total) {
    long limit = limitBytes();
    long keptFree = Math.max(0, Math.min(mostHeadroomBytes, limit / 2) - ownedBytes);
    return total <= held || heldBytes - held + total <= limit - keptFree;
  }

  void add(long bytes) {
    heldBytes += bytes;
  }

  void addOwned(long bytes) {
    ownedBytes += bytes;
  }

  /// Grants all that can be granted after a change in one queue. The class that holds least chooses
  /// first.
  void dispatch(AdmissionQueue changed) {
    withWaiters.add(changed);
    List<AdmissionQueue> queues = new ArrayList<>(withWaiters);
    queues.sort(Comparator.comparingLong(AdmissionQueue::heldBytes));
    for (AdmissionQueue queue : queues) {
      if (!queue.grantInOrder()) {
        withWaiters.remove(queue);
      }
    }
  }
}
