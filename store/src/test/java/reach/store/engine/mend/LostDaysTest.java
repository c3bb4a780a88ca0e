package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.engine.DatedHistory;
import reach.store.engine.LsmStore;
import reach.store.engine.SimulatedDisk;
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
  void borrowedDaysOutlastAPurgeAtTheDonorsOldestSnapshot() throws IOException {
    var batch = new PairBatch();
    IntStream.range(0, 300).forEach(number -> batch.add(new Household(number, number), 0));
    var erased = new Household(7, 7);
    var renewal = new PairBatch();
    renewal.add(erased, 0);
    List<byte[]> slices =
        List.of(
            batch.slices(new Sharding(1, 1), Change.Pairs.LIVE, 20_000)[0],
            SliceFormat.join(
                List.of(
                    renewal.slices(new Sharding(1, 1), Change.Pairs.LIVE, 20_001)[0],
                    SliceFormat.write(new Change.Erase(Households.of(List.of(erased)))))),
            Stores.randomPairs(1, 10, 50, 1, false));
    var limits = new Limits(250, 100_000, 100, 300, 6);
    ClosedCopy late = ClosedCopy.in(dir, limits);
    ClosedCopy purged = ClosedCopy.in(dir, limits);
    for (ClosedCopy copy : List.of(late, purged)) {
      try (LsmStore store = copy.open(1)) {
        store.apply(slices);
        Stores.settle(store, copy.equals(late) ? 1 : 2);
      }
    }
    assertThat(purged.index().trimmed()).isEqualTo(2);
    Files.delete(largest(late, TreeName.Kind.DAYS));

    assertThat(late.mend(purged)).isTrue();

    try (LsmStore store = late.open(2)) {
      Stores.settle(store, 2);
      List<Integer> days = new ArrayList<>();
      store.readDays(2, new int[] {0}, 0, HouseholdNumbers.BUCKETS, (_, _, day) -> days.add(day));
      assertThat(days).hasSize(299).containsOnly(20_000);
    }
  }

  @Test
  void borrowedDaysAreNotDroppedWhenTheirOwnRunIsLost() throws IOException {
    ClosedCopy damaged = copy(300, LAST - 9);
    ClosedCopy donor = copy(700, LAST - 4);
    Files.delete(largest(damaged, TreeName.Kind.DAYS));
    List<Path> older = SimulatedDisk.filesIn(damaged.dir());
    assertThat(damaged.mend(donor)).isTrue();
    for (Path file : SimulatedDisk.filesIn(damaged.dir())) {
      if (!older.contains(file)) {
        Files.delete(file);
      }
    }

    assertThat(
            Mender.mend(
                damaged.dir(), Stores.IDENTITY, new DonorFolders(List.of(donor.dir()), false)))
        .isTrue();

    assertFollowsTheModel(damaged, LAST - 4);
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
