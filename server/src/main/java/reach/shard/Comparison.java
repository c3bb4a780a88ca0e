package reach.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import reach.store.DayDigest;
import reach.store.Store;

/// Compares a replica's pairs and days with the other copies', a range of segments at a time. All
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
  private final List<Function<Range, DayDigest>> others;

  /// Those of the others in their order, and then its own.
  private volatile List<DayDigest> sums;

  private volatile int compared = -1;

  Comparison(int group, long stepPairs, List<Function<Range, DayDigest>> others) {
    this.group = group;
    this.stepPairs = stepPairs;
    this.others = others;
    sums = Collections.nCopies(others.size() + 1, DayDigest.EMPTY);
  }

  /// One that fails can be repeated.
  void step(Store store) throws IOException {
    // No copy reads its lists in vain while another is down.
    for (var other : others) {
      var _ = other.apply(new Range(group, store.applied(), 0, -1));
    }
    int first = compared + 1;
    var range = new Range(group, store.applied(), first, store.lastSegmentWithin(first, stepPairs));
    List<DayDigest> given = new ArrayList<>();
    others.forEach(other -> given.add(other.apply(range)));
    given.add(range.digestIn(store));
    sums = IntStream.range(0, given.size()).mapToObj(i -> sums.get(i).plus(given.get(i))).toList();
    compared = range.last;
  }

  boolean isDone() {
    return compared == Integer.MAX_VALUE;
  }

  /// In what has been compared so far.
  boolean differs() {
    List<DayDigest> all = sums;
    return all.stream().anyMatch(all.getLast()::differsFrom);
  }

  /// The place among the others of the one that this copy must give way to.
  OptionalInt sounder() {
    DayDigest soundest = DayDigest.soundestOf(sums);
    return isDone() && soundest.differsFrom(sums.getLast())
        ? OptionalInt.of(sums.indexOf(soundest))
        : OptionalInt.empty();
  }
}
