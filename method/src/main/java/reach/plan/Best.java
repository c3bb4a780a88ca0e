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
    if (worstFirst.size() < count) {
      worstFirst.enqueue(value);
    } else if (count > 0 && order.compare(value, worstFirst.firstInt()) < 0) {
      worstFirst.dequeueInt();
      worstFirst.enqueue(value);
    }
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
