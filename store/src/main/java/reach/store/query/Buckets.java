package reach.store.query;

import static reach.store.HouseholdNumbers.BUCKETS;

import java.util.BitSet;
import reach.sketch.Arc;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;

/// Some of a store's buckets, and a dense *index* for each of their households. Indexes ascend with
/// numbers, and each bucket's start at a multiple of 64. Immutable.
final class Buckets {
  @FunctionalInterface
  interface RangeVisitor {
    void visit(int first, int end);
  }

  private final BitSet chosen;

  /// Each bucket's first word in a bitmap of indexes. One that is not chosen has no words.
  private final int[] firstWords = new int[BUCKETS + 1];

  /// What turns each bucket's numbers into indexes.
  private final int[] shifts = new int[BUCKETS];

  Buckets(SnapshotReader reader, BitSet chosen) {
    this.chosen = chosen;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      int words = chosen.get(bucket) ? Math.ceilDiv(reader.numbersIn(bucket), Long.SIZE) : 0;
      firstWords[bucket + 1] = firstWords[bucket] + words;
      shifts[bucket] = firstWords[bucket] * Long.SIZE - HouseholdNumbers.of(bucket, 0);
    }
  }

  /// The buckets that an arc touches.
  static BitSet under(Arc arc) {
    int first = HouseholdNumbers.bucketAt(arc.start());
    long last = arc.start() - HouseholdNumbers.startOf(first) + arc.length() - 1;
    return around(first, arc.length() == 0 ? 0 : HouseholdNumbers.bucketAt(last) + 1);
  }

  /// So many buckets in a row, going on from the first bucket after the last.
  static BitSet around(int first, int count) {
    BitSet buckets = new BitSet(BUCKETS);
    buckets.set(first, Math.min(BUCKETS, first + count));
    buckets.set(0, Math.clamp(first + count - BUCKETS, 0, BUCKETS));
    return buckets;
  }

  /// The fewest buckets in a row that include these. A list is looked up once for each range.
  static BitSet spanning(BitSet buckets) {
    if (buckets.isEmpty()) {
      return buckets;
    }
    int first = buckets.nextSetBit(0);
    int widestGap = first + BUCKETS - buckets.length();
    for (int from = buckets.nextClearBit(first), to; (to = buckets.nextSetBit(from)) >= 0; ) {
      if (to - from > widestGap) {
        widestGap = to - from;
        first = to;
      }
      from = buckets.nextClearBit(to);
    }
    return around(first, BUCKETS - widestGap);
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

  int firstWord(int bucket) {
    return firstWords[bucket];
  }

  /// The bucket that has a word.
  int ofWord(int word) {
    int bucket = 0;
    for (int step = BUCKETS / 2; step > 0; step /= 2) {
      bucket += firstWords[bucket + step] <= word ? step : 0;
    }
    return bucket;
  }

  int words() {
    return firstWords[BUCKETS];
  }

  /// The index of a household of a chosen bucket.
  int indexOf(int household) {
    return household + shifts[HouseholdNumbers.bucket(household)];
  }

  int numberOf(int bucket, int index) {
    return index - shifts[bucket];
  }
}
