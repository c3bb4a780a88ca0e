package reach.generate.market;

import java.util.Arrays;

/// How a [reach.generate.market.Layer] shares its households among its families.
public final class Sizes {
  /// So low that the largest family takes a quarter to two fifths of the households.
  private static final double ZIPF_OFFSET = 0.1;

  /// Family `r` takes the stretch from `cuts[r]` to `cuts[r + 1]`, out of 1.
  private final double[] cuts;

  private final double jitter;

  /// @param jitter each family gives up a random part of its stretch, of up to this share
  Sizes(double[] cuts, double jitter) {
    this.cuts = cuts;
    this.jitter = jitter;
  }

  /// Families of one size, which together take `total` of the households.
  static Sizes equal(int families, double total, double jitter) {
    double[] cuts = new double[families + 1];
    Arrays.setAll(cuts, rank -> total * rank / families);
    return new Sizes(cuts, jitter);
  }

  /// Families that each take their own share of the households.
  static Sizes of(double[] shares, double jitter) {
    double[] cuts = new double[shares.length + 1];
    for (int rank = 0; rank < shares.length; rank++) {
      cuts[rank + 1] = Math.min(1, cuts[rank] + shares[rank]);
    }
    return new Sizes(cuts, jitter);
  }

  static Sizes zipf(int families, double jitter) {
    double span = StrictMath.log1p(families / ZIPF_OFFSET);
    double[] cuts = new double[families + 1];
    Arrays.setAll(cuts, rank -> StrictMath.log1p(rank / ZIPF_OFFSET) / span);
    return new Sizes(cuts, jitter);
  }

  public int families() {
    return cuts.length - 1;
  }

  /// The share of the households that are in a family.
  public double filled() {
    return cuts[families()] * (1 - jitter / 2);
  }

  /// Where a family's stretch starts, among `households`.
  public int start(int rank, int households) {
    return (int) (cuts[rank] * households);
  }

  /// How much of its stretch a family keeps, given its random `bits`.
  public int length(int rank, int households, long bits) {
    int whole = start(rank + 1, households) - start(rank, households);
    return whole - (int) ((whole * jitter * (bits >>> 32) + (bits & 0xFFFF_FFFFL)) * 0x1p-32);
  }

  /// The family whose stretch holds `offset`. There must be one.
  public int rankAt(int offset, int households) {
    int rank = 0;
    for (int left = families(); left > 1; ) {
      int half = left >>> 1;
      rank += start(rank + half, households) <= offset ? half : 0;
      left -= half;
    }
    return rank;
  }
}
