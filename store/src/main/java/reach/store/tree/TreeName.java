package reach.store.tree;

import java.util.Comparator;
import java.util.SortedMap;
import reach.change.Days;
import reach.store.record.Merge;

/// Which of a store's trees is meant. Those of days sort by their age.
///
/// @param number the load of staged pairs, the last snapshot of recent days, and otherwise 0
/// @param day the one that the batches of staged pairs named, and otherwise `NONE`
public record TreeName(Kind kind, long number, int day) implements Comparable<TreeName> {
  public static final TreeName LISTS = new TreeName(Kind.LISTS, 0, Days.NONE);
  public static final TreeName ROWS = new TreeName(Kind.ROWS, 0, Days.NONE);
  public static final TreeName DAYS = new TreeName(Kind.DAYS, 0, Days.NONE);

  private static final Comparator<TreeName> ORDER =
      Comparator.comparing(TreeName::kind)
          .thenComparingLong(TreeName::number)
          .thenComparingInt(TreeName::day);

  public enum Kind {
    /// Live pairs by segment.
    LISTS,
    /// Live pairs by household.
    ROWS,
    /// An open load's pairs, by segment.
    STAGED,
    /// The days of pairs that expire, from the generations that are trimmed.
    DAYS,
    /// What a later generation did to those, or all the parts of one snapshot.
    RECENT_DAYS
  }

  public static TreeName staged(long load, int day) {
    return new TreeName(Kind.STAGED, load, day);
  }

  public static TreeName recentDays(long lastSnapshot) {
    return new TreeName(Kind.RECENT_DAYS, lastSnapshot, Days.NONE);
  }

  /// The part of a map that is about one load.
  public static <V> SortedMap<TreeName, V> stagedUnder(long load, SortedMap<TreeName, V> trees) {
    return trees.subMap(staged(load, Days.NONE), staged(load, Integer.MAX_VALUE));
  }

  public boolean isStaged() {
    return kind == Kind.STAGED;
  }

  public boolean isRecentDays() {
    return kind == Kind.RECENT_DAYS;
  }

  public boolean holdsDays() {
    return kind == Kind.DAYS || kind == Kind.RECENT_DAYS;
  }

  /// Whether it has net changes, so that a removal cancels all that it has of a pair. The others
  /// are written without look-ups.
  public boolean isNet() {
    return kind == Kind.LISTS || kind == Kind.ROWS;
  }

  /// For days, this merges only the keys.
  public Merge merge() {
    return isNet() ? Merge.SUM : Merge.UNION;
  }

  @Override
  public int compareTo(TreeName other) {
    return ORDER.compare(this, other);
  }
}
