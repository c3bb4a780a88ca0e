package reach.store.engine.read;

import reach.store.HouseholdNumbers;

/// How the cache cuts a long list, so that a sample costs only its own size to keep and to read.
///
/// The minor numbers are halved again and again, down to single buckets. A *piece* is a node of
/// that tree, numbered as in a binary heap. A list is cut at one *depth*, which goes by its length,
/// if little of it is wanted. Otherwise it is [#WHOLE], as a row always is.
final class Pieces {
  static final int WHOLE = 1;

  /// A piece of an evenly spread list has half this many pairs or more, unless it is whole.
  private static final int MOST_PAIRS = reach.store.Tried.or("psize", 128);

  private static final int MINOR_BITS = 31;
  private static final int KEY_STEP = 0x9E3779B1;

  private Pieces() {}

  static int depthFor(int length) {
    return Math.min(
        HouseholdNumbers.BUCKET_BITS,
        Integer.SIZE - Integer.numberOfLeadingZeros(length / MOST_PAIRS));
  }

  static int holding(int minor, int depth) {
    return 1 << depth | minor >>> (MINOR_BITS - depth);
  }

  static int depthOf(int piece) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(piece);
  }

  static int firstMinor(int piece) {
    return piece << (MINOR_BITS - depthOf(piece)) & Integer.MAX_VALUE;
  }

  static int lastMinor(int piece) {
    return firstMinor(piece) | Integer.MAX_VALUE >>> depthOf(piece);
  }

  /// How many pieces of a depth a range touches.
  static int countIn(MinorRange range, int depth) {
    return holding(range.last(), depth) - holding(range.first(), depth) + 1;
  }

  /// A range, widened to whole pieces.
  static MinorRange around(MinorRange range, int depth) {
    return new MinorRange(
        firstMinor(holding(range.first(), depth)), lastMinor(holding(range.last(), depth)));
  }

  /// A number that is not negative, and that differs between the same piece of different lists.
  /// Different pieces rarely share one.
  static int key(int major, int piece) {
    return (major + (piece - WHOLE) * KEY_STEP) & Integer.MAX_VALUE;
  }

  static int majorOf(int key, int piece) {
    return (key - (piece - WHOLE) * KEY_STEP) & Integer.MAX_VALUE;
  }

  /// Where a piece's first minor number from `wanted` up would be if those in `[from, to)` were
  /// evenly spread, as a list's nearly are.
  ///
  /// @param wanted may be outside the piece
  static int guess(int piece, int from, int to, long wanted) {
    long offset = wanted - firstMinor(piece);
    long place = ((to - from) * offset) >> (MINOR_BITS - depthOf(piece));
    return from + (int) Math.max(0, Math.min(to - from, place));
  }

  /// Where it is. A walk from the guess stays within a few cache lines, which a bisection would
  /// not.
  static int search(int piece, int[] minors, int from, int to, long wanted) {
    if (wanted <= firstMinor(piece) || wanted > lastMinor(piece)) {
      return wanted <= firstMinor(piece) ? from : to;
    }
    int at = guess(piece, from, to, wanted);
    while (at > from && minors[at - 1] >= wanted) {
      at -= MinorRange.STRIDE;
    }
    return MinorRange.advance(minors, Math.max(from, at), to, (int) wanted);
  }
}
