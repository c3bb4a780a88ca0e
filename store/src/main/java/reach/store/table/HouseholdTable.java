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
import java.util.stream.IntStream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.record.Longs;
import reach.store.record.Records;

/// Every household that a group has seen and not forgotten: its [number][HouseholdNumbers],
/// fingerprint and degree, and whether it is erased. That takes 23 to 27 bytes each, in [Pages].
///
/// Readers take no lock. A grown array is published only when it is complete, and a number that is
/// being given or freed has no pair at any snapshot that can be read.
public final class HouseholdTable {
  public static final int STAGE = 256;

  private static final int ORDINALS = (1 << ORDINAL_BITS) - 1;
  private static final long ERASED = Long.MIN_VALUE;

  /// The households of one page.
  private static final int PAGE = Pages.BYTES / (2 * Long.BYTES);

  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE);

  /// What it takes while it is empty.
  static final long EMPTY_BYTES = BUCKETS * 224L;

  /// By bucket and page, two longs a household: its position and [#ERASED]; then its placement and
  /// its degree. Only a bucket's last page may be short.
  private final long[][][] buckets = new long[BUCKETS][1][2];

  private final BucketIndex[] indexes = new BucketIndex[BUCKETS];

  /// Of the pages and indexes. Only the thread that applies changes it.
  private final AtomicLong bytes = new AtomicLong(EMPTY_BYTES);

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

  /// What the thread that applies is about to read: buckets, and a slot or an ordinal of each.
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
    Arrays.setAll(indexes, _ -> new BucketIndex(BucketIndex.lengthFor(0)));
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

  /// The heap that it takes. A number has a bit for being free, and one for being flagged.
  synchronized long bytes() {
    return bytes.get() + numbers() / 4 + (long) Integer.BYTES * erased.elements().length;
  }

  public int numbersIn(int bucket) {
    return filled.get(bucket);
  }

  /// A household's number, or `ABSENT`.
  public int find(long position, int placement) {
    int bucket = bucketAt(position);
    int count = filled.get(bucket);
    BucketIndex index = indexes[bucket];
    int slot = index.homeOf(position);
    for (int content; (content = index.at(slot)) != 0; slot = index.next(slot)) {
      int ordinal = BucketIndex.ordinalIn(content, position);
      if (ordinal < count) {
        int number = HouseholdNumbers.of(bucket, ordinal);
        if (position(number) == position && placement(number) == placement) {
          return number;
        }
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
      stagedPlaces[i] = indexes[stagedBuckets[i]].homeOf(positions[from + i]);
    }
    warmIndexes(count);
    for (int i = 0; i < count; i++) {
      numbers[i] = likelyNumber(positions[from + i]);
      stage(i, numbers[i]);
    }
    warmEntries(count);
    for (int i = 0; i < count; i++) {
      long[] entries = pageOf(numbers[i]);
      int place = placeOf(numbers[i]);
      long second = entries[place + 1];
      boolean found =
          entries[place] == positions[from + i]
              && (int) (second >>> 32) == households.placements()[from + i]
              && (int) second != 0;
      numbers[i] = found ? numbers[i] : ABSENT;
    }
  }

  private long[] pageOf(int number) {
    return buckets[bucket(number)][ordinal(number) >>> PAGE_BITS];
  }

  /// Where a household's first long is in its page.
  private static int placeOf(int number) {
    return 2 * (number & (PAGE - 1));
  }

  private void stage(int at, int number) {
    stagedBuckets[at] = bucket(number);
    stagedPlaces[at] = ordinal(number);
  }

  /// The processor overlaps only as many misses as fit its window of instructions, so this loop
  /// computes nothing.
  private void warmIndexes(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += indexes[stagedBuckets[i]].at(stagedPlaces[i]);
    }
    touched += sum;
  }

  private void warmEntries(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += buckets[stagedBuckets[i]][stagedPlaces[i] >>> PAGE_BITS][placeOf(stagedPlaces[i])];
    }
    touched += (int) sum;
  }

  /// Goes by the index alone, and gives 0 if it has no match.
  private int likelyNumber(long position) {
    BucketIndex index = indexes[bucketAt(position)];
    int slot = index.homeOf(position);
    for (int content; (content = index.at(slot)) != 0; slot = index.next(slot)) {
      int ordinal = BucketIndex.ordinalIn(content, position);
      if (ordinal < ORDINALS) {
        return HouseholdNumbers.of(bucketAt(position), ordinal);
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
    write(HouseholdNumbers.of(bucket, ordinal), position, (long) placement << 32);
    indexes[bucket].insert(position, ordinal);
  }

  private void write(int number, long first, long second) {
    pageOf(number)[placeOf(number)] = first;
    pageOf(number)[placeOf(number) + 1] = second;
  }

  /// A free number looks erased, and has a position that no look-up in its bucket can ask for.
  private void vacate(int bucket, int ordinal) {
    write(
        HouseholdNumbers.of(bucket, ordinal),
        (HouseholdNumbers.startOf(bucket ^ 1) + 1) | ERASED,
        0);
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
    long[][] pages = buckets[bucket];
    int page = ordinal >>> PAGE_BITS;
    if (page == pages.length || placeOf(ordinal) == pages[page].length) {
      grow(bucket, ordinal);
    }
    if (!indexes[bucket].hasRoomFor(ordinal + 1)) {
      reindex(bucket, BucketIndex.lengthFor(ordinal + 1));
    }
    return ordinal;
  }

  /// Makes room for an eighth more, as far as the page of this ordinal has it.
  private void grow(int bucket, int ordinal) {
    int page = ordinal >>> PAGE_BITS;
    long[][] pages = Arrays.copyOf(buckets[bucket], page + 1);
    int held = placeOf(ordinal);
    int length = Math.min(2 * PAGE, held + 2 * (ordinal / 8 + 4));
    pages[page] = held == 0 ? new long[length] : Arrays.copyOf(pages[page], length);
    VarHandle.releaseFence();
    buckets[bucket] = pages;
    bytes.addAndGet(bytesOfPage(length) - (held == 0 ? 0 : bytesOfPage(held)));
  }

  private static long bytesOfPage(int length) {
    return Pages.heapBytes((long) Long.BYTES * length);
  }

  private void reindex(int bucket, int length) {
    var index = new BucketIndex(length);
    for (int ordinal = 0; ordinal < filled.getPlain(bucket); ordinal++) {
      if (!free[bucket].get(ordinal)) {
        index.insert(position(HouseholdNumbers.of(bucket, ordinal)), ordinal);
      }
    }
    bytes.addAndGet(index.bytes() - indexes[bucket].bytes());
    VarHandle.releaseFence();
    indexes[bucket] = index;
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
        reindex(bucket, indexes[bucket].length());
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
    return pageOf(number)[placeOf(number)] & ~ERASED;
  }

  public int placement(int number) {
    return (int) (pageOf(number)[placeOf(number) + 1] >>> 32);
  }

  /// The newest degree. Other threads than the one that applies read it through [Tables].
  public int degree(int number) {
    return (int) pageOf(number)[placeOf(number) + 1];
  }

  /// Fills an array with the [#degree]s of consecutive numbers of one bucket.
  void copyDegrees(int first, int[] out) {
    for (int i = 0; i < out.length; ) {
      long[] entries = pageOf(first + i);
      int at = placeOf(first + i);
      for (int end = Math.min(out.length, i + PAGE - at / 2); i < end; i++, at += 2) {
        out[i] = (int) entries[at + 1];
      }
    }
  }

  /// Only for the thread that applies.
  public boolean isErased(int number) {
    return pageOf(number)[placeOf(number)] < 0;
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
        stage(i - start, Records.minor(lists.values[i]));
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
        pageOf(number)[placeOf(number)] |= ERASED;
      }
      erased.add(number);
    }
  }

  /// The numbers of the first households to be erased.
  public synchronized IntStream firstErased(int count) {
    // The list only grows at its end, so it needs no copy.
    return Arrays.stream(erased.elements(), 0, count);
  }

  /// Adds to a degree, and returns how many more households have a pair.
  int addDegree(int number, int change) {
    long[] entries = pageOf(number);
    int before = (int) entries[placeOf(number) + 1];
    entries[placeOf(number) + 1] += change;
    return Integer.signum(before + change) - Integer.signum(before);
  }

  /// Counts records of rows, and returns how many more households have a pair.
  int addDegrees(long[] rows) {
    int gained = 0;
    for (int start = 0; start < rows.length; start += STAGE) {
      int end = Math.min(rows.length, start + STAGE);
      for (int i = start; i < end; i++) {
        stage(i - start, Records.major(rows[i]));
      }
      warmEntries(end - start);
      for (int i = start; i < end; i++) {
        gained += addDegree(Records.major(rows[i]), Records.sign(rows[i]));
      }
    }
    return gained;
  }
}
