package reach.generate.random;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/// A SplitMix64 stream. It is spelled out here so that no JDK release can change the data.
public final class Dice {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private long state;

  /// The stream for item `index` of the kind `purpose`.
  public Dice(long seed, int purpose, long index) {
    state = mix(mix(seed + purpose * GOLDEN_RATIO) + index);
  }

  /// Scrambles a number, for a draw that must come out the same wherever it is made.
  public static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  public long bits() {
    state += GOLDEN_RATIO;
    return mix(state);
  }

  /// Uniform in `[0, 1)`.
  public double unit() {
    return (bits() >>> 11) * 0x1p-53;
  }

  /// Uniform in `[0, bound)`.
  public int below(int bound) {
    return (int) (((bits() >>> 32) * bound) >>> 32);
  }

  public void shuffle(LongArrayList values) {
    for (int last = values.size() - 1; last > 0; last--) {
      values.set(last, values.set(below(last + 1), values.getLong(last)));
    }
  }

  public boolean chance(double probability) {
    return unit() < probability;
  }
}
