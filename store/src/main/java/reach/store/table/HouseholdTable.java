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
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.record.Records;

/// Every household that a group has seen: its [number][HouseholdNumbers], fingerprint and degree,
/// and whether it is erased. That takes about 26 bytes each.
///
/// Readers take no lock. A fingerprint never changes, a grown array is published only when it is
/// complete, and a household that is being added is newer than any snapshot that can be read.
public final class HouseholdTable {
  private static final int SLOTS = (1 << SLOT_BITS) - 1;
  private static final long ERASED = Long.MIN_VALUE;
  private static final int STAGE = 1024;

  /// Two longs a household: its position and [#ERASED]; then its placement and its degree.
  private final long[][] buckets = new long[BUCKETS][2];

  /// Linear probing by position. An entry is 10 low bits of the position, and the slot plus one.
  private final int[][] indexes = new int[BUCKETS][2];

  /// Each index's length, for the thread that applies. Reading it from the index would be a cache
  /// miss that the look-up's own must wait for.
  private final int[] indexLengths = new int[BUCKETS];

  private final AtomicIntegerArray filled = new AtomicIntegerArray(BUCKETS);

  private final AtomicLong total = new AtomicLong();

  /// In the order of their erasure.
  private final IntArrayList erased = new IntArrayList();

  /// Keeps the loads that only warm the processor's cache from being optimised away.
  @SuppressWarnings("UnusedVariable")
  private int touched;

  HouseholdTable() {
    Arrays.setAll(indexLengths, bucket -> indexes[bucket].length);
  }

  /// How many households have a number.
  public long count() {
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

  /// Finds the households in `[from, to)` with their cache misses overlapped. It gives the numbers
  /// of nearly all that are known and not erased, and `ABSENT` for the rest. Only for the thread
  /// that applies.
  public void findMost(Households households, int from, int to, int[] numbers) {
    long[] positions = households.positions();
    int count = to - from;
    int sum = 0;
    for (int i = from; i < to; i++) {
      int bucket = bucketAt(positions[i]);
      sum += indexes[bucket][homeOf(positions[i], indexLengths[bucket])];
    }
    for (int i = 0; i < count; i++) {
      numbers[i] = likelyNumber(positions[from + i]);
    }
    for (int i = 0; i < count; i++) {
      // An entry may lie in two cache lines.
      long[] entries = buckets[bucket(numbers[i])];
      sum += (int) (entries[2 * slot(numbers[i])] + entries[2 * slot(numbers[i]) + 1]);
    }
    touched += sum;
    for (int i = 0; i < count; i++) {
      int number = numbers[i];
      long[] entries = buckets[bucket(number)];
      boolean found =
          entries[2 * slot(number)] == positions[from + i]
              && placement(number) == households.placements()[from + i];
      numbers[i] = found && (number != 0 || filled.getPlain(0) > 0) ? number : ABSENT;
    }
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

  /// Numbers a household that has no number.
  public int add(long position, int placement) {
    int bucket = bucketAt(position);
    int slot = filled.getPlain(bucket);
    if (slot == SLOTS) {
      throw new Refusal(Reason.TOO_LARGE, "a shard group holds too many households");
    }
    long[] entries = buckets[bucket];
    if (2 * slot == entries.length) {
      entries = Arrays.copyOf(entries, 2 * (slot + slot / 4 + 4));
      VarHandle.releaseFence();
      buckets[bucket] = entries;
    }
    entries[2 * slot] = position;
    entries[2 * slot + 1] = (long) placement << 32;
    int[] index = indexes[bucket];
    if (5 * (slot + 1) > 3 * index.length) {
      index = new int[2 * index.length];
      for (int older = 0; older < slot; older++) {
        insert(index, entries[2 * older] & ~ERASED, older);
      }
      VarHandle.releaseFence();
      indexes[bucket] = index;
      indexLengths[bucket] = index.length;
    }
    insert(index, position, slot);
    filled.setRelease(bucket, slot + 1);
    total.setRelease(total.getPlain() + 1);
    return HouseholdNumbers.of(bucket, slot);
  }

  /// Numbers, in order, those of these households that have no number.
  public void addAll(Households households) {
    for (int i = 0; i < households.size(); i++) {
      if (find(households.positions()[i], households.placements()[i]) == ABSENT) {
        add(households.positions()[i], households.placements()[i]);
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

  public synchronized void markErased(int[] numbers) {
    for (int number : numbers) {
      buckets[bucket(number)][2 * slot(number)] |= ERASED;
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
      int sum = 0;
      for (int i = start; i < end; i++) {
        int number = Records.major(rows[i]);
        sum += (int) buckets[bucket(number)][2 * slot(number) + 1];
      }
      touched += sum;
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
