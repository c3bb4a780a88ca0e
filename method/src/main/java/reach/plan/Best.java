package reach.plan;

import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;

/// Keeps the first `count` in some order, of any number of values that it is offered.
public final class Best {
  private final int count;
  private final IntComparator order;
  private final IntHeapPriorityQueue worstFirst;

  public Best(int count, IntComparator order) {
    this.count = count;
    this.order = order;
    worstFirst = new IntHeapPriorityQueue(order.reversed());
  }

  public void offer(int value) {
    if (wants(value)) {
      if (worstFirst.size() == count) {
        worstFirst.dequeueInt();
      }
      worstFirst.enqueue(value);
    }
  }

  /// Whether it would keep a value. If not, it will never keep that one or a later one.
  public boolean wants(int value) {
    return worstFirst.size() < count
        || (count > 0 && order.compare(value, worstFirst.firstInt()) < 0);
  }

  /// Removes them, and returns them in order.
  public int[] take() {
    int[] best = new int[worstFirst.size()];
    for (int i = best.length - 1; i >= 0; i--) {
      best[i] = worstFirst.dequeueInt();
    }
    return best;
  }
}
