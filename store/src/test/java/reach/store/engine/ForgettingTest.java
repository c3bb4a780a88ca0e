package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.store.Store;

class ForgettingTest {
  @Test
  @ExpectedToFail(
      value = "a household keeps its room in the heap once it has no pair",
      withExceptions = AssertionError.class)
  void deletedHouseholdsGiveTheirRoomBack(@TempDir Path dir) throws IOException {
    try (Store store = LsmStore.open(dir, Stores.IDENTITY)) {
      store.apply(List.of(Stores.randomPairs(1, 1_000, 1_000, 1, false)));
      store.apply(List.of(SliceFormat.write(new Change.Delete(new int[] {0}))));
      Stores.settle(store, store.applied());
    }
    try (Store store = LsmStore.open(dir, Stores.IDENTITY)) {
      assertThat(store.households()).isZero();
    }
  }
}
