package reach.store.run;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;

/// The pages of one run that the disk was asked for so lately that they should still be cached.
/// Asking again costs a call to the system, and plans read the same pages over and over. A wrong
/// answer only makes a reader wait for one page by itself. Thread-safe.
final class AskedPages {
  private final AtomicLong ofAllRuns;
  private final long period;
  private final BitSet asked = new BitSet(0);
  private long lap;

  /// @param ofAllRuns counts the pages that the node has asked for
  /// @param period all is forgotten each time that count has grown by this many
  AskedPages(AtomicLong ofAllRuns, long period) {
    this.ofAllRuns = ofAllRuns;
    this.period = period;
  }

  /// Notes the pages in `[from, to)`, and says whether any is new.
  synchronized boolean add(int from, int to) {
    long now = ofAllRuns.get() / period;
    if (now != lap) {
      lap = now;
      asked.clear();
    }
    if (asked.nextClearBit(from) >= to) {
      return false;
    }
    asked.set(from, to);
    ofAllRuns.addAndGet(to - from);
    return true;
  }
}
