package reach.store.engine.read;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.HouseholdNumbers.bucket;
import static reach.store.HouseholdNumbers.ordinal;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Recent;
import reach.store.record.Records;

/// Some buckets of one list at one snapshot, as a bit for each household. A pair's changes add and
/// remove it in turn, so flipping a bit for each leads to any other recent snapshot, in either
/// direction. It moves on to the snapshot of its latest reader. Not thread-safe.
final class DenseList {
  /// A sample takes the heap of only so many buckets.
  private static final int BUCKETS_A_CHUNK = 32;

  private final int segment;

  /// The ints that each bucket has.
  private final int stride;

  private final int[][] chunks = new int[BUCKETS / BUCKETS_A_CHUNK][0];
  private final BitSet filled = new BitSet(BUCKETS);
  private long snapshot;

  /// @param households how many each bucket has room for
  DenseList(int segment, int households) {
    this.segment = segment;
    stride = PairBuffer.intsOfABitmap(households);
  }

  /// The heap that one with room for these buckets takes, in ints.
  static long intsFor(int households, int firstBucket, int endBucket) {
    int chunks = (endBucket - 1) / BUCKETS_A_CHUNK - firstBucket / BUCKETS_A_CHUNK + 1;
    return (long) chunks * BUCKETS_A_CHUNK * PairBuffer.intsOfABitmap(households);
  }

  long ints() {
    return Arrays.stream(chunks).mapToLong(chunk -> chunk.length + 8).sum();
  }

  boolean hasRoomFor(int households) {
    return households <= stride * Integer.SIZE;
  }

  /// Appends some buckets at a snapshot to a buffer as a bitmap, or else returns false.
  ///
  /// @param recent has that snapshot, and reaches as far as any that was given before
  boolean read(
      int first, int end, long at, Recent recent, IntUnaryOperator numbersIn, PairBuffer out) {
    advance(at, recent);
    if (filled.nextClearBit(first) < end) {
      return false;
    }
    int[] starts = new int[end - first + 1];
    starts[0] = out.size;
    for (int bucket = first; bucket < end; bucket++) {
      starts[bucket - first + 1] =
          starts[bucket - first] + PairBuffer.intsOfABitmap(numbersIn.applyAsInt(bucket));
    }
    out.reserve(starts[end - first] - out.size);
    int[] words = out.values;
    for (int bucket = first; bucket < end; bucket++) {
      int start = starts[bucket - first];
      int length = starts[bucket - first + 1] - start;
      System.arraycopy(chunkOf(bucket), startOf(bucket), words, start, Math.min(length, stride));
      if (length > stride) {
        Arrays.fill(words, start + stride, start + length, 0);
      }
    }
    forEachChange(
        recent,
        at,
        first,
        end,
        household -> {
          int word = starts[bucket(household) - first] + (ordinal(household) >>> 5);
          // One that was numbered after the reader counted is not in its snapshot.
          if (word < starts[bucket(household) - first + 1]) {
            words[word] ^= 1 << household;
          }
        });
    out.size = starts[end - first];
    return true;
  }

  /// Takes all of some buckets' households at a snapshot, for which it must have room.
  ///
  /// @param recent as for [#read]
  void fill(int first, int end, long at, Recent recent, int[] households, int from, int to) {
    advance(at, recent);
    for (int bucket = first, next = from; bucket < end; bucket++) {
      if (chunkOf(bucket).length == 0) {
        chunks[bucket / BUCKETS_A_CHUNK] = new int[BUCKETS_A_CHUNK * stride];
      }
      next = fill(bucket, households, next, to);
    }
    filled.set(first, end);
    forEachChange(recent, at, first, end, this::flip);
  }

  /// Takes a bucket's households from the front of some, and returns where they end.
  private int fill(int bucket, int[] households, int from, int to) {
    int[] words = chunkOf(bucket);
    int start = startOf(bucket);
    Arrays.fill(words, start, start + stride, 0);
    int next = from;
    // A word is gathered in a register, since reading back what was just written is slow.
    for (int last = -1, bits = 0; next < to && bucket(households[next]) == bucket; next++) {
      int word = ordinal(households[next]) >>> 5;
      bits = (bits & ~((last - word) >> 31)) | 1 << households[next];
      words[start + word] = bits;
      last = word;
    }
    return next;
  }

  /// Moves on to a snapshot, unless it is past that. It is emptied if the changes up to there are
  /// no longer recent.
  void advance(long at, Recent recent) {
    if (snapshot < recent.after()) {
      filled.clear();
    }
    if (snapshot < at) {
      if (!filled.isEmpty()) {
        forEachChange(recent, at, filled.nextSetBit(0), filled.length(), this::flip);
      }
      snapshot = at;
    }
  }

  private void flip(int household) {
    int bucket = bucket(household);
    int word = ordinal(household) >>> 5;
    if (word >= stride) {
      filled.clear(bucket);
    } else if (chunkOf(bucket).length > 0) {
      chunkOf(bucket)[startOf(bucket) + word] ^= 1 << household;
    }
  }

  /// Visits the changes in some buckets between its snapshot and another.
  private void forEachChange(Recent recent, long other, int first, int end, IntConsumer visitor) {
    long lowest = Records.of(segment, HouseholdNumbers.of(first, 0));
    long highest = Records.of(segment, HouseholdNumbers.of(end - 1, ordinal(-1))) | Records.REMOVAL;
    for (Delta delta : recent.between(Math.min(snapshot, other), Math.max(snapshot, other))) {
      long[] records = delta.lists();
      for (int i = Records.search(records, 0, records.length, lowest);
          i < records.length && records[i] <= highest;
          i++) {
        visitor.accept(Records.minor(records[i]));
      }
    }
  }

  private int[] chunkOf(int bucket) {
    return chunks[bucket / BUCKETS_A_CHUNK];
  }

  private int startOf(int bucket) {
    return bucket % BUCKETS_A_CHUNK * stride;
  }
}
