package reach.generate.market;

import java.util.Arrays;
import java.util.stream.IntStream;

/// The segments that one audience is sold as, which are the *members* of its *family*. Each
/// household of the audience draws 64 bits, and they decide which members hold it.
public final class Variants {
  static final Variants SINGLE = new Variants(new int[] {256}, new int[] {0});
  static final Variants TWINS = new Variants(new int[] {256, 256}, new int[] {0, 4});
  static final Variants NESTED = new Variants(new int[] {256, 243, 192, 128}, new int[4]);

  /// Near-copies, and narrower cuts.
  public static final Variants RESOLD =
      new Variants(
          new int[] {256, 256, 192, 96, 256, 160, 256, 224}, new int[] {0, 6, 0, 0, 10, 10, 16, 6});

  /// Eight independent halves, so all of one size.
  static final Variants HALVES = new Variants(filled(256), filled(64));

  /// Six unrelated segments of one size, and two near-copies of the first, which others resell.
  static final Variants FEW_COPIES =
      new Variants(
          filled(256), new int[] {0, 0, 0, 0, 0, 0, 4, 12}, new int[] {0, 1, 2, 3, 4, 5, 0, 0});

  /// A member holds the households whose depth, out of 256, is below this. So members nest.
  private final int[] depth;

  /// A member loses this many households in 128 at random, so that copies are only near-copies.
  private final int[] loss;

  /// The audience's households are dealt out to its *parts* in turn, and a member draws on one
  /// part.
  private final int[] part;

  private final int parts;

  private Variants(int[] depth, int[] loss) {
    this(depth, loss, new int[depth.length]);
  }

  private Variants(int[] depth, int[] loss, int[] part) {
    this.depth = depth;
    this.loss = loss;
    this.part = part;
    parts = Arrays.stream(part).max().orElseThrow() + 1;
  }

  /// One segment, which holds this share of its audience.
  static Variants covering(double share) {
    return new Variants(new int[] {(int) (256 * share)}, new int[] {0});
  }

  private static int[] filled(int value) {
    int[] values = new int[Market.FAMILY];
    Arrays.fill(values, value);
    return values;
  }

  public int count() {
    return depth.length;
  }

  int parts() {
    return parts;
  }

  int partOf(int member) {
    return part[member];
  }

  /// For a household of the member's part.
  public boolean holds(int member, long bits) {
    return (bits >>> 56) < depth[member] && ((bits >>> (7 * member)) & 127) >= loss[member];
  }

  /// How many members hold a household, on average.
  public double meanHeld() {
    return IntStream.range(0, count())
            .mapToDouble(member -> depth[member] / 256.0 * (1 - loss[member] / 128.0))
            .sum()
        / parts;
  }
}
