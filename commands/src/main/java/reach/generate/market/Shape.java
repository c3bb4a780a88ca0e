package reach.generate.market;

import java.util.Locale;

/// The kinds of data.
public enum Shape {
  /// 4M segments and 67 of them a household: 2B pairs are 30M households.
  WIDE(500, 66.7),
  /// Production's degree, 3,333 out of 40M segments: 2B pairs are 600k households.
  DEEP(5_000, 3_333),
  /// 25 segments a household: 2B pairs are 80M households.
  SPARSE(500, 25),
  /// Deep, with 40,000 near-equal largest audiences, nine in ten of them in three categories.
  FLAT(5_000, 3_333),
  /// 4M audiences of one size, give or take a tenth.
  SMALL(500, 50),
  /// 1M audiences and 1,000 of them a household. Sizes fall so slowly that most can win a pick.
  GENTLE(125, 1_000),
  /// 2M unrelated audiences of one size, give or take 3%, with resold copies and a thin tail.
  LIKE(250, 50),
  /// 1.2M unrelated audiences and 3,000 of them a household. Sizes fall more slowly than in
  /// [#GENTLE].
  CROWD(150, 3_000),
  /// Wide and easy: a steep catalog, whole households and repeated targets.
  CLASSIC_WIDE(500, 66.7),
  /// Deep, and easy in the same ways.
  CLASSIC_DEEP(5_000, 3_333);

  /// The most rows of [Market#FAMILY] segments on each provider's shelf for a category.
  public final int shelfRows;

  public final double meanDegree;

  Shape(int shelfRows, double meanDegree) {
    this.shelfRows = shelfRows;
    this.meanDegree = meanDegree;
  }

  public boolean isClassic() {
    return this == CLASSIC_WIDE || this == CLASSIC_DEEP;
  }

  /// Whether its audiences are [UnrelatedAudiences].
  public boolean isUnrelated() {
    return this == LIKE || this == CROWD;
  }

  /// The name on the command line.
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
