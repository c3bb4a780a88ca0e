package reach.sketch;

import java.util.Arrays;

/// Operations on columns that have an array each.
public final class Columns {
  private Columns() {}

  /// Room for the longest.
  public static int[] roomFor(int[][] columns) {
    int longest = 0;
    for (int[] column : columns) {
      longest = Math.max(longest, column.length);
    }
    return new int[longest];
  }

  /// Copies with a new number for each household, and without those whose number is negative.
  public static int[][] renumbered(int[][] columns, int[] numbers) {
    int[] room = roomFor(columns);
    int[][] copies = new int[columns.length][];
    for (int place = 0; place < copies.length; place++) {
      copies[place] = Arrays.copyOf(room, renumber(columns[place], numbers, room));
    }
    return copies;
  }

  /// A comparison would become a branch that is hard to predict.
  private static int renumber(int[] column, int[] numbers, int[] room) {
    int kept = 0;
    for (int household : column) {
      int number = numbers[household];
      room[kept] = number;
      kept += ~number >>> 31;
    }
    return kept;
  }

  /// Replaces each household's value with its place among those whose values are under a limit, or
  /// with -1. Returns how many those are.
  public static int numberUnder(int limit, int[] values) {
    int next = 0;
    for (int household = 0; household < values.length; household++) {
      int leftOut = (limit - 1 - values[household]) >> 31;
      values[household] = next | leftOut;
      next += 1 + leftOut;
    }
    return next;
  }

  /// Adds to the count of each of a column's households.
  public static void add(int[] counts, int[] column, int by) {
    for (int household : column) {
      counts[household] += by;
    }
  }
}
