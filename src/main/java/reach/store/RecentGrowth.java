package reach.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/// What each of the newest snapshots added. Every gateway asks for that again and again, and here
/// it needs no decoding. Thread-safe.
final class RecentGrowth {
  private static final long MAX_PAIRS = 2_000_000;
  private static final int MAX_SNAPSHOTS = 10_000;

  /// @param segments the segment of each new pair
  /// @param households how many got their first pair
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Step(int[] segments, int households) {}

  private final Deque<Step> newestFirst = new ArrayDeque<>();
  private long newest;
  private long pairs;

  /// Adds the snapshots after `from`. Those before are forgotten if they do not lead up to it.
  synchronized void add(long from, List<Step> steps) {
    if (from != newest) {
      newestFirst.clear();
      pairs = 0;
    }
    newest = from + steps.size();
    for (Step step : steps) {
      newestFirst.addFirst(step);
      pairs += step.segments.length;
    }
    while (pairs > MAX_PAIRS || newestFirst.size() > MAX_SNAPSHOTS) {
      pairs -= newestFirst.removeLast().segments.length;
    }
  }

  /// The snapshots after `since` and up to `through`, if all are here.
  synchronized Optional<List<Step>> between(long since, long through) {
    if (since < newest - newestFirst.size() || through > newest) {
      return Optional.empty();
    }
    List<Step> found = new ArrayList<>();
    Iterator<Step> steps = newestFirst.iterator();
    for (long snapshot = newest; snapshot > since; snapshot--) {
      Step step = steps.next();
      if (snapshot <= through) {
        found.add(step);
      }
    }
    return Optional.of(found);
  }
}
