package reach.shard;

import java.io.IOException;
import java.util.function.Function;
import reach.store.DayDigest;
import reach.store.Store;

/// Compares a replica's pairs and days with one other copy's, a range of segments at a time. Both
/// read each range at the same snapshot, and nothing is held in between. One thread steps it.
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
  private volatile boolean differs;
  private volatile int compared = -1;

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
    differs = own.differsFrom(theirs);
    compared = range.last;
  }

  boolean isDone() {
    return compared == Integer.MAX_VALUE;
  }

  /// In what has been compared so far.
  boolean differs() {
    return differs;
  }

  boolean otherIsSounder() {
    return isDone() && own.givesWayTo(theirs);
  }
}
