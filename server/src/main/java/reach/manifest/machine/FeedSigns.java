package reach.manifest.machine;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;

/// The words that each feed has left, by which it can tell what it has sent to this cluster even
/// after it has lost all of its own state. They are kept apart by their token's prefixes, since a
/// hash of a change would confirm a guess at another team's pairs.
final class FeedSigns {
  private static final int MOST_FEEDS = 1_000;
  private static final int MOST_OF_A_TEAM = 100;
  private static final int SIGNS_EACH = 256;

  /// @param prefixes distinct and ascending
  /// @param signs the one that was noted last comes last
  record Feed(String name, List<String> prefixes, List<String> signs) {
    private boolean liesWithin(Scope scope) {
      return prefixes.stream().allMatch(scope::covers);
    }
  }

  private final List<Feed> feeds;

  FeedSigns(List<Feed> stored) {
    feeds = new ArrayList<>(stored);
  }

  List<String> of(String name, Scope reader) {
    return named(name)
        .filter(feed -> feed.liesWithin(reader))
        .flatMap(feed -> feed.signs.stream())
        .distinct()
        .toList();
  }

  /// Whether signs that a reader may not see could be of its own segments.
  boolean withholds(String name, Scope reader) {
    return named(name)
        .anyMatch(feed -> !feed.liesWithin(reader) && !reader.narrow(feed.prefixes).isEmpty());
  }

  /// No feed is dropped for another, since one that has long been idle needs its signs most.
  void note(String name, List<String> prefixes, List<String> signs) {
    List<String> team = prefixes.stream().distinct().sorted().toList();
    Feed known = named(name).filter(feed -> feed.prefixes.equals(team)).findFirst().orElse(null);
    var all = new LinkedHashSet<String>();
    if (known == null) {
      checkRoomFor(team);
    } else {
      all.addAll(known.signs);
      feeds.remove(known);
    }
    signs.forEach(all::addLast);
    feeds.add(
        new Feed(name, team, all.stream().skip(Math.max(0, all.size() - SIGNS_EACH)).toList()));
  }

  private Stream<Feed> named(String name) {
    return feeds.stream().filter(feed -> feed.name.equals(name));
  }

  private void checkRoomFor(List<String> team) {
    if (feeds.size() >= MOST_FEEDS) {
      throw new Refusal(Reason.TOO_LARGE, "the cluster keeps the signs of at most 1,000 feeds");
    }
    if (!new Scope(team).isAll()
        && feeds.stream().filter(feed -> feed.prefixes.equals(team)).count() >= MOST_OF_A_TEAM) {
      throw new Refusal(Reason.TOO_LARGE, "tokens with the same prefixes have at most 100 feeds");
    }
  }

  List<Feed> stored() {
    return List.copyOf(feeds);
  }
}
