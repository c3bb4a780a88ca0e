package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.engine.Stores.household;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.Days;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Sharding;
import reach.store.OwnProcess;
import reach.store.SnapshotReader;
import reach.store.Store;

/// Single snapshots whose changes would not fit the heap, in a process of their own.
class SmallHeapTest {
  private static final Sharding ONE_GROUP = new Sharding(1, 1);
  private static final int BATCH = 50_000;
  private static final int LONG_LIST = 700_000;
  private static final int LONG_ROW = 2_000_000;
  private static final int GIANTS = 2;

  @Test
  void aSnapshotOfAnySizeIsApplied(@TempDir Path dir) throws Exception {
    OwnProcess.run("-Xmx96m", SmallHeapTest.class, dir.toString());
  }

  public static void main(String[] arguments) throws IOException {
    Path dir = Path.of(arguments[0]);
    try (Store store = LsmStore.open(dir.resolve("list"), Stores.IDENTITY)) {
      replace(store, 1, 0);
      expectChange(store, LONG_LIST);
      replace(store, 2, LONG_LIST);
      expectChange(store, 0);
      apply(store, SliceFormat.write(new Change.Delete(new int[] {0})));
      expectChange(store, -LONG_LIST);
    }
    try (Store store = LsmStore.open(dir.resolve("rows"), Stores.IDENTITY)) {
      eraseGiants(store);
      expectChange(store, -GIANTS * LONG_ROW);
    }
    try (Store store = LsmStore.open(dir.resolve("rule"), Stores.IDENTITY)) {
      var names = RoaringBitmap.bitmapOfRange(0, 40_000_000);
      apply(store, Stores.randomPairs(1, 1_000, 100, 1_000, false));
      apply(store, SliceFormat.write(new Change.Redate(20_000, names)));
      apply(store, SliceFormat.write(new Change.Redate(Days.NONE, names)));
      store.flush();
      assertThat(store.diskBytes()).isLessThan(100_000);
    }
    // A restart replays those snapshots.
    for (String name : List.of("list", "rows")) {
      try (Store store = LsmStore.open(dir.resolve(name), Stores.IDENTITY);
          SnapshotReader reader = store.read(store.applied())) {
        assertThat(reader.population()).isZero();
      }
    }
  }

  private static void replace(Store store, long load, int firstHousehold) throws IOException {
    apply(store, SliceFormat.write(new Change.Declare(load, new int[] {0})));
    for (int first = firstHousehold; first < firstHousehold + LONG_LIST; first += BATCH) {
      var batch = new PairBatch();
      IntStream.range(first, first + BATCH).forEach(number -> batch.add(household(number), 0));
      apply(store, batch.slices(ONE_GROUP, load)[0]);
    }
    apply(store, SliceFormat.write(new Change.Commit(load)));
  }

  private static void eraseGiants(Store store) throws IOException {
    var giants = IntStream.range(0, GIANTS).mapToObj(Stores::household).toList();
    for (int first = 0; first < LONG_ROW; first += BATCH) {
      var batch = new PairBatch();
      for (int segment = first; segment < first + BATCH; segment++) {
        for (var giant : giants) {
          batch.add(giant, segment);
        }
      }
      apply(store, batch.slices(ONE_GROUP)[0]);
    }
    apply(store, ErasureSlices.of(giants, ONE_GROUP)[0]);
  }

  private static void apply(Store store, byte[] slice) throws IOException {
    store.apply(List.of(slice));
    if (store.wantsFlush()) {
      Stores.settle(store, 0);
    }
  }

  private static void expectChange(Store store, long pairs) throws IOException {
    store.flush();
    assertThat(store.steps(store.applied() - 1, 1 << 16).getFirst().sums().total())
        .isEqualTo(pairs);
    store.verify();
  }
}
