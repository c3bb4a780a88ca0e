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
/// The pool is also the lock of its queues.
public final class MemoryPool {
  private final LongSupplier limitBytes;
  private final Set<AdmissionQueue> withWaiters = new LinkedHashSet<>();
  private long heldBytes;

  public MemoryPool(long limitBytes) {
    this(() -> limitBytes);
  }

  /// @param limitBytes may change, but only the next change in a queue acts on that
  MemoryPool(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  public synchronized long heldBytes() {
    return heldBytes;
  }

  /// Whether a request that holds `held` may hold `total` instead.
  boolean fits(long held, long total) {
    return total <= held || heldBytes == held || heldBytes - held + total <= limitBytes.getAsLong();
  }

  void add(long bytes) {
    heldBytes += bytes;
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
