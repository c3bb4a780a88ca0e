package reach.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import reach.question.Tally;
import reach.sketch.Household;

/// A copy of one snapshot of a [MemoryStore]. It refuses calls that break the interface's rules,
/// and hands keys over a few at a time, as any store may. Some of its lists are bitmaps.
final class MemoryReader implements SnapshotReader {
  private static final int KEYS_AT_ONCE = 100;

  private final MemoryStore store;
  private final long snapshot;
  private final Map<Household, Integer> numbers;
  private final int[] numbersIn;
  private final Map<Integer, Household> households;
  private final NavigableSet<Long> lists;
  private final NavigableSet<Long> rows;
  private final long population;
  private boolean reading;

  MemoryReader(MemoryStore store, long snapshot, Map<Household, Integer> numbers, int[] numbersIn) {
    this.store = store;
    this.snapshot = snapshot;
    this.numbers = numbers;
    this.numbersIn = numbersIn;
    households = new HashMap<>();
    lists = new TreeSet<>();
    rows = new TreeSet<>();
    numbers.forEach((household, number) -> households.put(number, household));
    Map<Household, Set<Integer>> live = store.rowsAt(snapshot);
    population = live.size();
    live.forEach(
        (household, row) -> {
          int number = find(household.position(), household.placement());
          row.forEach(segment -> rows.add(PairKeys.of(number, segment)));
          row.forEach(segment -> lists.add(PairKeys.of(segment, number)));
        });
  }

  /// Another reader of the same copy.
  MemoryReader(MemoryReader other) {
    store = other.store;
    snapshot = other.snapshot;
    numbers = other.numbers;
    numbersIn = other.numbersIn;
    households = other.households;
    lists = other.lists;
    rows = other.rows;
    population = other.population;
  }

  @Override
  public long snapshot() {
    return snapshot;
  }

  @Override
  public long population() {
    return population;
  }

  @Override
  public int size(int segment) {
    return keysOf(lists, segment).size();
  }

  @Override
  public Tally sums(long after) {
    return store.sums(after, snapshot);
  }

  @Override
  public int numbersIn(int bucket) {
    return numbersIn[bucket];
  }

  @Override
  public int find(long position, int placement) {
    return numbers.getOrDefault(new Household(position, placement), ABSENT);
  }

  @Override
  public long position(int household) {
    return Objects.requireNonNull(households.get(household)).position();
  }

  @Override
  public int placement(int household) {
    return Objects.requireNonNull(households.get(household)).placement();
  }

  @Override
  public int degree(int household) {
    return keysOf(rows, household).size();
  }

  @Override
  public void readLists(int[] segments, int firstBucket, int endBucket, PairBuffer out) {
    fill(segments, (one, sink) -> lists(one, firstBucket, endBucket, sink), out);
    for (int place = 0; place < segments.length; place++) {
      if ((segments[place] + snapshot) % 3 == 0 && out.length(place) > 0) {
        makeBitmap(place, firstBucket, endBucket, out);
      }
    }
  }

  private void makeBitmap(int place, int firstBucket, int endBucket, PairBuffer out) {
    int next = out.starts[place];
    out.starts[place] = out.size;
    for (int bucket = firstBucket; bucket < endBucket; bucket++) {
      int ints = PairBuffer.intsOfABitmap(numbersIn[bucket]);
      out.reserve(ints);
      Arrays.fill(out.values, out.size, out.size + ints, 0);
      for (;
          next < out.ends[place] && HouseholdNumbers.bucket(out.values[next]) == bucket;
          next++) {
        int ordinal = HouseholdNumbers.ordinal(out.values[next]);
        out.values[out.size + ordinal / Integer.SIZE] |= 1 << ordinal;
      }
      out.size += ints;
    }
    out.ends[place] = out.size;
    out.bitmaps.set(place);
  }

  @Override
  public void readRows(int[] households, PairBuffer out) {
    fill(households, this::rows, out);
  }

  private static void fill(int[] majors, BiConsumer<int[], Sink> reader, PairBuffer out) {
    out.clear(majors.length);
    for (int place = 0; place < majors.length; place++) {
      out.starts[place] = out.size;
      reader.accept(
          new int[] {majors[place]},
          (keys, count) -> {
            out.reserve(count);
            for (int i = 0; i < count; i++) {
              out.values[out.size++] = PairKeys.minor(keys[i]);
            }
          });
      out.ends[place] = out.size;
    }
  }

  @Override
  public void lists(int[] segments, int firstBucket, int endBucket, Sink sink) {
    Objects.checkFromToIndex(firstBucket, endBucket, HouseholdNumbers.BUCKETS);
    read(
        lists,
        segments,
        (keys, count) -> {
          int kept = 0;
          for (int i = 0; i < count; i++) {
            int bucket = HouseholdNumbers.bucket(PairKeys.minor(keys[i]));
            keys[kept] = keys[i];
            kept += bucket >= firstBucket && bucket < endBucket ? 1 : 0;
          }
          sink.accept(keys, kept);
        });
  }

  @Override
  public void rows(int[] households, Sink sink) {
    read(rows, households, sink);
  }

  private void read(NavigableSet<Long> set, int[] majors, Sink sink) {
    if (reading || IntStream.range(1, majors.length).anyMatch(i -> majors[i - 1] >= majors[i])) {
      throw new AssertionError("a read is nested in another, or out of order");
    }
    reading = true;
    long[] keys = new long[KEYS_AT_ONCE];
    int count = 0;
    for (int major : majors) {
      for (long key : keysOf(set, major)) {
        keys[count++] = key;
        if (count == keys.length) {
          sink.accept(keys, count);
          count = 0;
        }
      }
    }
    sink.accept(keys, count);
    reading = false;
  }

  private static Set<Long> keysOf(NavigableSet<Long> set, int major) {
    return set.subSet(PairKeys.of(major, 0), true, PairKeys.of(major, Integer.MAX_VALUE), true);
  }

  @Override
  public void close() {}
}
