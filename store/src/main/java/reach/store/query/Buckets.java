package reach.store.query;

import static reach.store.HouseholdNumbers.BUCKETS;

import java.util.BitSet;
import reach.sketch.Arc;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.SnapshotReader;

/// Some of a store's buckets, and a dense *index* for each of their households. Indexes ascend with
/// numbers, and each bucket's start at a multiple of 64. Immutable.
final class Buckets {
  @FunctionalInterface
  interface RangeVisitor {
    void visit(int first, int end);
  }

  private final BitSet chosen;

  /// The arrays begin at this bucket and end with the last that is chosen. Among many groups, a
  /// sample has only a few buckets, and a table of all would cost more than their households.
  private final int lowest;

  private final int count;

  /// Each bucket's first word in a bitmap of indexes. One that is not chosen has no words.
  private final int[] firstWords;

  /// What turns each bucket's numbers into indexes, and then room for a vector.
  private final int[] shifts;

  Buckets(SnapshotReader reader, BitSet chosen) {
    this.chosen = chosen;
    lowest = Math.max(0, chosen.nextSetBit(0));
    count = chosen.length() - lowest;
    shifts = new int[count + PairBuffer.SLACK];
    firstWords = new int[count + 1];
    for (int i = 0, words = 0; i < count; i++) {
      int bucket = lowest + i;
      shifts[i] = words * Long.SIZE - HouseholdNumbers.of(bucket, 0);
      words += chosen.get(bucket) ? PairBuffer.intsOfABitmap(reader.numbersIn(bucket)) / 2 : 0;
      firstWords[i + 1] = words;
    }
  }

  /// The buckets that an arc touches.
  static BitSet under(Arc arc) {
    int first = HouseholdNumbers.bucketAt(arc.start());
    long last = arc.start() - HouseholdNumbers.startOf(first) + arc.length() - 1;
    return around(first, arc.length() == 0 ? 0 : HouseholdNumbers.bucketAt(last) + 1);
  }

  /// So many buckets in a row, going on from the first bucket after the last.
  static BitSet around(int first, int length) {
    BitSet buckets = new BitSet(BUCKETS);
    buckets.set(first, Math.min(BUCKETS, first + length));
    buckets.set(0, Math.clamp(first + length - BUCKETS, 0, BUCKETS));
    return buckets;
  }

  static void forEachRange(BitSet buckets, RangeVisitor visitor) {
    for (int first = buckets.nextSetBit(0), end; first >= 0; first = buckets.nextSetBit(end)) {
      end = buckets.nextClearBit(first);
      visitor.visit(first, end);
    }
  }

  /// Must not be changed.
  BitSet chosen() {
    return chosen;
  }

  /// No bucket before this is chosen.
  int lowest() {
    return lowest;
  }

  /// No bucket from this on is chosen.
  int end() {
    return lowest + count;
  }

  /// @param bucket from [#lowest] through [#end]
  int firstWord(int bucket) {
    return firstWords[bucket - lowest];
  }

  /// The bucket that has a word.
  int ofWord(int word) {
    int place = 0;
    for (int step = Integer.highestOneBit(count); step > 0; step /= 2) {
      place += firstWords[Math.min(place + step, count)] <= word ? step : 0;
    }
    return lowest + place;
  }

  int words() {
    return firstWords[count];
  }

  /// One more than the highest index, at least.
  int indexes() {
    return words() * Long.SIZE;
  }

  long bytes() {
    return (long) Integer.BYTES * (shifts.length + firstWords.length) + chosen.size() / Byte.SIZE;
  }

  /// The index of a household of a chosen bucket.
  int indexOf(int household) {
    return household + shifts[HouseholdNumbers.bucket(household) - lowest];
  }

  /// What turns each bucket's numbers into indexes, from the [#lowest] on. Must not be changed.
  int[] shifts() {
    return shifts;
  }

  int numberOf(int bucket, int index) {
    return index - shifts[bucket - lowest];
  }
}
