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

  /// This many buckets share their arrays, as a *part*. Many small arrays would cost a look-up twice
  /// the cache misses, and one large one would stop applying for long as it grew.
  private static final int PART_BUCKETS = 32;

  private static final int PARTS = BUCKETS / PART_BUCKETS;

  /// Each bucket has an equal stretch of its part's array. That has two longs a household: its
  /// position and [#ERASED]; then its placement and its degree.
  private final long[][] parts = new long[PARTS][2 * PART_BUCKETS];

  /// Linear probing by position. An entry is 10 low bits of the position, and the slot plus one. It
  /// does not tell the bucket, so it may be another's.
  private final int[][] indexes = new int[PARTS][2];

  private final int[] stagedParts = new int[STAGE];
  private final int[] stagedPlaces = new int[STAGE];
  private final int[] indexed = new int[PARTS];
  private final AtomicIntegerArray filled = new AtomicIntegerArray(BUCKETS);

  /// In the order of their erasure.
  private final IntArrayList erased = new IntArrayList();

  /// Keeps the loads that only warm the processor's cache from being optimised away.
  @SuppressWarnings("UnusedVariable")
  private int touched;

  HouseholdTable() {}

  public int numbersIn(int bucket) {
    return filled.get(bucket);
  }

  /// A household's number, or `ABSENT`.
  public int find(long position, int placement) {
    int bucket = bucketAt(position);
    int count = filled.get(bucket);
    int[] index = indexes[bucket / PART_BUCKETS];
    int at = homeOf(position, index.length);
    for (int entry; (entry = index[at]) != 0; at = (at + 1) & (index.length - 1)) {
      int slot = (entry ^ tagOf(position)) - 1;
      if (slot >= 0 && slot < count) {
        int number = HouseholdNumbers.of(bucket, slot);
        if (position(number) == position && placement(number) == placement) {
          return number;
        }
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
    for (int i = 0; i < count; i++) {
      long position = positions[from + i];
      stagedParts[i] = bucketAt(position) / PART_BUCKETS;
      stagedPlaces[i] = homeOf(position, indexOf(position).length);
    }
    touchIndexes(count);
    for (int i = 0; i < count; i++) {
      numbers[i] = likelyNumber(positions[from + i]);
      stage(i, numbers[i]);
    }
    touchEntries(count);
    for (int i = 0; i < count; i++) {
      int number = numbers[i];
      long position = positions[from + i];
      // An unused slot has position 0.
      boolean found =
          first(number) == position
              && placement(number) == households.placements()[from + i]
              && position != 0;
      numbers[i] = found ? number : ABSENT;
    }
  }

  private void stage(int i, int number) {
    stagedParts[i] = bucket(number) / PART_BUCKETS;
    stagedPlaces[i] = placeOf(number, partOf(number));
  }

  /// The fewer instructions a loop has, the more of its cache misses overlap.
  private void touchIndexes(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += indexes[stagedParts[i] & (PARTS - 1)][stagedPlaces[i]];
    }
    touched += sum;
  }

  private void touchEntries(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      // An entry may lie in two cache lines.
      long[] entries = parts[stagedParts[i] & (PARTS - 1)];
      sum += entries[stagedPlaces[i]] + entries[stagedPlaces[i] + 1];
    }
    touched += (int) sum;
  }

  /// Goes by the index alone, and gives 0 if it has no match.
  private int likelyNumber(long position) {
    int[] index = indexOf(position);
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
    int part = bucket / PART_BUCKETS;
    int slot = filled.getPlain(bucket);
    if (slot == SLOTS) {
      throw new Refusal(Reason.TOO_LARGE, "a shard group holds too many households");
    }
    if (2 * slot == parts[part].length / PART_BUCKETS) {
      growPart(part, slot + slot / 4 + 4);
    }
    if (5L * ++indexed[part] > 3L * indexes[part].length) {
      growIndex(part);
    }
    int number = HouseholdNumbers.of(bucket, slot);
    long[] entries = parts[part];
    entries[placeOf(number, entries)] = position;
    entries[placeOf(number, entries) + 1] = (long) placement << 32;
    insert(indexes[part], position, slot);
    filled.setRelease(bucket, slot + 1);
    return number;
  }

  private void growPart(int part, int slots) {
    long[] old = parts[part];
    long[] entries = new long[2 * slots * PART_BUCKETS];
    int stretch = old.length / PART_BUCKETS;
    for (int i = 0; i < PART_BUCKETS; i++) {
      System.arraycopy(old, i * stretch, entries, i * 2 * slots, stretch);
    }
    VarHandle.releaseFence();
    parts[part] = entries;
  }

  private void growIndex(int part) {
    int[] index = new int[2 * indexes[part].length];
    for (int bucket = part * PART_BUCKETS; bucket < (part + 1) * PART_BUCKETS; bucket++) {
      for (int slot = 0; slot < filled.getPlain(bucket); slot++) {
        insert(index, position(HouseholdNumbers.of(bucket, slot)), slot);
      }
    }
    VarHandle.releaseFence();
    indexes[part] = index;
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
    return first(number) & ~ERASED;
  }

  public int placement(int number) {
    return (int) (second(number) >>> 32);
  }

  /// The newest degree. Other threads than the one that applies read it through [Tables].
  public int degree(int number) {
    return (int) second(number);
  }

  /// Only for the thread that applies.
  public boolean isErased(int number) {
    return first(number) < 0;
  }

  public synchronized void markErased(int[] numbers) {
    for (int number : numbers) {
      long[] entries = partOf(number);
      entries[placeOf(number, entries)] |= ERASED;
      erased.add(number);
    }
  }

  /// The numbers of the first households to be erased.
  public synchronized int[] firstErased(int count) {
    return Arrays.copyOf(erased.elements(), count);
  }

  /// Adds to a degree, and returns how many more households have a pair.
  int addDegree(int number, int change) {
    long[] entries = partOf(number);
    int place = placeOf(number, entries) + 1;
    int before = (int) entries[place];
    entries[place] += change;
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
      touchEntries(end - start);
      for (int i = start; i < end; i++) {
        gained += addDegree(Records.major(rows[i]), Records.sign(rows[i]));
      }
    }
    return gained;
  }

  private long first(int number) {
    long[] entries = partOf(number);
    return entries[placeOf(number, entries)];
  }

  private long second(int number) {
    long[] entries = partOf(number);
    return entries[placeOf(number, entries) + 1];
  }

  private long[] partOf(int number) {
    return parts[bucket(number) / PART_BUCKETS];
  }

  private static int placeOf(int number, long[] entries) {
    return bucket(number) % PART_BUCKETS * (entries.length / PART_BUCKETS) + 2 * slot(number);
  }

  private int[] indexOf(long position) {
    return indexes[bucketAt(position) / PART_BUCKETS];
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
