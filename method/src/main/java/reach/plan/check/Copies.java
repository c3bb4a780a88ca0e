package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import reach.plan.pick.Shortlist;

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

  /// For each household, how many of the columns hold it, up to [#MOST_HOLDERS].
  private final byte[] holders;

  /// For each household, how many originals have it in their prefixes, and then those. Each list
  /// has room for all its holders.
  private final int[] originals;

  private final int[] starts;

  /// For each original, what its prefix shares with the one that is being tested.
  private final int[] shared;

  /// For each household, one more than the last column that it was marked for.
  private final int[] marks;

  private Copies(int[][] columns, int households) {
    this.columns = columns;
    holders = new byte[households];
    starts = new int[households];
    Arrays.stream(columns).forEach(column -> Peeling.change(starts, column, 1));
    int end = 0;
    for (int household = 0; household < households; household++) {
      int count = starts[household];
      holders[household] = (byte) Math.min(MOST_HOLDERS, count);
      starts[household] = end;
      end += count + 1;
    }
    originals = new int[end];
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
    int[] counts = new int[prefix.length];
    // These loops are as short as can be, so that many cache misses overlap.
    for (int i = 0; i < prefix.length; i++) {
      prefix[i] = starts[prefix[i]];
    }
    for (int i = 0; i < prefix.length; i++) {
      counts[i] = originals[prefix[i]];
    }
    IntArrayList close = new IntArrayList();
    int least = (int) ((SHARED - 0.5) * columns[at].length) + 1;
    Arrays.fill(shared, 0, at, 0);
    for (int i = 0; i < prefix.length; i++) {
      for (int j = prefix[i] + 1, end = j + counts[i]; j < end; j++) {
        if (++shared[originals[j]] == least) {
          close.add(originals[j]);
        }
      }
    }
    if (!close.isEmpty() && isCopyOfAny(at, close)) {
      return false;
    }
    for (int start : prefix) {
      originals[start + ++originals[start]] = at;
    }
    return true;
  }

  private int[] prefixOf(int[] column) {
    int[] byHolders = new int[MOST_HOLDERS + 1];
    for (int household : column) {
      byHolders[holders[household]]++;
    }
    int most = 0;
    int length = 0;
    while (2 * length < column.length) {
      length += byHolders[++most];
    }
    int[] prefix = new int[length];
    for (int i = 0, kept = 0; kept < length; i++) {
      prefix[kept] = column[i];
      kept += (holders[column[i]] - most - 1) >>> 31;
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
      both += (at - marks[household]) >>> 31;
    }
    return both > SHARED * Math.max(columns[at].length, other.length);
  }
}
