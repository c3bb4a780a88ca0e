package reach.store.engine.read;

import java.util.function.Supplier;

/// [Counts] that start afresh when they are outdated, so that they never hold more than a few
/// generations of later changes in the heap. For one thread.
final class LastingCounts {
  private final Supplier<Counts> afresh;
  private Counts counts;

  LastingCounts(Counts first, Supplier<Counts> afresh) {
    this.counts = first;
    this.afresh = afresh;
  }

  int of(int major) {
    while (true) {
      try {
        return counts.of(major);
      } catch (Counts.Outdated _) {
        counts = afresh.get();
      }
    }
  }

  int[] of(int[] majors) {
    return lasting(() -> counts.of(majors));
  }

  int[] degreesFrom(int household, int count) {
    return lasting(() -> counts.degreesFrom(household, count));
  }

  private int[] lasting(Supplier<int[]> read) {
    while (true) {
      try {
        return read.get();
      } catch (Counts.Outdated _) {
        counts = afresh.get();
      }
    }
  }
}
