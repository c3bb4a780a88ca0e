package reach.admission;

/// How long ago the requests that a queue admits usually arrived. It is not thread-safe.
final class QueueAges {
  /// The mean is of about this many requests.
  private static final int SMOOTHING = 64;

  private int seen;
  private double meanNanos;

  void admitted(long ageNanos) {
    seen = Math.min(seen + 1, SMOOTHING);
    meanNanos += ((double) ageNanos - meanNanos) / seen;
  }

  /// An age over the usual one, or 1 until that is known.
  double lateness(long ageNanos) {
    return seen < SMOOTHING || meanNanos <= 0 ? 1 : (double) Math.max(0, ageNanos) / meanNanos;
  }
}
