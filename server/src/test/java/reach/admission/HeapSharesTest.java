package reach.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.PairBatch;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.store.engine.state.SharedHeap;

class HeapSharesTest {
  private static final int HOUSEHOLDS = 10_000;

  @Test
  void sizesThatOutgrowTheirShareComeOutOfTheRequestsShare() {
    HeapShares.noteSizes(HeapShares.PINNED_SIZES_BYTES / 2);
    long before = HeapShares.requestBytes();
    HeapShares.noteSizes(HeapShares.PINNED_SIZES_BYTES * 3 / 2);
    long taken = before - HeapShares.requestBytes();
    HeapShares.noteSizes(0);

    assertThat(taken).isCloseTo(HeapShares.PINNED_SIZES_BYTES, withinPercentage(1));
  }

  @Test
  void aGatewaysSizesComeOutOfWhatAShardRoleCaches() {
    HeapShares.noteSizes(0);
    long before = SharedHeap.restBytes();
    HeapShares.noteSizes(2 * HeapShares.PINNED_SIZES_BYTES);
    long taken = before - SharedHeap.restBytes();
    HeapShares.noteSizes(0);

    assertThat(taken).isGreaterThan(2 * HeapShares.PINNED_SIZES_BYTES);
  }

  @Test
  void theHouseholdsOfAShardRoleComeOutOfTheRequestsShare(@TempDir Path dir) throws IOException {
    var batch = new PairBatch();
    for (int number = 0; number < HOUSEHOLDS; number++) {
      batch.add(Household.of("h" + number), 0);
    }
    try (Store store = LsmStore.open(dir, "test/0")) {
      long before = HeapShares.requestBytes();
      store.apply(List.of(batch.slices(new Sharding(1, 1))[0]));
      assertThat(before - HeapShares.requestBytes()).isBetween(23L * HOUSEHOLDS, 27L * HOUSEHOLDS);
    }
  }
}
