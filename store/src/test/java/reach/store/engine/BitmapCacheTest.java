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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.change.Change;
import reach.change.ErasureSlices;
import reach.change.SliceFormat;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

/// A dense list has the same households as a bitmap as it has in the runs, at any snapshot.
class BitmapCacheTest {
  private static final int SEGMENTS = 3;

  /// Buckets then outgrow the 64 that a bitmap first has room for.
  private static final int FIRST_HOUSEHOLDS = 50_000;

  @TempDir Path dir;

  private final AtomicInteger bitmaps = new AtomicInteger();

  /// The memtable's size sets the cache's, and how many changes are recent.
  @ParameterizedTest
  @CsvSource({"1, 60000", "2, 12000", "3, 4000"})
  void bitmapsEqualPlainReadsAsHouseholdsComeAndListsAreDeleted(long seed, int memtable)
      throws IOException {
    var random = new Random(seed);
    try (Store store = open(memtable)) {
      List<SnapshotReader> held = new ArrayList<>();
      for (int turn = 0; turn < 200; turn++) {
        // Some pauses outlast the recent changes.
        for (int left = turn % 70 == 69 ? 40 : random.nextInt(3); left > 0; left--) {
          change(store, random);
        }
        if (turn % 90 == 45) {
          store.apply(List.of(SliceFormat.write(new Change.Delete(new int[] {1}))));
          compare(held.getLast(), random);
          store.apply(List.of(randomPairs(turn, 18_000, FIRST_HOUSEHOLDS, SEGMENTS, false)));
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
    assertThat(bitmaps).hasValueGreaterThan(50);
  }

  @Test
  void readersShareBitmapsWhileChangesArrive() throws IOException {
    var done = new AtomicBoolean();
    try (Store store = open(20_000);
        var threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> readers = new ArrayList<>();
      for (int seed = 0; seed < 2; seed++) {
        var random = new Random(seed);
        Runnable reading =
            () -> {
              while (!done.get()) {
                compare(store, random);
              }
            };
        readers.add(CompletableFuture.runAsync(reading, threads));
      }
      try {
        var random = new Random(9);
        for (int turn = 0; turn < 200; turn++) {
          change(store, random);
          compare(store, random);
        }
      } finally {
        done.set(true);
      }
      readers.forEach(CompletableFuture::join);
    }
    assertThat(bitmaps).hasValueGreaterThan(100);
  }

  @Test
  void aBitmapOutlastsTheRecentChangesWhileOtherListsAreRead() throws IOException {
    var buffer = new PairBuffer();
    try (Store store = open(12_000)) {
      for (int turn = 0; turn <= 60; turn++) {
        store.apply(List.of(randomPairs(turn, 300, FIRST_HOUSEHOLDS, SEGMENTS, false)));
        try (SnapshotReader reader = store.read(store.applied())) {
          reader.readLists(new int[] {turn % 60 == 0 ? 0 : SEGMENTS}, 0, BUCKETS, buffer);
        }
      }
    }
    assertThat(buffer.bitmaps.get(0)).isTrue();
  }

  private Store open(int memtable) throws IOException {
    Store store = Stores.open(dir, new Limits(memtable, 1_000_000, 1 << 20, 1 << 20, 64), 1);
    store.apply(List.of(randomPairs(-1, 30_000, FIRST_HOUSEHOLDS, SEGMENTS, false)));
    // These households are in no dense list yet.
    store.apply(List.of(randomPairs(-2, 150_000, FIRST_HOUSEHOLDS, 2_000, false)));
    Stores.settle(store, 0);
    return store;
  }

  private static void change(Store store, Random random) throws IOException {
    int households = FIRST_HOUSEHOLDS + 1_000 * (int) store.applied();
    if (random.nextInt(10) == 0) {
      var erased = List.of(Stores.household(random.nextInt(FIRST_HOUSEHOLDS)));
      store.apply(List.of(ErasureSlices.of(erased, new Sharding(1, 1))[0]));
    } else {
      boolean remove = random.nextInt(3) == 0;
      int pairs = random.nextInt(6) == 0 ? 0 : random.nextInt(400);
      store.apply(
          List.of(
              randomPairs(
                  random.nextLong(),
                  pairs,
                  remove ? FIRST_HOUSEHOLDS : households,
                  SEGMENTS,
                  remove)));
    }
    if (store.wantsFlush()) {
      Stores.settle(store, 0);
    }
  }

  private static long snapshotOf(Store store, Random random) {
    return Math.max(2, store.applied() - random.nextInt(1 << random.nextInt(7)));
  }

  private void compare(Store store, Random random) {
    try (SnapshotReader reader = store.read(snapshotOf(store, random))) {
      compare(reader, random);
    }
  }

  private void compare(SnapshotReader reader, Random random) {
    var buffer = new PairBuffer();
    int[] segments = random.ints(3, 0, SEGMENTS + 1).distinct().toArray();
    int first = random.nextBoolean() ? 0 : random.nextInt(BUCKETS);
    int end = random.nextBoolean() ? BUCKETS : random.nextInt(first, BUCKETS) + 1;
    reader.readLists(segments, first, end, buffer);
    bitmaps.addAndGet(buffer.bitmaps.cardinality());
    for (int place = 0; place < segments.length; place++) {
      IntStream.Builder plain = IntStream.builder();
      reader.lists(
          new int[] {segments[place]},
          first,
          end,
          (keys, count) -> Arrays.stream(keys, 0, count).mapToInt(PairKeys::minor).forEach(plain));
      int[] values = Arrays.copyOfRange(buffer.values, buffer.starts[place], buffer.ends[place]);
      assertThat(buffer.bitmaps.get(place) ? householdsIn(values, first, end, reader) : values)
          .isEqualTo(plain.build().toArray());
    }
  }

  private static int[] householdsIn(int[] bitmap, int first, int end, SnapshotReader reader) {
    IntStream.Builder households = IntStream.builder();
    int start = 0;
    for (int bucket = first; bucket < end; bucket++) {
      int ints = PairBuffer.intsOfABitmap(reader.numbersIn(bucket));
      for (int ordinal = 0; ordinal < ints * Integer.SIZE; ordinal++) {
        if ((bitmap[start + ordinal / Integer.SIZE] >>> ordinal & 1) != 0) {
          households.add(HouseholdNumbers.of(bucket, ordinal));
        }
      }
      start += ints;
    }
    assertThat(start).isEqualTo(bitmap.length);
    return households.build().toArray();
  }
}
