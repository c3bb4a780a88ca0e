package reach.store.table;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.HouseholdNumbers.SLOT_BITS;
import static reach.store.HouseholdNumbers.bucket;
import static reach.store.HouseholdNumbers.bucketAt;
import static reach.store.HouseholdNumbers.slot;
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

  private static final int SLOTS = (1 << SLOT_BITS) - 1;
  private static final long ERASED = Long.MIN_VALUE;

  /// Two longs a household: its position and [#ERASED]; then its placement and its degree.
  private final long[][] buckets = new long[BUCKETS][2];

  /// Linear probing by position. An entry is 10 low bits of the position, and the slot plus one.
  private final int[][] indexes = new int[BUCKETS][2];

  /// Each index's length, for the thread that applies. Reading it from the index would be a cache
  /// miss that the look-up's own must wait for.
  private final int[] indexLengths = new int[BUCKETS];

  private final AtomicIntegerArray filled = new AtomicIntegerArray(BUCKETS);

  private final AtomicLong total = new AtomicLong();

  /// By bucket, the slots whose households were forgotten.
  private final BitSet[] free = new BitSet[BUCKETS];

  /// By bucket, a slot below which none is free.
  private final int[] lowestFree = new int[BUCKETS];

  private final AtomicLong freeCount = new AtomicLong();

  /// By bucket, the slots whose households may be forgotten.
  private final BitSet[] marked = new BitSet[BUCKETS];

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
    Arrays.setAll(marked, _ -> new BitSet());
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
      int slot = (entry ^ tagOf(position)) - 1;
      if (slot < count
          && (entries[2 * slot] & ~ERASED) == position
          && (int) (entries[2 * slot + 1] >>> 32) == placement) {
        return HouseholdNumbers.of(bucket, slot);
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
    stagedPlaces[at] = 2 * slot(number) + word;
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
      if ((index[at] ^ tagOf(position)) <= SLOTS) {
        return HouseholdNumbers.of(bucketAt(position), slot(index[at]) - 1);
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
    int slot = makeRoom(bucket);
    fill(bucket, slot, position, placement);
    filled.setRelease(bucket, slot + 1);
    total.setRelease(total.getPlain() + 1);
    return HouseholdNumbers.of(bucket, slot);
  }

  void appendFree(int bucket) {
    int slot = makeRoom(bucket);
    vacate(bucket, slot);
    filled.setRelease(bucket, slot + 1);
    total.setRelease(total.getPlain() + 1);
  }

  private synchronized int reuse(int bucket, long position, int placement) {
    int slot = free[bucket].nextSetBit(lowestFree[bucket]);
    lowestFree[bucket] = slot;
    free[bucket].clear(slot);
    fill(bucket, slot, position, placement);
    freeCount.decrementAndGet();
    return HouseholdNumbers.of(bucket, slot);
  }

  private void fill(int bucket, int slot, long position, int placement) {
    buckets[bucket][2 * slot] = position;
    buckets[bucket][2 * slot + 1] = (long) placement << 32;
    insert(indexes[bucket], position, slot);
  }

  /// A free number looks erased, and has a position that no look-up in its bucket can ask for.
  private void vacate(int bucket, int slot) {
    buckets[bucket][2 * slot] = (HouseholdNumbers.startOf(bucket ^ 1) + 1) | ERASED;
    buckets[bucket][2 * slot + 1] = 0;
    free[bucket].set(slot);
    lowestFree[bucket] = 0;
    freeCount.incrementAndGet();
  }

  /// Returns the bucket's next slot.
  private int makeRoom(int bucket) {
    int slot = filled.getPlain(bucket);
    if (slot == SLOTS) {
      throw new Refusal(Reason.TOO_LARGE, "a shard group holds too many households");
    }
    if (2 * slot == buckets[bucket].length) {
      long[] entries = Arrays.copyOf(buckets[bucket], 2 * (slot + slot / 4 + 4));
      VarHandle.releaseFence();
      buckets[bucket] = entries;
    }
    if (5 * (slot + 1) > 3 * indexLengths[bucket]) {
      reindex(bucket, 2 * indexLengths[bucket]);
    }
    return slot;
  }

  private void reindex(int bucket, int length) {
    int[] index = new int[length];
    for (int slot = 0; slot < filled.getPlain(bucket); slot++) {
      if (!free[bucket].get(slot)) {
        insert(index, buckets[bucket][2 * slot] & ~ERASED, slot);
      }
    }
    VarHandle.releaseFence();
    indexes[bucket] = index;
    indexLengths[bucket] = length;
  }

  /// Marks just those that have no pair and are not erased. Marks are only for the thread that
  /// applies.
  public void markIdle() {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      marked[bucket].set(0, filled.getPlain(bucket));
    }
    long _ = unmarkBusy();
  }

  /// Unmarks those that have a pair or are erased, and returns how many are left.
  public long unmarkBusy() {
    long left = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      BitSet slots = marked[bucket];
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        int number = HouseholdNumbers.of(bucket, slot);
        if (degree(number) > 0 || isErased(number)) {
          slots.clear(slot);
        }
      }
      left += slots.cardinality();
    }
    return left;
  }

  public void unmark(int number) {
    marked[bucket(number)].clear(slot(number));
  }

  /// Forgets those that are still marked and idle. Not while the tables are being saved.
  public void freeMarked() {
    long _ = unmarkBusy();
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      BitSet slots = marked[bucket];
      if (!slots.isEmpty()) {
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
          vacate(bucket, slot);
        }
        slots.clear();
        reindex(bucket, indexLengths[bucket]);
      }
    }
  }

  /// A bucket's first slots at one moment.
  ///
  /// @param households those of the slots that are not free, in order
  record Slots(BitSet free, Households households) {}

  synchronized Slots copyOf(int bucket, int count) {
    BitSet gaps = free[bucket].get(0, count);
    int used = count - gaps.cardinality();
    var households = new Households(new long[used], new int[used]);
    for (int i = 0, slot = -1; i < used; i++) {
      slot = gaps.nextClearBit(slot + 1);
      households.positions()[i] = position(HouseholdNumbers.of(bucket, slot));
      households.placements()[i] = placement(HouseholdNumbers.of(bucket, slot));
    }
    return new Slots(gaps, households);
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
    return buckets[bucket(number)][2 * slot(number)] & ~ERASED;
  }

  public int placement(int number) {
    return (int) (buckets[bucket(number)][2 * slot(number) + 1] >>> 32);
  }

  /// The newest degree. Other threads than the one that applies read it through [Tables].
  public int degree(int number) {
    return (int) buckets[bucket(number)][2 * slot(number) + 1];
  }

  /// Only for the thread that applies.
  public boolean isErased(int number) {
    return buckets[bucket(number)][2 * slot(number)] < 0;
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
        buckets[bucket(number)][2 * slot(number)] |= ERASED;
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
    int before = (int) entries[2 * slot(number) + 1];
    entries[2 * slot(number) + 1] += change;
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

  private static void insert(int[] index, long position, int slot) {
    int at = homeOf(position, index.length);
    while (index[at] != 0) {
      at = (at + 1) & (index.length - 1);
    }
    index[at] = tagOf(position) | (slot + 1);
  }

  private static int homeOf(long position, int length) {
    return (int) (position >>> 10) & (length - 1);
  }

  private static int tagOf(long position) {
    return ((int) position & 1023) << SLOT_BITS;
  }
}
