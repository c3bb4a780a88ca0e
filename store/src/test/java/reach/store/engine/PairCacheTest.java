package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.engine.Stores.randomPairs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.change.Change;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;

/// Reads through the caches must equal those that go round them, at any snapshot.
class PairCacheTest {
  private static final int HOUSEHOLDS = 600;
  private static final int SEGMENTS = 60;

  @TempDir Path dir;

  /// The memtable's size sets the caches', and how many changes are recent. In the first case
  /// everything fits, and in the last hardly a list does.
  @ParameterizedTest
  @CsvSource({"1, 60000", "2, 8000", "3, 2000", "4, 700", "5, 60"})
  void cachedReadsEqualPlainOnes(long seed, int memtable) throws IOException {
    var random = new Random(seed);
    try (Store store = open(memtable)) {
      List<SnapshotReader> held = new ArrayList<>();
      for (int turn = 0; turn < 400; turn++) {
        // Some pauses outlast the recent changes.
        for (int left = turn % 150 == 149 ? 80 : random.nextInt(3); left > 0; left--) {
          change(store, random);
        }
        held.add(store.read(snapshotOf(store, random)));
        compare(held.get(random.nextInt(held.size())), random);
        compare(held.getLast(), random);
        if (held.size() > 3) {
          held.remove(random.nextInt(held.size())).close();
        }
      }
      held.forEach(SnapshotReader::close);
    }
  }

  /// With the smaller memtables, a correction can also be too large to stay among the recent
  /// changes.
  @ParameterizedTest
  @CsvSource({"1, 60000", "2, 8000", "3, 700", "4, 60"})
  void cachedReadsEqualPlainOnesAcrossReplacementsDeletionsAndErasures(long seed, int memtable)
      throws IOException {
    var random = new Random(seed);
    try (Store store = open(memtable)) {
      for (int turn = 0; turn < 300; turn++) {
        change(store, random);
        try (SnapshotReader before = store.read(store.applied())) {
          compare(before, random);
          correct(store, random);
          try (SnapshotReader after = store.read(store.applied());
              SnapshotReader pinned = store.read(snapshotOf(store, random))) {
            List.of(after, before, pinned).forEach(reader -> compare(reader, random));
          }
        }
      }
    }
  }

  @Test
  void readersShareTheCachesWhileChangesArrive() throws IOException {
    var done = new AtomicBoolean();
    try (Store store = open(5_000);
        var threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> readers = new ArrayList<>();
      for (int seed = 0; seed < 3; seed++) {
        var random = new Random(seed);
        Runnable reading =
            () -> {
              while (!done.get()) {
                try (SnapshotReader reader = store.read(snapshotOf(store, random))) {
                  compare(reader, random);
                }
              }
            };
        readers.add(CompletableFuture.runAsync(reading, threads));
      }
      try {
        var random = new Random(9);
        for (int turn = 0; turn < 1_500; turn++) {
          change(store, random);
          try (SnapshotReader reader = store.read(store.applied())) {
            compare(reader, random);
          }
        }
      } finally {
        done.set(true);
      }
      readers.forEach(CompletableFuture::join);
    }
  }

  @Test
  void aCacheThatNobodyReadsGivesUpTheHeapThatItMayNoLongerHave() throws IOException {
    int[] segment = {0};
    var limits = new AtomicReference<>(new Limits(60_000, 1 << 20, 0, 1 << 20, 2048));
    var environment = new Environment(Disk.REAL, new Random(1)::nextLong, () -> 0, limits::get);
    try (Store store = LsmStore.open(dir, Stores.IDENTITY, environment)) {
      store.apply(List.of(randomPairs(0, 2_000, HOUSEHOLDS, 1, false)));
      try (SnapshotReader reader = store.read(store.applied())) {
        reader.readLists(segment, 0, BUCKETS, new PairBuffer());
        Stores.settle(store, 0);
        assertThat(reader.cachedLists(segment)).isEqualTo(1);

        limits.set(new Limits(10, 1 << 20, 0, 1 << 20, 2048));
        Stores.settle(store, 0);
        assertThat(reader.cachedLists(segment)).isZero();
      }
    }
  }

  @Test
  void aListThatIsReadOftenStaysCachedAsItChanges() throws IOException {
    int[] segment = {0};
    try (Store store = open(60_000)) {
      store.apply(List.of(randomPairs(0, 100, HOUSEHOLDS, 1, false)));
      for (int turn = 1; turn < 600; turn++) {
        try (SnapshotReader reader = store.read(store.applied())) {
          // Any read logs the newest changes.
          reader.readLists(new int[] {1}, 0, BUCKETS, new PairBuffer());
          assertThat(reader.cachedLists(segment)).isEqualTo(turn > 1 ? 1 : 0);
          reader.readLists(segment, 0, BUCKETS, new PairBuffer());
        }
        store.apply(List.of(randomPairs(turn, 4, HOUSEHOLDS, 1, turn % 3 == 2)));
      }
    }
  }

  private Store open(int memtable) throws IOException {
    return Stores.open(dir, new Limits(memtable, 100_000, 1 << 20, 1 << 20, 64), 1);
  }

  private static void change(Store store, Random random) throws IOException {
    int pairs = random.nextInt(6) == 0 ? 0 : random.nextInt(200);
    boolean remove = random.nextInt(3) == 0;
    store.apply(List.of(randomPairs(random.nextLong(), pairs, HOUSEHOLDS, SEGMENTS, remove)));
    if (store.wantsFlush()) {
      Stores.settle(store, 0);
    }
  }

  private static void correct(Store store, Random random) {
    int[] segments = random.ints(2, 0, SEGMENTS).sorted().distinct().toArray();
    var sharding = new Sharding(1, 1);
    switch (random.nextInt(3)) {
      case 0 -> store.apply(List.of(SliceFormat.write(new Change.Delete(segments))));
      case 1 -> {
        var erased = List.of(Stores.household(random.nextInt(HOUSEHOLDS)));
        store.apply(List.of(ErasureSlices.of(erased, sharding)[0]));
      }
      default -> {
        long load = store.applied();
        var staged = new PairBatch();
        random
            .ints(random.nextInt(400), 0, HOUSEHOLDS)
            .forEach(number -> staged.add(Stores.household(number), segments[0]));
        byte[] declared = SliceFormat.write(new Change.Declare(load, segments));
        store.apply(List.of(declared, staged.slices(sharding, load)[0]));
        store.apply(List.of(SliceFormat.write(new Change.Commit(load))));
      }
    }
  }

  private static long snapshotOf(Store store, Random random) {
    return Math.max(0, store.applied() - random.nextInt(1 << random.nextInt(8)));
  }

  private static void compare(SnapshotReader reader, Random random) {
    var buffer = new PairBuffer();
    int[] segments = random.ints(12, 0, SEGMENTS + 2).distinct().toArray();
    int first = random.nextBoolean() ? 0 : random.nextInt(BUCKETS);
    int end = random.nextBoolean() ? BUCKETS : random.nextInt(first, BUCKETS) + 1;
    reader.readLists(segments, first, end, buffer);
    List<Long> plain = new ArrayList<>();
    SnapshotReader.Sink sink = (keys, count) -> Arrays.stream(keys, 0, count).forEach(plain::add);
    for (int segment : segments) {
      reader.lists(new int[] {segment}, first, end, sink);
    }
    assertThat(keysOf(segments, buffer)).isEqualTo(plain);

    int[] households =
        random
            .ints(120, 0, BUCKETS)
            .distinct()
            .flatMap(
                bucket ->
                    IntStream.range(0, reader.numbersIn(bucket))
                        .map(ordinal -> HouseholdNumbers.of(bucket, ordinal)))
            .toArray();
    reader.readRows(households, buffer);
    plain.clear();
    for (int household : households) {
      reader.rows(new int[] {household}, sink);
    }
    assertThat(keysOf(households, buffer)).isEqualTo(plain);
  }

  private static List<Long> keysOf(int[] majors, PairBuffer buffer) {
    List<Long> keys = new ArrayList<>();
    for (int place = 0; place < majors.length; place++) {
      for (int i = buffer.starts[place]; i < buffer.ends[place]; i++) {
        keys.add(PairKeys.of(majors[place], buffer.values[i]));
      }
    }
    return keys;
  }
}
