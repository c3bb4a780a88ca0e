package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.store.engine.state.Limits;

/// Stores get the same changes of every kind, and flush, merge, trim and restart at different
/// times. `-Dstore.seeds=100` searches further.
class ReplicasAgreeTest {
  @TempDir Path dir;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allHaveTheModelsPairsAndDaysAndStreamTheSameSizes(long seed) throws IOException {
    var history = DatedHistory.withReverts(seed, 30, 5, 40, 50);
    var random = new Random(seed);
    List<Map<Long, Map<Integer, Integer>>> streams = new ArrayList<>();
    for (int memtableRecords : new int[] {9, 60, 2_000}) {
      streams.add(follow(history, new Limits(memtableRecords, 100, 100, 300, 6), random));
    }
    assertThat(streams.getFirst()).hasSize(history.snapshots());
    assertThat(streams).containsOnly(streams.getFirst());
  }

  /// Returns what each snapshot did to each segment's size.
  private Map<Long, Map<Integer, Integer>> follow(
      DatedHistory history, Limits limits, Random random) throws IOException {
    Path folder = dir.resolve("store-" + limits.memtableRecords());
    Map<Long, Map<Integer, Integer>> stream = new TreeMap<>();
    int mostKept = 1 << random.nextInt(5);
    long horizon = 0;
    for (long flushed = 0; flushed < history.snapshots(); ) {
      // Closing loses what is not flushed, which may be the last parts of a snapshot.
      try (LsmStore store = Stores.open(folder, limits, random.nextLong())) {
        for (int left = random.nextInt(15); left > 0; left--) {
          long before = store.applied();
          history.feed(store, 1 + random.nextInt(3));
          for (var step : store.steps(before, Integer.MAX_VALUE)) {
            Map<Integer, Integer> growth = new TreeMap<>();
            step.sums().forEach(growth::put);
            growth.values().removeIf(pairs -> pairs == 0);
            stream.put(step.snapshot(), growth);
          }
          if (random.nextInt(4) == 0) {
            store.endGeneration();
          }
          if (random.nextBoolean()) {
            horizon = Math.max(horizon, store.applied() - random.nextInt(mostKept));
            Stores.settle(store, horizon);
          }
          history.check(store, store.applied());
          history.check(store, random.nextLong(horizon, store.applied() + 1));
        }
        flushed = store.flushed();
      }
    }
    return stream;
  }
}
