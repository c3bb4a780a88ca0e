package reach.generate.random;

/// A shuffle of `[0, size)` that moves each number only a little, by shuffling within blocks. It is
/// one provider's error in ranking households.
public final class Blur {
  public static final Blur NONE = new Blur(0, 0, 0);

  private final int width;
  private final int start;
  private final int end;
  private final Permutation block;

  /// @param share a block's share of `size`
  public Blur(int size, double share, long key) {
    width = Math.max(1, (int) (share * size));
    start = Math.floorMod(key, width);
    end = start + (size - start) / width * width;
    block = new Permutation(width, key);
  }

  public int apply(int index) {
    if (index >= end || index < start) {
      return index;
    }
    int offset = (index - start) % width;
    return index - offset + block.apply(offset);
  }

  public int invert(int value) {
    if (value >= end || value < start) {
      return value;
    }
    int offset = (value - start) % width;
    return value - offset + block.invert(offset);
  }
}
