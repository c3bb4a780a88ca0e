package reach.store.engine;

import reach.store.record.Records;

/// A plan reads only a little of a long list, so lists are cached in *pieces*. A *level* cuts the
/// minor numbers into 1, 8, 64 or 512 equal ranges. A piece's *key* is its major number and then the
/// level's count of pieces plus its own index. See journal/pieces-of-lists.md.
final class Pieces {
  static final int LEVELS = 4;

  private static final int BITS_A_LEVEL = 3;
  private static final int MINOR_BITS = Integer.SIZE - 1;
  private static final int INDEX_BITS = BITS_A_LEVEL * (LEVELS - 1) + 1;

  static final int KEY_BITS = Integer.SIZE - 1 + INDEX_BITS;

  /// Decoding this many pairs costs about as much as finding them.
  private static final int LONGEST = 1024;

  private Pieces() {}

  static int levelFor(int length) {
    int level = 0;
    while (level < LEVELS - 1 && lengthAt(level, length) > LONGEST) {
      level++;
    }
    return level;
  }

  /// About how long each piece of a list is.
  static int lengthAt(int level, int length) {
    return length >>> (BITS_A_LEVEL * level);
  }

  /// The piece that would hold a pair. A list's pieces have consecutive keys.
  static long keyOf(int major, int minor, int level) {
    int bits = BITS_A_LEVEL * level;
    return (long) major << INDEX_BITS | 1 << bits | minor >>> (MINOR_BITS - bits);
  }

  static int majorOf(long key) {
    return (int) (key >>> INDEX_BITS);
  }

  static int levelOf(long key) {
    return bitsOf(key) / BITS_A_LEVEL;
  }

  /// The minor numbers that a piece is for.
  static MinorRange extentOf(long key) {
    int bits = bitsOf(key);
    int first = ((int) key << (MINOR_BITS - bits)) & Integer.MAX_VALUE;
    return new MinorRange(first, first + (Integer.MAX_VALUE >>> bits));
  }

  /// The lowest record that a piece could hold.
  static long startOf(long key) {
    return Records.of(majorOf(key), extentOf(key).first());
  }

  /// Above every record that a piece could hold.
  static long limitOf(long key) {
    long last = Records.of(majorOf(key), extentOf(key).last()) | Records.REMOVAL;
    return last == Records.END ? last : last + 1;
  }

  private static int bitsOf(long key) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros((int) key & ((1 << INDEX_BITS) - 1));
  }
}
