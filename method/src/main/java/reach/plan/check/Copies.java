package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import reach.plan.pick.Shortlist;
import reach.sketch.Lists;

/// Tells segments from their near copies, by their columns. It reads nothing.
///
/// It is a similarity join with a prefix filter. A column's *prefix* is the half of its households
/// that the fewest columns hold. Copies share a sixth of their households even there, so the
/// households that are in thousands of columns are never followed.
final class Copies {
  /// Two columns are copies if they share more than this part of the longer.
  private static final double SHARED = 2 / 3.0;

  /// Households that more columns hold count as equally common.
  private static final int MOST_HOLDERS = 127;

  private final int[][] columns;

  /// For each household, how many of the columns hold it.
  private final int[] holders;

  /// For each household, the originals that have it in their prefixes. Each list has room for all
  /// its holders, and is filled up to its place in `ends`.
  private final Lists originals;

  private final int[] ends;

  /// For each original, what its prefix shares with the one that is being tested.
  private final int[] shared;

  /// For each household, one more than the last column that it was marked for.
  private final int[] marks;

  private Copies(int[][] columns, int households) {
    this.columns = columns;
    holders = new int[households];
    Arrays.stream(columns).forEach(column -> Peeling.change(holders, column, 1));
    originals = Lists.ofLengths(holders);
    ends = originals.starts().clone();
    shared = new int[columns.length];
    marks = new int[households];
  }

  /// Whether some listed segments are at least this many, counting copies once. They are taken by
  /// name, so no numbering matters.
  static boolean areAtLeast(Shortlist list, int[] segments, int wanted) {
    if (segments.length < wanted) {
      return false;
    }
    int[] places = Arrays.stream(segments).map(list::placeOf).toArray();
    IntArrays.quickSort(places, list.byName);
    int[][] columns = Arrays.stream(places).mapToObj(list::column).toArray(int[][]::new);
    return areAtLeast(columns, list.sample.numbered(), wanted);
  }

  /// Whether so many columns are no copy of an earlier one that counts.
  static boolean areAtLeast(int[][] columns, int households, int wanted) {
    var copies = new Copies(columns, households);
    int missing = wanted;
    for (int at = 0; missing > 0 && missing <= columns.length - at; at++) {
      missing -= copies.keepIfOriginal(at) ? 1 : 0;
    }
    return missing <= 0;
  }

  private boolean keepIfOriginal(int at) {
    int[] prefix = prefixOf(columns[at]);
    int[] entries = originals.entries();
    IntArrayList close = new IntArrayList();
    int least = (int) ((SHARED - 0.5) * columns[at].length) + 1;
    Arrays.fill(shared, 0, at, 0);
    for (int household : prefix) {
      for (int i = originals.start(household), end = ends[household]; i < end; i++) {
        if (++shared[entries[i]] == least) {
          close.add(entries[i]);
        }
      }
    }
    if (!close.isEmpty() && isCopyOfAny(at, close)) {
      return false;
    }
    for (int household : prefix) {
      entries[ends[household]++] = at;
    }
    return true;
  }

  private int[] prefixOf(int[] column) {
    int[] byHolders = new int[MOST_HOLDERS + 1];
    for (int household : column) {
      byHolders[Math.min(MOST_HOLDERS, holders[household])]++;
    }
    int most = 0;
    int length = 0;
    while (2 * length < column.length) {
      length += byHolders[++most];
    }
    int[] prefix = new int[length];
    for (int i = 0, kept = 0; kept < length; i++) {
      prefix[kept] = column[i];
      kept += Math.min(MOST_HOLDERS, holders[column[i]]) <= most ? 1 : 0;
    }
    return prefix;
  }

  private boolean isCopyOfAny(int at, IntArrayList others) {
    for (int household : columns[at]) {
      marks[household] = at + 1;
    }
    return others.intStream().anyMatch(other -> sharesMarked(at, columns[other]));
  }

  private boolean sharesMarked(int at, int[] other) {
    int both = 0;
    for (int household : other) {
      both += marks[household] == at + 1 ? 1 : 0;
    }
    return both > SHARED * Math.max(columns[at].length, other.length);
  }
}
