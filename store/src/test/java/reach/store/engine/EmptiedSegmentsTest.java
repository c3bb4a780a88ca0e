package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Sharding;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

class EmptiedSegmentsTest {
  private static final int PAIRS = 1_000;

  /// The deletion fills the first memtable, so the tables are saved just after it.
  private static final Limits LIMITS = new Limits(2 * PAIRS, 1 << 20, 0, 1, 64);

  @Test
  void anOlderSnapshotKeepsItsSizesAfterARestart(@TempDir Path dir) throws IOException {
    var batch = new PairBatch();
    IntStream.range(0, PAIRS).forEach(number -> batch.add(Stores.household(number), 5));
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      store.apply(List.of(batch.slices(new Sharding(1, 1))[0]));
      store.apply(List.of(SliceFormat.write(new Change.Delete(new int[] {5}))));
      store.flush();
    }
    try (Store store = Stores.open(dir, LIMITS, 2);
        SnapshotReader reader = store.read(1)) {
      assertThat(reader.sums(0).total()).isEqualTo(PAIRS);
    }
  }
}
