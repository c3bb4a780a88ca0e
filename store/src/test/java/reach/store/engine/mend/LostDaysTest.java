package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.store.engine.DatedHistory;
import reach.store.engine.LsmStore;
import reach.store.engine.Stores;
import reach.store.engine.state.Limits;
import reach.store.run.Run;
import reach.store.tree.TreeName;

/// Copies that flush, merge and trim in their own ways mend each other's days.
class LostDaysTest {
  private static final DatedHistory HISTORY = new DatedHistory(5, 400, 8, 900, 14);
  private static final int LAST = HISTORY.snapshots() - 8;

  @TempDir Path dir;

  @Test
  void copiesThatAreDamagedInDifferentPlacesEndWithEveryDay() throws IOException {
    ClosedCopy first = copy(300, LAST - 9);
    ClosedCopy second = copy(700, LAST - 4);
    ClosedCopy.flip(largest(first, TreeName.Kind.DAYS), 250);
    ClosedCopy.flip(largest(second, TreeName.Kind.DAYS), 1_500);
    first.assertIsRefusedAsDamaged();
    second.assertIsRefusedAsDamaged();
    ClosedCopy stillDamaged = first.twin();

    assertThat(first.mend(second)).isTrue();
    assertThat(second.mend(stillDamaged)).isTrue();

    assertFollowsTheModel(first, LAST - 4);
    assertFollowsTheModel(second, LAST - 4);
  }

  @Test
  void aMissingRunComesFromAnotherCopy() throws IOException {
    ClosedCopy damaged = copy(300, LAST - 4);
    Files.delete(largest(damaged, TreeName.Kind.DAYS));

    assertThat(damaged.mend(copy(700, LAST - 9))).isTrue();

    assertFollowsTheModel(damaged, LAST - 4);
  }

  @Test
  void theDaysOfAKeptGenerationComeFromItsLog() throws IOException {
    ClosedCopy damaged = copy(300, LAST - 9);
    Files.delete(largest(damaged, TreeName.Kind.RECENT_DAYS));

    assertThat(damaged.mend()).isTrue();

    assertFollowsTheModel(damaged, LAST - 9);
  }

  @Test
  void aDayThatEveryCopyHasLostIsNotGuessed() throws IOException {
    ClosedCopy damaged = copy(300, LAST - 4);
    ClosedCopy.flip(largest(damaged, TreeName.Kind.DAYS), 8);
    ClosedCopy twin = damaged.twin();

    assertThatThrownBy(() -> damaged.mend(twin)).hasMessageContaining("lost in every copy");
    damaged.assertIsRefusedAsDamaged();
  }

  private ClosedCopy copy(int memtableRecords, int horizon) throws IOException {
    var copy = ClosedCopy.in(dir, new Limits(memtableRecords, 100_000, 100, 300, 6));
    try (LsmStore store = copy.open(memtableRecords)) {
      while (store.applied() < LAST) {
        HISTORY.feed(store, 1);
        Stores.settle(store, Math.min(store.applied(), horizon));
      }
    }
    return copy;
  }

  private static Path largest(ClosedCopy copy, TreeName.Kind kind) throws IOException {
    return copy.index().trees().entrySet().stream()
        .filter(tree -> tree.getKey().kind() == kind)
        .flatMap(tree -> tree.getValue().runs())
        .max(Comparator.comparingLong(Run::records))
        .orElseThrow()
        .file()
        .path();
  }

  private static void assertFollowsTheModel(ClosedCopy copy, int horizon) throws IOException {
    try (LsmStore store = copy.open(2)) {
      store.verify();
      HISTORY.feed(store, HISTORY.snapshots());
      Stores.settle(store, horizon);
      for (int snapshot = horizon; snapshot <= HISTORY.snapshots(); snapshot++) {
        HISTORY.check(store, snapshot);
      }
    }
  }
}
