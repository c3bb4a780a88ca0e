package reach.manifest.machine;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reach.base.Reason;
import reach.base.Refusal;

/// The words that each feed has left, by which it can tell what it has sent to this cluster even
/// after it has lost all of its own state. The names of a team's feeds are alike up to their last
/// slash.
final class FeedSigns {
  private static final int MOST_FEEDS = 1_000;
  private static final int MOST_OF_A_TEAM = 100;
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
    if (!byFeed.containsKey(feed)) {
      checkRoomFor(feed);
    }
    var all = new LinkedHashSet<>(of(feed));
    signs.forEach(all::addLast);
    byFeed.put(feed, all.stream().skip(Math.max(0, all.size() - SIGNS_EACH)).toList());
  }

  private void checkRoomFor(String feed) {
    if (byFeed.size() >= MOST_FEEDS) {
      throw new Refusal(Reason.TOO_LARGE, "the cluster keeps the signs of at most 1,000 feeds");
    }
    String team = feed.substring(0, feed.lastIndexOf('/') + 1);
    if (!team.isEmpty()
        && byFeed.keySet().stream().filter(name -> name.startsWith(team)).count()
            >= MOST_OF_A_TEAM) {
      throw new Refusal(Reason.TOO_LARGE, "tokens with the same prefixes have at most 100 feeds");
    }
  }

  SortedMap<String, List<String>> stored() {
    return new TreeMap<>(byFeed);
  }
}
