package reach.store.engine.write;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import reach.store.engine.read.ErasedHouseholds;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;

/// Knows the erasures before which no snapshot can be read any more. Only those households' days
/// may be merged away, since a backup of an earlier snapshot still has their pairs.
public final class ExpiredErasures {
  /// @param households how many were erased at or before the snapshot
  record Through(long snapshot, int households) {}

  private Map<Generation, Integer> counted = Map.of();
  private volatile Through known = new Through(0, 0);

  Through known() {
    return known;
  }

  /// For one thread at a time, which must keep the index's logs from being deleted.
  public void update(Index index) throws IOException {
    long snapshot = index.beforeLogs();
    if (snapshot == known.snapshot) {
      return;
    }
    Map<Generation, Integer> counts = new HashMap<>();
    int later = 0;
    for (Generation each : index.generations()) {
      if (each.first() <= index.totals().lastErasure()) {
        int count = counted.containsKey(each) ? counted.get(each) : ErasedHouseholds.in(each, 0);
        counts.put(each, count);
        later += count;
      }
    }
    counted = counts;
    known = new Through(snapshot, index.totals().erased() - later);
  }
}
