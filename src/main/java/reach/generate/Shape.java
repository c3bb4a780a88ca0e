package reach.generate;

/// The two kinds of data. A smaller data set has fewer households, and the same segments.
public enum Shape {
  /// 4M segments and 67 of them a household: 2B pairs are 30M households.
  WIDE(500, 66.7, 10.15, 1.5, 250_000),
  /// Production's degree, 3,333 out of 40M segments: 2B pairs are 600k households.
  DEEP(5_000, 3_333, 643, 70, 25_000);

  /// The rows of [Market#FAMILY] segments on each provider's shelf for a category.
  final int shelfRows;

  final double meanDegree;

  /// Scales the families that a household joins; calibrated to give [#meanDegree].
  final double activity;

  /// The [Zipf] offset that keeps the most popular families to a few percent of households.
  final double flatness;

  /// One household in this many is in a twentieth of all segments.
  final int heavyPeriod;

  Shape(int shelfRows, double meanDegree, double activity, double flatness, int heavyPeriod) {
    this.shelfRows = shelfRows;
    this.meanDegree = meanDegree;
    this.activity = activity;
    this.flatness = flatness;
    this.heavyPeriod = heavyPeriod;
  }
}
