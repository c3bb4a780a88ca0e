package reach.plan;

/// One segment, or the included ones together, cover far more of a sample than any plan needs. So
/// the plan starts again with that segment in view and a lower threshold.
final class ColumnTooLong extends RuntimeException {
  private static final long serialVersionUID = 1;

  final int segment;

  /// The share of the households that the sample had.
  final double rate;

  ColumnTooLong(int segment, double rate) {
    super("a column is too long to hold", null, false, false);
    this.segment = segment;
    this.rate = rate;
  }
}
