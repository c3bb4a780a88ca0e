package reach.manifest.machine;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reach.base.Reason;
import reach.base.Refusal;

/// The words that each feed has left, by which it can tell what it has sent to this cluster even
/// after it has lost all of its own state.
final class FeedSigns {
  private static final int MOST_FEEDS = 1_000;
  private static final int SIGNS_EACH = 256;

  private final SortedMap<String, List<String>> byFeed;

  FeedSigns(Map<String, List<String>> stored) {
    byFeed = new TreeMap<>(stored);
  }

  /// The one that was noted last comes last.
  List<String> of(String feed) {
    return byFeed.getOrDefault(feed, List.of());
  }

  /// No feed is dropped for another, since one that has long been idle needs its signs most.
  void note(String feed, List<String> signs) {
    if (byFeed.size() >= MOST_FEEDS && !byFeed.containsKey(feed)) {
      throw new Refusal(Reason.TOO_LARGE, "the cluster keeps the signs of at most 1,000 feeds");
    }
    var all = new LinkedHashSet<>(of(feed));
    signs.forEach(all::addLast);
    byFeed.put(feed, all.stream().skip(Math.max(0, all.size() - SIGNS_EACH)).toList());
  }

  SortedMap<String, List<String>> stored() {
    return new TreeMap<>(byFeed);
  }
}
