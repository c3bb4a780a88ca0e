package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.engine.Stores.household;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Sharding;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

class OpenLoadsTest {
  private static final int ROWS = 10;
  private static final Limits LIMITS = new Limits(ROWS, 1 << 20, 0, 1 << 20, 64);

  @TempDir Path dir;

  /// A process may have about 65,000 mappings, and a cluster 10,000 open loads.
  @Test
  @EnabledOnOs(OS.LINUX)
  void openLoadsHoldNoMappings() throws IOException {
    int loads = 10;
    int batches = Limits.MAX_RUNS + 2;
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      for (int batch = 0; batch < batches; batch++) {
        for (int load = 1; load <= loads; load++) {
          stage(store, load, batch);
        }
      }
      assertThat(mappings()).as("after flushes").isZero();
      Stores.settle(store, 0);
      assertThat(mappings()).as("after merges").isZero();
    }
    try (Store store = Stores.open(dir, LIMITS, 2)) {
      assertThat(mappings()).as("after a restart").isZero();
      store.apply(List.of(SliceFormat.write(new Change.Commit(3))));
      assertThat(mappings()).as("after a commit").isZero();
      assertThat(sizeOf(store, 3)).isEqualTo(batches * ROWS);
    }
  }

  @Test
  void aCommitThatCannotMapItsFilesCanBeAppliedAgain() throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      stage(store, 1, 0);
      long before = store.applied();
      List<byte[]> commit = List.of(SliceFormat.write(new Change.Commit(1)));

      // No file can be mapped by a thread that is interrupted.
      Thread.currentThread().interrupt();
      try {
        assertThatThrownBy(() -> store.apply(commit)).isInstanceOf(UncheckedIOException.class);
      } finally {
        boolean _ = Thread.interrupted();
      }
      assertThat(store.applied()).isEqualTo(before);
      assertThat(sizeOf(store, 1)).isZero();
      store.flush();

      store.apply(commit);
      assertThat(sizeOf(store, 1)).isEqualTo(ROWS);
      store.flush();
      store.verify();
    }
  }

  /// Each load has the segment of its own number.
  private static void stage(Store store, int load, int batch) throws IOException {
    var pairs = new PairBatch();
    IntStream.range(0, ROWS).forEach(row -> pairs.add(household(batch * ROWS + row), load));
    store.apply(
        List.of(
            SliceFormat.write(new Change.Declare(load, new int[] {load})),
            pairs.slices(new Sharding(1, 1), load)[0]));
    store.flush();
  }

  private static int sizeOf(Store store, int segment) {
    try (SnapshotReader reader = store.read(store.applied())) {
      return reader.size(segment);
    }
  }

  private long mappings() throws IOException {
    String folder = dir.toRealPath().toString();
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(folder))
        .count();
  }
}
