package reach.store;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/// Sums over some segments' pairs and days, by which two copies tell which of them to keep.
///
/// Release 0.7.0 harmed days in two ways. After a revert it could drop them, and a sweep then dated
/// the pairs anew. After a mend it could fall back to older ones, and the pairs expired early. A
/// sound copy beside the first kind of harm looks just like the second kind beside a sound copy. So
/// the copy whose pairs last longer is kept, unless the other [shows][#hasDaysDroppedBy] its harm.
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

  /// Of two that differ, just one does.
  public boolean givesWayTo(DayDigest other) {
    boolean harmed = other.hasDaysDroppedBy(this);
    return differsFrom(other)
        && (harmed == hasDaysDroppedBy(other) ? BY_WHAT_LASTS.compare(this, other) < 0 : harmed);
  }

  /// Whether it still has a day as a revert left it, and the other has fewer pairs of that day.
  private boolean hasDaysDroppedBy(DayDigest other) {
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
