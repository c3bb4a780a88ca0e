package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.engine.Stores.randomPairs;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.question.Tally;
import reach.store.HouseholdNumbers;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

/// Old snapshots of a history that is too long for the contract's model: generations of hundreds of
/// snapshots, and large deltas. Each must read as it did when it was the newest.
class HistoryTest {
  private static final int SEGMENTS = 300;

  private record Seen(long population, Map<Integer, Integer> sizes, long digest) {}

  @Test
  void everySnapshotReadsAsItFirstDid(@TempDir Path dir) throws IOException {
    var random = new Random(1);
    List<Seen> seen = new ArrayList<>();
    var limits = new Limits(90_000, 100_000, 1 << 20, 1, 4);
    try (Store store = Stores.open(dir, limits, 1)) {
      List<SnapshotReader> open = new ArrayList<>();
      for (int snapshot = 0; snapshot < 900; snapshot++) {
        seen.add(see(store, snapshot));
        int pairs = random.nextInt(5) == 0 ? 0 : random.nextInt(1_500);
        store.apply(List.of(randomPairs(snapshot, pairs, 400, SEGMENTS, random.nextBoolean())));
        if (snapshot % 50 == 0) {
          Stores.settle(store, 0);
          open.add(store.read(Math.max(0, snapshot - random.nextInt(300))));
        }
      }
      for (SnapshotReader reader : open) {
        try (reader) {
          assertThat(see(reader)).isEqualTo(seen.get((int) reader.snapshot()));
        }
      }
      store.flush();
    }
    try (Store store = Stores.open(dir, limits, 2)) {
      for (int snapshot = 1; snapshot < seen.size() - 1; snapshot += 1 + random.nextInt(20)) {
        assertThat(see(store, snapshot)).isEqualTo(seen.get(snapshot));
        assertThat(store.steps(snapshot, 1).getFirst().sums().total())
            .isEqualTo(pairsIn(seen.get(snapshot + 1)) - pairsIn(seen.get(snapshot)));
        int later = random.nextInt(snapshot, seen.size());
        try (SnapshotReader reader = store.read(later)) {
          assertThat(reader.sums(snapshot).total())
              .isEqualTo(pairsIn(seen.get(later)) - pairsIn(seen.get(snapshot)));
        }
      }
    }
  }

  /// Households that lie close together are counted in another way than those that lie apart.
  @Test
  void manyDegreesEqualEachAloneThoughChangesGoOn(@TempDir Path dir) throws IOException {
    var random = new Random(2);
    try (Store store = Stores.open(dir, new Limits(40_000, 100_000, 1 << 20, 1, 4), 1)) {
      for (int snapshot = 0; snapshot < 60; snapshot++) {
        store.apply(List.of(randomPairs(snapshot, 3_000, 20_000, 4, snapshot % 3 == 2)));
        Stores.settle(store, 0);
        try (SnapshotReader reader = store.read(random.nextLong(store.applied() + 1))) {
          store.apply(List.of(randomPairs(-snapshot, 500, 20_000, 4, false)));
          int firstOrdinal = random.nextInt(4);
          int[] households =
              IntStream.range(100, 100 + random.nextInt(60))
                  .flatMap(
                      bucket ->
                          IntStream.range(firstOrdinal, Math.min(15, reader.numbersIn(bucket)))
                              .map(ordinal -> HouseholdNumbers.of(bucket, ordinal)))
                  .filter(_ -> random.nextInt(4) > 0)
                  .toArray();

          assertThat(reader.degrees(households))
              .isEqualTo(Arrays.stream(households).map(reader::degree).toArray());
        }
      }
    }
  }

  @Test
  void aListThatALargeSnapshotEmptiedIsStillKnownToBeLong(@TempDir Path dir) throws IOException {
    try (Store store = Stores.open(dir, new Limits(1 << 20, 1 << 20, 1 << 20, 1, 4), 1)) {
      store.apply(List.of(randomPairs(1, 100_000, 1 << 20, 1, false)));
      store.apply(List.of(randomPairs(1, 100_000, 1 << 20, 1, true)));
      try (SnapshotReader reader = store.read(1)) {
        assertThat(reader.approximateSizes(new int[] {0})[0]).isGreaterThan(90_000);
      }
    }
  }

  /// The bytes that a reader allocates tell how much of the change log it decodes.
  @Test
  void aPinEarlyInAGenerationDecodesLessThanOneInTheMiddle(@TempDir Path dir) throws IOException {
    try (LsmStore store = Stores.open(dir, new Limits(400_000, 1 << 20, 1 << 20, 1, 4), 1)) {
      for (int snapshot = 1; snapshot <= 900; snapshot++) {
        store.apply(List.of(randomPairs(snapshot, 1_000, 10_000, 10_000, false)));
        if (snapshot % 300 == 0) {
          store.endGeneration();
          store.flush();
        }
      }
      long middle = bytesToRead(store, 150);
      assertThat(bytesToRead(store, 320)).isLessThan(middle / 3);
    }
  }

  private static long bytesToRead(Store store, long snapshot) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    store.read(snapshot).close();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static long pairsIn(Seen seen) {
    return seen.sizes.values().stream().mapToLong(size -> size).sum();
  }

  private static Seen see(Store store, long snapshot) {
    try (SnapshotReader reader = store.read(snapshot)) {
      return see(reader);
    }
  }

  private static Seen see(SnapshotReader reader) {
    Map<Integer, Integer> sizes = new TreeMap<>();
    Tally tally = reader.sums(0);
    tally.forEach(sizes::put);
    long[] digest = {0};
    reader.lists(
        new int[] {0, 7, 100, 101, SEGMENTS - 1},
        0,
        HouseholdNumbers.BUCKETS,
        (keys, count) -> {
          for (int i = 0; i < count; i++) {
            digest[0] = 31 * digest[0] + keys[i] + reader.degree(PairKeys.minor(keys[i]));
          }
        });
    return new Seen(reader.population(), sizes, digest[0]);
  }
}
