package reach.store.query;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import reach.store.PairBuffer;

/// A node's idle buffers. A scan is too short to repay growing one. The last to be given back is
/// taken first, as it may still be in the processor's cache. Thread-safe.
final class BufferPool {
  private static final int MOST_KEPT_PAIRS = 1 << 19;

  private static final Deque<PairBuffer> IDLE = new ConcurrentLinkedDeque<>();

  private BufferPool() {}

  /// An empty buffer.
  static PairBuffer take() {
    PairBuffer idle = IDLE.pollFirst();
    return idle == null ? new PairBuffer() : idle;
  }

  /// No thread may use the buffer afterwards.
  static void giveBack(PairBuffer buffer) {
    if (buffer.values.length <= MOST_KEPT_PAIRS) {
      buffer.clear(0);
      IDLE.addFirst(buffer);
    }
  }
}
