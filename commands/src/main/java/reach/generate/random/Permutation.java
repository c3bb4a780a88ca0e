package reach.generate.random;

/// A seeded shuffle of `[0, size)` that needs no table, and can be read in both directions.
///
/// It mixes the bits of the next power of two by steps that can each be undone, and repeats until
/// the result is in range, which is known as cycle walking.
public final class Permutation {
  /// Leaves every number where it is.
  public static final Permutation IDENTITY = new Permutation(Integer.MAX_VALUE, 0, 0);

  private static final int ROUNDS = 3;
  private static final int FACTOR = 0x9E3779B1;

  /// [#FACTOR]'s inverse modulo 2^32, and so modulo every smaller power of two.
  private static final int INVERSE = 0x0E8B2F51;

  private final int size;
  private final long key;
  private final int rounds;
  private final int mask;

  /// At least half the bits, so that `x ^= x >>> shift` undoes itself.
  private final int shift;

  public Permutation(int size, long key) {
    this(size, key, ROUNDS);
  }

  private Permutation(int size, long key, int rounds) {
    this.size = size;
    this.key = key;
    this.rounds = rounds;
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, size - 1));
    mask = (int) ((1L << bits) - 1);
    shift = (bits + 1) / 2;
  }

  public int apply(int index) {
    int value = index;
    do {
      for (int round = 0; round < rounds; round++) {
        value = (value * FACTOR + roundKey(round)) & mask;
        value ^= value >>> shift;
      }
    } while (value >= size);
    return value;
  }

  public int invert(int value) {
    int index = value;
    do {
      for (int round = rounds - 1; round >= 0; round--) {
        index ^= index >>> shift;
        index = ((index - roundKey(round)) * INVERSE) & mask;
      }
    } while (index >= size);
    return index;
  }

  private int roundKey(int round) {
    return (int) (key >>> (16 * round));
  }
}
