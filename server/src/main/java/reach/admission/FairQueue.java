package reach.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Function;

/// Waiting requests, in a line for each token. The token with the fewest requests under way goes
/// first, and equals take turns. It is not thread-safe.
final class FairQueue<T> {
  private final Function<T, String> tokenOf;
  private final Comparator<T> order;

  /// None is empty. The token that has waited longest for its turn is first.
  private final SequencedMap<String, NavigableSet<T>> lines = new LinkedHashMap<>();

  private final Map<String, Integer> underWay = new HashMap<>();
  private int size;

  /// @param order of one token's requests
  FairQueue(Function<T, String> tokenOf, Comparator<T> order) {
    this.tokenOf = tokenOf;
    this.order = order;
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(T request) {
    lines.computeIfAbsent(tokenOf.apply(request), _ -> new TreeSet<>(order)).add(request);
    size++;
  }

  /// Does nothing unless the request waits.
  void remove(T request) {
    String token = tokenOf.apply(request);
    NavigableSet<T> line = lines.get(token);
    if (line != null && line.remove(request)) {
      size--;
      if (line.isEmpty()) {
        lines.remove(token);
      }
    }
  }

  /// The request whose turn it is. The queue must not be empty.
  T next() {
    return Collections.min(
            lines.entrySet(), Comparator.comparingInt(line -> underWay(line.getKey())))
        .getValue()
        .getFirst();
  }

  /// About how many go before a request, whether it waits or is yet to be added. Each other token
  /// gets as many turns as its own.
  int ahead(T request) {
    NavigableSet<T> own = lines.getOrDefault(tokenOf.apply(request), new TreeSet<>(order));
    boolean isLast = own.higher(request) == null;
    int before =
        isLast ? own.size() - (own.contains(request) ? 1 : 0) : own.headSet(request).size();
    int others = lines.values().stream().mapToInt(line -> Math.min(line.size(), before + 1)).sum();
    return before + others - Math.min(own.size(), before + 1);
  }

  /// The last request of the token that has most waiting. The queue must not be empty.
  T lastOfLongestLine() {
    return Collections.max(lines.reversed().values(), Comparator.comparingInt(NavigableSet::size))
        .getLast();
  }

  /// Counts a waiting request as under way until [#finish], and ends its token's turn.
  void start(T request) {
    String token = tokenOf.apply(request);
    remove(request);
    underWay.merge(token, 1, Integer::sum);
    NavigableSet<T> rest = lines.get(token);
    if (rest != null) {
      lines.putLast(token, rest);
    }
  }

  void finish(T request) {
    underWay.computeIfPresent(tokenOf.apply(request), (_, count) -> count > 1 ? count - 1 : null);
  }

  int underWay(String token) {
    return underWay.getOrDefault(token, 0);
  }
}
