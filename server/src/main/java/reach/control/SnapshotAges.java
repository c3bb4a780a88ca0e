package reach.control;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import reach.manifest.Progress;

/// Turns a replica's position into a lag in the catalog's time. A snapshot counts as made when a
/// round first saw it, so a new leader finds no lag at first.
final class SnapshotAges {
  /// Two days of rounds. A longer lag is taken for that long.
  private static final int MOST_KEPT = 400_000;

  private final NavigableMap<Long, Long> seenAtMillis = new TreeMap<>();
  private long nowMillis;

  void update(Progress progress) {
    nowMillis = progress.timeMillis();
    seenAtMillis.putIfAbsent(progress.snapshot(), nowMillis);
    seenAtMillis.headMap(progress.keptAfter(), true).clear();
    if (seenAtMillis.size() > MOST_KEPT) {
      seenAtMillis.pollFirstEntry();
    }
  }

  /// The age of the first snapshot after this one; 0 if there is none.
  long lagMillis(long snapshot) {
    Map.Entry<Long, Long> next = seenAtMillis.higherEntry(snapshot);
    return next == null ? 0 : nowMillis - next.getValue();
  }
}
