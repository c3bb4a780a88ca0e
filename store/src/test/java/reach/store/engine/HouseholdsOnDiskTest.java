package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.PairBatch;
import reach.sketch.Sharding;

class HouseholdsOnDiskTest {
  @Test
  void aClosedStoreTellsItsHouseholdsThoughNoneHasALivePair(@TempDir Path dir) throws IOException {
    var batch = new PairBatch();
    IntStream.range(0, 100_000).forEach(number -> batch.add(Stores.household(number), 0));
    // They are in the change log first, and then in the saved tables.
    for (long horizon : new long[] {0, 2}) {
      try (LsmStore store = LsmStore.open(dir, Stores.IDENTITY)) {
        store.apply(List.of(batch.slices(new Sharding(1, 1), 7)[0]));
        Stores.settle(store, horizon);
      }

      assertThat(LsmStore.householdsIn(dir, Stores.IDENTITY, 90_000)).isBetween(95_000L, 105_000L);
      assertThat(LsmStore.householdsIn(dir, Stores.IDENTITY, 900_000))
          .isBetween(100_000L, 900_000L);
    }
  }
}
