package reach.sketch;

/// A set of numbers by their low bits. It is small enough to stay in the processor's cache, and
/// passes about one in fifty of the numbers that are not in it. Thread-safe.
public final class NumberFilter {
  private final long[] words;

  public NumberFilter(int[] numbers) {
    words = new long[Integer.highestOneBit(numbers.length + 32)];
    for (int number : numbers) {
      words[(number >>> 6) & (words.length - 1)] |= 1L << number;
    }
  }

  /// 1 if the number may be in the set, and otherwise 0.
  public int likely(int number) {
    return (int) (words[(number >>> 6) & (words.length - 1)] >>> number) & 1;
  }

  /// Moves the numbers that may be in the set to the front of a row, and counts them.
  int keepLikely(int[] row, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int number = row[i];
      row[kept] = number;
      kept += likely(number);
    }
    return kept;
  }
}
