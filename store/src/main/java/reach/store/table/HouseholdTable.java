package reach.store.table;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.HouseholdNumbers.ORDINAL_BITS;
import static reach.store.HouseholdNumbers.bucket;
import static reach.store.HouseholdNumbers.bucketAt;
import static reach.store.HouseholdNumbers.ordinal;
import static reach.store.SnapshotReader.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.record.Longs;
import reach.store.record.Records;

/// Every household that a group has seen and not forgotten: its [number][HouseholdNumbers],
/// fingerprint and degree, and whether it is erased. That takes about 26 bytes each.
///
/// Readers take no lock. A grown array is published only when it is complete, and a number that is
/// being given or freed has no pair at any snapshot that can be read.
public final class HouseholdTable {
  public static final int STAGE = 256;

  private static final int ORDINALS = (1 << ORDINAL_BITS) - 1;
  private static final long ERASED = Long.MIN_VALUE;

  /// Two longs a household: its position and [#ERASED]; then its placement and its degree.
  private final long[][] buckets = new long[BUCKETS][2];

  /// Linear probing by position. An entry is 10 low bits of the position, and the ordinal plus one.
  private final int[][] indexes = new int[BUCKETS][2];

  /// Each index's length, for the thread that applies. Reading it from the index would be a cache
  /// miss that the look-up's own must wait for.
  private final int[] indexLengths = new int[BUCKETS];

  private final AtomicIntegerArray filled = new AtomicIntegerArray(BUCKETS);

  private final AtomicLong total = new AtomicLong();

  /// By bucket, the ordinals whose households were forgotten.
  private final BitSet[] free = new BitSet[BUCKETS];

  /// By bucket, an ordinal below which none is free.
  private final int[] lowestFree = new int[BUCKETS];

  private final AtomicLong freeCount = new AtomicLong();

  /// By bucket, the ordinals whose households may be forgotten.
  private final BitSet[] flagged = new BitSet[BUCKETS];

  /// In the order of their erasure.
  private final IntArrayList erased = new IntArrayList();

  /// What the thread that applies is about to read: buckets, and a place in an array of each.
  private final int[] stagedBuckets = new int[STAGE];

  private final int[] stagedPlaces = new int[STAGE];

  /// Keeps the loads that only warm the processor's cache from being optimised away.
  @SuppressWarnings("UnusedVariable")
  private int touched;

  private final int firstBucket;
  private final int endBucket;

  HouseholdTable(int firstBucket, int endBucket) {
    this.firstBucket = firstBucket;
    this.endBucket = endBucket;
    Arrays.setAll(indexLengths, bucket -> indexes[bucket].length);
    Arrays.setAll(free, _ -> new BitSet());
    Arrays.setAll(flagged, _ -> new BitSet());
  }

  /// A table for reading a store in parts passes over the households of other buckets.
  public boolean keeps(int bucket) {
    return bucket >= firstBucket && bucket < endBucket;
  }

  public boolean keepsAll() {
    return endBucket - firstBucket == BUCKETS;
  }

  /// How many households have a number.
  public long count() {
    return total.get() - freeCount.get();
  }

  /// How many numbers take heap, with those that are free.
  public long numbers() {
    return total.get();
  }

  public int numbersIn(int bucket) {
    return filled.get(bucket);
  }

  /// A household's number, or `ABSENT`.
  public int find(long position, int placement) {
    int bucket = bucketAt(position);
    int count = filled.get(bucket);
    int[] index = indexes[bucket];
    long[] entries = buckets[bucket];
    int at = homeOf(position, index.length);
    for (int entry; (entry = index[at]) != 0; at = (at + 1) & (index.length - 1)) {
      int ordinal = (entry ^ tagOf(position)) - 1;
      if (ordinal < count
          && (entries[2 * ordinal] & ~ERASED) == position
          && (int) (entries[2 * ordinal + 1] >>> 32) == placement) {
        return HouseholdNumbers.of(bucket, ordinal);
      }
    }
    return ABSENT;
  }

  /// Finds the households in `[from, to)`, at most a [#STAGE] of them, with their cache misses
  /// overlapped. It gives the numbers of nearly all that have a pair, and `ABSENT` for the rest.
  /// Only for the thread that applies.
  public void findMost(Households households, int from, int to, int[] numbers) {
    long[] positions = households.positions();
    int count = to - from;
    for (int i = 0; i < count; i++) {
      stagedBuckets[i] = bucketAt(positions[from + i]);
      stagedPlaces[i] = homeOf(positions[from + i], indexLengths[stagedBuckets[i]]);
    }
    warmIndexes(count);
    for (int i = 0; i < count; i++) {
      numbers[i] = likelyNumber(positions[from + i]);
      stage(i, numbers[i], 0);
    }
    warmEntries(count);
    for (int i = 0; i < count; i++) {
      long[] entries = buckets[stagedBuckets[i]];
      long second = entries[stagedPlaces[i] + 1];
      boolean found =
          entries[stagedPlaces[i]] == positions[from + i]
              && (int) (second >>> 32) == households.placements()[from + i]
              && (int) second != 0;
      numbers[i] = found ? numbers[i] : ABSENT;
    }
  }

  /// @param word which of the household's two longs
  private void stage(int at, int number, int word) {
    stagedBuckets[at] = bucket(number);
    stagedPlaces[at] = 2 * ordinal(number) + word;
  }

  /// The processor overlaps only as many misses as fit its window of instructions, so this loop
  /// computes nothing.
  private void warmIndexes(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += indexes[stagedBuckets[i]][stagedPlaces[i]];
    }
    touched += sum;
  }

  private void warmEntries(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += buckets[stagedBuckets[i]][stagedPlaces[i]];
    }
    touched += (int) sum;
  }

  /// Goes by the index alone, and gives 0 if it has no match.
  private int likelyNumber(long position) {
    int[] index = indexes[bucketAt(position)];
    int at = homeOf(position, index.length);
    for (; index[at] != 0; at = (at + 1) & (index.length - 1)) {
      if ((index[at] ^ tagOf(position)) <= ORDINALS) {
        return HouseholdNumbers.of(bucketAt(position), ordinal(index[at]) - 1);
      }
    }
    return 0;
  }

  /// Gives a household that has no number the lowest free one of its bucket, or else a new one.
  /// Replaying a log relies on that order.
  public int add(long position, int placement) {
    int bucket = bucketAt(position);
    return free[bucket].isEmpty()
        ? append(position, placement)
        : reuse(bucket, position, placement);
  }

  int append(long position, int placement) {
    int bucket = bucketAt(position);
    int ordinal = makeRoom(bucket);
    fill(bucket, ordinal, position, placement);
    filled.setRelease(bucket, ordinal + 1);
    total.setRelease(total.getPlain() + 1);
    return HouseholdNumbers.of(bucket, ordinal);
  }

  void appendFree(int bucket) {
    int ordinal = makeRoom(bucket);
    vacate(bucket, ordinal);
    filled.setRelease(bucket, ordinal + 1);
    total.setRelease(total.getPlain() + 1);
  }

  private synchronized int reuse(int bucket, long position, int placement) {
    int ordinal = free[bucket].nextSetBit(lowestFree[bucket]);
    lowestFree[bucket] = ordinal;
    free[bucket].clear(ordinal);
    fill(bucket, ordinal, position, placement);
    freeCount.decrementAndGet();
    return HouseholdNumbers.of(bucket, ordinal);
  }

  private void fill(int bucket, int ordinal, long position, int placement) {
    buckets[bucket][2 * ordinal] = position;
    buckets[bucket][2 * ordinal + 1] = (long) placement << 32;
    insert(indexes[bucket], position, ordinal);
  }

  /// A free number looks erased, and has a position that no look-up in its bucket can ask for.
  private void vacate(int bucket, int ordinal) {
    buckets[bucket][2 * ordinal] = (HouseholdNumbers.startOf(bucket ^ 1) + 1) | ERASED;
    buckets[bucket][2 * ordinal + 1] = 0;
    free[bucket].set(ordinal);
    lowestFree[bucket] = 0;
    freeCount.incrementAndGet();
  }

  /// Returns the bucket's next ordinal.
  private int makeRoom(int bucket) {
    int ordinal = filled.getPlain(bucket);
    if (ordinal == ORDINALS) {
      throw new Refusal(Reason.TOO_LARGE, "a shard group holds too many households");
    }
    if (2 * ordinal == buckets[bucket].length) {
      long[] entries = Arrays.copyOf(buckets[bucket], 2 * (ordinal + ordinal / 4 + 4));
      VarHandle.releaseFence();
      buckets[bucket] = entries;
    }
    if (5 * (ordinal + 1) > 3 * indexLengths[bucket]) {
      reindex(bucket, 2 * indexLengths[bucket]);
    }
    return ordinal;
  }

  private void reindex(int bucket, int length) {
    int[] index = new int[length];
    for (int ordinal = 0; ordinal < filled.getPlain(bucket); ordinal++) {
      if (!free[bucket].get(ordinal)) {
        insert(index, buckets[bucket][2 * ordinal] & ~ERASED, ordinal);
      }
    }
    VarHandle.releaseFence();
    indexes[bucket] = index;
    indexLengths[bucket] = length;
  }

  /// Flags just those that have no pair and are not erased. Flags are only for the thread that
  /// applies.
  public void flagIdle() {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      flagged[bucket].set(0, filled.getPlain(bucket));
    }
    long _ = unflagBusy();
  }

  /// Unflags those that have a pair or are erased, and returns how many are left.
  public long unflagBusy() {
    long left = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      BitSet ordinals = flagged[bucket];
      for (int ordinal = ordinals.nextSetBit(0);
          ordinal >= 0;
          ordinal = ordinals.nextSetBit(ordinal + 1)) {
        int number = HouseholdNumbers.of(bucket, ordinal);
        if (degree(number) > 0 || isErased(number)) {
          ordinals.clear(ordinal);
        }
      }
      left += ordinals.cardinality();
    }
    return left;
  }

  public void unflag(int number) {
    flagged[bucket(number)].clear(ordinal(number));
  }

  /// Forgets those that are still flagged and idle. Not while the tables are being saved.
  public void freeFlagged() {
    long _ = unflagBusy();
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      BitSet ordinals = flagged[bucket];
      if (!ordinals.isEmpty()) {
        for (int ordinal = ordinals.nextSetBit(0);
            ordinal >= 0;
            ordinal = ordinals.nextSetBit(ordinal + 1)) {
          vacate(bucket, ordinal);
        }
        ordinals.clear();
        reindex(bucket, indexLengths[bucket]);
      }
    }
  }

  /// A bucket's first ordinals at one moment.
  ///
  /// @param households those of the ordinals that are not free, in order
  record Ordinals(BitSet free, Households households) {}

  synchronized Ordinals copyOf(int bucket, int count) {
    BitSet gaps = free[bucket].get(0, count);
    int used = count - gaps.cardinality();
    var households = new Households(new long[used], new int[used]);
    for (int i = 0, ordinal = -1; i < used; i++) {
      ordinal = gaps.nextClearBit(ordinal + 1);
      households.positions()[i] = position(HouseholdNumbers.of(bucket, ordinal));
      households.placements()[i] = placement(HouseholdNumbers.of(bucket, ordinal));
    }
    return new Ordinals(gaps, households);
  }

  /// Numbers, in order, those of these households that have no number.
  public void addAll(Households households) {
    for (int i = 0; i < households.size(); i++) {
      long position = households.positions()[i];
      if (keeps(bucketAt(position)) && find(position, households.placements()[i]) == ABSENT) {
        add(position, households.placements()[i]);
      }
    }
  }

  public long position(int number) {
    return buckets[bucket(number)][2 * ordinal(number)] & ~ERASED;
  }

  public int placement(int number) {
    return (int) (buckets[bucket(number)][2 * ordinal(number) + 1] >>> 32);
  }

  /// The newest degree. Other threads than the one that applies read it through [Tables].
  public int degree(int number) {
    return (int) buckets[bucket(number)][2 * ordinal(number) + 1];
  }

  /// Fills an array with the [#degree]s of consecutive numbers of one bucket.
  void copyDegrees(int first, int[] out) {
    long[] entries = buckets[bucket(first)];
    for (int i = 0, at = 2 * ordinal(first) + 1; i < out.length; i++, at += 2) {
      out[i] = (int) entries[at];
    }
  }

  /// Only for the thread that applies.
  public boolean isErased(int number) {
    return buckets[bucket(number)][2 * ordinal(number)] < 0;
  }

  /// Drops the records of lists whose households are erased. Only for the thread that applies.
  public void dropErased(Longs lists) {
    if (erased.isEmpty() && freeCount.get() == 0) {
      return;
    }
    int kept = 0;
    for (int start = 0; start < lists.size; start += STAGE) {
      int end = Math.min(lists.size, start + STAGE);
      for (int i = start; i < end; i++) {
        stage(i - start, Records.minor(lists.values[i]), 0);
      }
      warmEntries(end - start);
      for (int i = start; i < end; i++) {
        lists.values[kept] = lists.values[i];
        kept += isErased(Records.minor(lists.values[i])) ? 0 : 1;
      }
    }
    lists.size = kept;
  }

  public synchronized void markErased(int[] numbers) {
    for (int number : numbers) {
      if (keeps(bucket(number))) {
        buckets[bucket(number)][2 * ordinal(number)] |= ERASED;
      }
      erased.add(number);
    }
  }

  /// The numbers of the first households to be erased.
  public synchronized int[] firstErased(int count) {
    return Arrays.copyOf(erased.elements(), count);
  }

  /// Adds to a degree, and returns how many more households have a pair.
  int addDegree(int number, int change) {
    long[] entries = buckets[bucket(number)];
    int before = (int) entries[2 * ordinal(number) + 1];
    entries[2 * ordinal(number) + 1] += change;
    return Integer.signum(before + change) - Integer.signum(before);
  }

  /// Counts records of rows, and returns how many more households have a pair.
  int addDegrees(long[] rows) {
    int gained = 0;
    for (int start = 0; start < rows.length; start += STAGE) {
      int end = Math.min(rows.length, start + STAGE);
      for (int i = start; i < end; i++) {
        stage(i - start, Records.major(rows[i]), 1);
      }
      warmEntries(end - start);
      for (int i = start; i < end; i++) {
        gained += addDegree(Records.major(rows[i]), Records.sign(rows[i]));
      }
    }
    return gained;
  }

  private static void insert(int[] index, long position, int ordinal) {
    int at = homeOf(position, index.length);
    while (index[at] != 0) {
      at = (at + 1) & (index.length - 1);
    }
    index[at] = tagOf(position) | (ordinal + 1);
  }

  private static int homeOf(long position, int length) {
    return (int) (position >>> 10) & (length - 1);
  }

  private static int tagOf(long position) {
    return ((int) position & 1023) << ORDINAL_BITS;
  }
}
