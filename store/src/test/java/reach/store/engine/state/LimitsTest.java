package reach.store.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private static final long HEAP_BYTES = 400 << 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 70, 200})
  void theCachesOfManyStoresTakeUnderAThirdOfTheirHeap(int stores) {
    long listsAndRows = 2L * Integer.BYTES * Limits.of(HEAP_BYTES, stores).cachedInts(false);

    assertThat(stores * listsAndRows).isPositive().isLessThan(HEAP_BYTES / 3);
  }
}
