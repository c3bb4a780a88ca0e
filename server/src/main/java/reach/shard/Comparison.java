package reach.shard;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.store.DayDigest;
import reach.store.Store;

/// Compares a replica's pairs and days with the other copies', a range of segments at a time. All
/// read each range at the same snapshot, and nothing is held in between. One thread steps it.
final class Comparison {
  /// The segments from `first` through `last`.
  record Range(int group, long snapshot, int first, int last) {
    static Range empty(int group, long snapshot) {
      return new Range(group, snapshot, 0, -1);
    }

    Range at(long other) {
      return new Range(group, other, first, last);
    }

    Range lowerPart() {
      return new Range(group, snapshot, first, middle());
    }

    Range upperPart() {
      return new Range(group, snapshot, middle() + 1, last);
    }

    /// The last range goes far beyond any segment, so it is cut much earlier.
    private int middle() {
      return (int) Math.min((first + last) >>> 1, 16L * first + 1_024);
    }

    DayDigest digestIn(Store store) throws IOException {
      return store.digest(snapshot, first, last);
    }
  }

  private final int group;
  private final long stepPairs;
  private final List<Function<Range, DayDigest>> others;

  /// Those of the others in their order, and then its own.
  private volatile List<DayDigest> sums;

  /// The places in [#sums] of the copies that one segment has shown to be harmed.
  private final Set<Integer> refuted = new HashSet<>();

  /// The last segments of the ranges that are being split, nearest first.
  private final Deque<Integer> ends = new ArrayDeque<>();

  /// The ranges in which another copy differs from this one.
  private final List<Range> differing = new ArrayList<>();

  private @Nullable Dispute dispute;
  private volatile int compared = -1;
  private boolean differedBefore;

  Comparison(int group, long stepPairs, List<Function<Range, DayDigest>> others) {
    this.group = group;
    this.stepPairs = stepPairs;
    this.others = others;
    sums = Collections.nCopies(others.size() + 1, DayDigest.EMPTY);
  }

  /// A new one of the same copies.
  Comparison again() {
    var next = new Comparison(group, stepPairs, others);
    next.differedBefore = differs();
    return next;
  }

  /// One that fails can be repeated.
  void step(Store store) throws IOException {
    // No copy reads its lists in vain while another is down.
    for (var other : others) {
      var _ = other.apply(Range.empty(group, store.applied()));
    }
    int first = compared + 1;
    int last = ends.isEmpty() ? store.lastSegmentWithin(first, stepPairs) : ends.element();
    var range = new Range(group, store.applied(), first, last);
    List<DayDigest> given = new ArrayList<>();
    others.forEach(other -> given.add(other.apply(range)));
    given.add(range.digestIn(store));
    if (first < last && !suspects(given, DayDigest::mayRefute).isEmpty()) {
      ends.push(range.lowerPart().last);
      return;
    }
    refuted.addAll(suspects(given, DayDigest::refutes));
    ends.poll();
    if (given.stream().anyMatch(given.getLast()::differsFrom)) {
      differing.add(range);
    }
    sums = IntStream.range(0, given.size()).mapToObj(i -> sums.get(i).plus(given.get(i))).toList();
    compared = range.last;
  }

  private List<Integer> suspects(List<DayDigest> given, BiPredicate<DayDigest, DayDigest> accuses) {
    return unrefuted()
        .filter(i -> given.stream().anyMatch(other -> accuses.test(other, given.get(i))))
        .toList();
  }

  private Stream<Integer> unrefuted() {
    return IntStream.range(0, sums.size()).boxed().filter(i -> !refuted.contains(i));
  }

  boolean isDone() {
    return compared == Integer.MAX_VALUE;
  }

  /// In what has been compared so far, or until it is done, in the comparison before it.
  boolean differs() {
    if (differedBefore && !isDone()) {
      return true;
    }
    List<DayDigest> all = sums;
    return all.stream().anyMatch(all.getLast()::differsFrom);
  }

  /// The place among the others of the one that this copy must give way to.
  OptionalInt sounder() {
    DayDigest soundest = DayDigest.soundestOf(sums, unrefuted().map(sums::get).toList());
    return isDone() && soundest.differsFrom(sums.getLast())
        ? OptionalInt.of(sums.indexOf(soundest))
        : OptionalInt.empty();
  }

  /// That with the [#sounder] copy, which there must be.
  Dispute dispute() {
    if (dispute == null) {
      dispute = new Dispute(others.get(sounder().orElseThrow()), differing);
    }
    return dispute;
  }
}
