package reach.store;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reach.change.Days;

/// Sums over some segments' pairs and days, by which copies tell which of them to keep.
///
/// Release 0.7.0 harmed days in two ways. After a revert it could drop them, and a sweep then dated
/// the pairs anew. After a mend it could fall back to older ones, and the pairs expired early. A
/// sound copy beside the first kind of harm looks just like the second kind beside a sound copy. So
/// [evidence][#refutes] decides first, then [hidden days][#outweighs], then a majority, and then
/// whose pairs last longest.
///
/// @param byDay how many pairs have each day, or would if 0.7.0 had not hidden it
/// @param exposed those among them that are [exposed][reach.store.days.DayLookup#exposedDay]. It
///   depends on a copy's merges.
/// @param undated how many pairs read as having no day
/// @param hash the sum of a hash of each pair's segment, [bucket][HouseholdNumbers] and day. It is
///   equal in copies that hold the same.
public record DayDigest(
    Map<Integer, Long> byDay, Map<Integer, Long> exposed, long undated, long hash) {
  public static final DayDigest EMPTY = new DayDigest(Map.of(), Map.of(), 0, 0);

  private static final Comparator<DayDigest> BY_WHAT_LASTS =
      Comparator.comparingLong(DayDigest::pairs)
          .thenComparingLong(digest -> -digest.undated)
          .thenComparingLong(DayDigest::days)
          .thenComparingLong(DayDigest::hash);

  public DayDigest plus(DayDigest other) {
    return new DayDigest(
        sum(byDay, other.byDay),
        sum(exposed, other.exposed),
        undated + other.undated,
        hash + other.hash);
  }

  public boolean differsFrom(DayDigest other) {
    return hash != other.hash;
  }

  /// The copy that the others should be made from. It does not depend on their order.
  ///
  /// @param unrefuted those that no other [refutes][#refutes] in any segment
  public static DayDigest soundestOf(List<DayDigest> all, List<DayDigest> unrefuted) {
    List<DayDigest> credible = unrefuted.isEmpty() ? all : unrefuted;
    List<DayDigest> candidates =
        credible.stream()
            .filter(each -> credible.stream().noneMatch(other -> other.outweighs(each)))
            .toList();
    DayDigest longest = Collections.max(candidates, BY_WHAT_LASTS);
    return candidates.stream()
        .filter(each -> 2 * all.stream().filter(each::hasTheVoteOf).count() > all.size())
        .filter(agreed -> !longest.hasRenewalsBeyond(agreed))
        .max(BY_WHAT_LASTS)
        .orElse(longest);
  }

  /// Whether the two are alike, but for days that the other hides.
  public boolean hasTheVoteOf(DayDigest other) {
    return !differsFrom(other) || (undated < other.undated && byDay.equals(other.byDay));
  }

  /// Whether the other hides the days of more pairs than the two otherwise differ in. Then this one
  /// is the less harmed, whichever is right about the rest. It must show no sign of lost renewals,
  /// since those never come back, and hidden days may.
  private boolean outweighs(DayDigest other) {
    long disputed = Math.max(pairsBeyond(other), other.pairsBeyond(this));
    boolean fellBack = pairsBeyond(other) > 0 && lastDayBeyond(other) < other.lastDayBeyond(this);
    return other.undated - undated > disputed && !fellBack && !other.hasRenewalsBeyond(this);
  }

  /// Whether the latest pairs that it alone has are of several days, which no one sweep gives.
  private boolean hasRenewalsBeyond(DayDigest other) {
    int lacking = other.lastDayBeyond(this);
    return byDay.keySet().stream()
            .filter(day -> day > lacking && exceeds(byDay, other.byDay, day))
            .count()
        > 1;
  }

  /// The last day of which it has more pairs than the other.
  private int lastDayBeyond(DayDigest other) {
    return byDay.keySet().stream()
        .filter(day -> exceeds(byDay, other.byDay, day))
        .reduce(Days.NONE, Math::max);
  }

  /// How many of its pairs, at least, the other lacks or has with another day.
  private long pairsBeyond(DayDigest other) {
    return byDay.entrySet().stream()
        .mapToLong(day -> Math.max(0, day.getValue() - other.byDay.getOrDefault(day.getKey(), 0L)))
        .sum();
  }

  /// Whether one of its segments might [refute][#refutes] the other. The sums need not show it.
  public boolean mayRefute(DayDigest other) {
    return !exposed.isEmpty() && !byDay.equals(other.byDay);
  }

  /// Whether it still has a day as a revert left it, and the other has fewer pairs of that day.
  /// That proves the other harmed, but only between digests of one segment.
  public boolean refutes(DayDigest other) {
    return exposed.keySet().stream()
        .anyMatch(day -> exceeds(exposed, other.exposed, day) && exceeds(byDay, other.byDay, day));
  }

  private long pairs() {
    return byDay.values().stream().mapToLong(Long::longValue).sum();
  }

  private long days() {
    return byDay.entrySet().stream().mapToLong(each -> each.getKey() * each.getValue()).sum();
  }

  private static boolean exceeds(Map<Integer, Long> one, Map<Integer, Long> other, int day) {
    return one.getOrDefault(day, 0L) > other.getOrDefault(day, 0L);
  }

  private static Map<Integer, Long> sum(Map<Integer, Long> one, Map<Integer, Long> other) {
    var both = new TreeMap<>(one);
    other.forEach((day, pairs) -> both.merge(day, pairs, Long::sum));
    return both;
  }
}
