package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.store.SnapshotReader;
import reach.store.Store;

/// A store keeps the era of its newest snapshot, and can pass over any run of numbers.
class SlotsTest {
  private static final long FAR = 1L << 44;

  @TempDir Path dir;

  @Test
  void theEraIsAsDurableAsItsSnapshot() throws IOException {
    try (Store store = open()) {
      store.apply(1, 7, List.of(pairs(1)));
      store.flush();
      store.apply(2, 9, List.of(pairs(2)));
      assertThat(store.era()).isEqualTo(9);
    }
    try (Store store = open()) {
      assertThat(List.of(store.newestBegun(), store.era())).containsExactly(1L, 7L);
      store.apply(2, 11, List.of(new byte[0]));
      Stores.settle(store, 2);
    }
    try (Store store = open()) {
      assertThat(List.of(store.newestBegun(), store.era())).containsExactly(2L, 11L);
    }
    assertThat(LsmStore.newestBegunIn(dir, Stores.IDENTITY)).isEqualTo(new LsmStore.Begun(2, 11));
  }

  @Test
  void snapshotsOnBothSidesOfASkipCanBeRead() throws IOException {
    long[] sizes = new long[5];
    long[] snapshots = {FAR, FAR + 1, FAR + 2, 2 * FAR, 2 * FAR + 1};
    try (Store store = open()) {
      for (int i = 0; i < snapshots.length; i++) {
        store.apply(snapshots[i], 7, List.of(snapshots[i] % FAR == 0 ? new byte[0] : pairs(i)));
        sizes[i] = population(store, snapshots[i]);
      }
      expect(store, snapshots, sizes);
      Stores.settle(store, 0);
    }
    assertThat(sizes[3]).isEqualTo(sizes[2]).isLessThan(sizes[4]);
    try (Store store = open()) {
      expect(store, snapshots, sizes);
      Stores.settle(store, 2 * FAR);
      assertThat(population(store, 2 * FAR)).isEqualTo(sizes[3]);
      store.verify();
    }
  }

  private static void expect(Store store, long[] snapshots, long[] sizes) {
    for (int i = 0; i < snapshots.length; i++) {
      assertThat(population(store, snapshots[i])).isEqualTo(sizes[i]);
    }
    assertThat(population(store, 0)).isZero();
    assertThat(population(store, FAR / 2)).isZero();
    assertThat(population(store, FAR + FAR / 2)).isEqualTo(sizes[2]);
  }

  private static long population(Store store, long snapshot) {
    try (SnapshotReader reader = store.read(snapshot)) {
      return reader.population();
    }
  }

  private static byte[] pairs(int seed) {
    return Stores.randomPairs(seed, 100, 10_000, 5, false);
  }

  private Store open() throws IOException {
    return LsmStore.open(dir, Stores.IDENTITY);
  }
}
