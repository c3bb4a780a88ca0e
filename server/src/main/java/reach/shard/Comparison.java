package reach.shard;

import java.io.IOException;
import java.util.function.Function;
import reach.store.DayDigest;
import reach.store.Store;

/// Compares a replica's pairs and days with one other copy's, a range of segments at a time. Both
/// read each range at the same snapshot, and nothing is held in between. For one thread.
final class Comparison {
  /// The segments from `first` through `last`.
  record Range(int group, long snapshot, int first, int last) {
    DayDigest digestIn(Store store) throws IOException {
      return store.digest(snapshot, first, last);
    }
  }

  private final int group;
  private final long stepPairs;
  private final Function<Range, DayDigest> other;
  private DayDigest own = DayDigest.EMPTY;
  private DayDigest theirs = DayDigest.EMPTY;
  private int compared = -1;

  Comparison(int group, long stepPairs, Function<Range, DayDigest> other) {
    this.group = group;
    this.stepPairs = stepPairs;
    this.other = other;
  }

  /// One that fails can be repeated.
  void step(Store store) throws IOException {
    int first = compared + 1;
    var range = new Range(group, store.applied(), first, store.lastSegmentWithin(first, stepPairs));
    DayDigest given = other.apply(range);
    own = own.plus(range.digestIn(store));
    theirs = theirs.plus(given);
    compared = range.last;
  }

  boolean isDone() {
    return compared == Integer.MAX_VALUE;
  }

  boolean otherIsSounder() {
    return isDone() && DayDigest.SOUNDEST_FIRST.compare(theirs, own) < 0;
  }
}
