package reach.store.query;

import reach.question.Segments;
import reach.sketch.PoolSieve;
import reach.sketch.Ranks;

/// Cuts rows to a question's segments.
@FunctionalInterface
interface RowFilter {
  RowFilter ALL = (_, count) -> count;

  /// Replaces the front of an ascending row with the labels of its wanted segments, and counts
  /// them.
  int keep(int[] row, int count);

  static RowFilter of(Segments segments) {
    return switch (segments) {
      case Segments.All() -> ALL;
      case Segments.Pool pool -> new PoolSieve(pool.numbers())::keep;
      case Segments.Ranked(int[] numbers) -> new Ranks(numbers)::replace;
    };
  }
}
