package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.StoreContract.apply;
import static reach.store.StoreContract.copy;
import static reach.store.StoreContract.only;
import static reach.store.StoreContract.pairs;
import static reach.store.StoreContract.rowsAt;
import static reach.store.engine.Stores.IDENTITY;
import static reach.store.engine.Stores.household;
import static reach.store.engine.Stores.randomPairs;
import static reach.store.engine.Stores.settle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.change.Change;
import reach.sketch.Household;
import reach.store.MemoryStore;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.state.Limits;
import reach.store.engine.state.Views;
import reach.store.engine.write.PurgeBudget;
import reach.store.file.Frames;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.record.Records;
import reach.store.run.OutgrownCache;
import reach.store.run.Run;
import reach.store.run.RunScan;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// Merges, trimming and purging give space back, and fit the disk.
class UpkeepTest {
  private static final Limits LIMITS = new Limits(5_000, 40_000, 30_000, 20_000, 6);

  @TempDir Path dir;

  @Test
  void removedPairsGiveTheirSpaceBackOnceTheHorizonPasses() throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      load(store, 40, false);
      settle(store, store.applied());
      long full = store.diskBytes();
      load(store, 40, true);
      assertThat(rowsAt(store, 40)).hasSize(500);

      settle(store, store.applied());
      assertThat(store.diskBytes()).isLessThan(full / 20);
      assertThatThrownBy(() -> store.read(40))
          .hasFieldOrPropertyWithValue("reason", Reason.SNAPSHOT_EXPIRED);
      assertThatThrownBy(() -> store.steps(40, 100))
          .hasFieldOrPropertyWithValue("reason", Reason.SNAPSHOT_EXPIRED);
    }
  }

  @Test
  void keptGenerationTakesThreeFilesHoweverManyPartitionsItTouched() throws IOException {
    try (Store store = Stores.open(dir, new Limits(2_000, 10_000, 0, 1 << 20, 6), 1)) {
      load(store, 30, false);
    }
    Views views = reopened();
    views.close();
    assertThat(views.index().tree(TreeName.ROWS).partitions()).hasSizeGreaterThan(8);
    assertThat(views.index().history())
        .hasSize(60)
        .allMatch(flushed -> flushed.lists().size() == 1 && flushed.rows().size() == 1);
  }

  @Test
  void mergeThatCannotFitIsNotStarted() throws IOException {
    var disk = new SimulatedDisk(dir);
    try (Store store = Stores.open(dir, disk, LIMITS, 1)) {
      for (int seed = 0; seed < 40; seed++) {
        store.apply(List.of(randomPairs(seed, 3_000, 500, 5_000, false)));
        store.flush();
      }
      long used = disk.usedBytes();
      disk.capacityBytes = used + 1_000;
      settle(store, 0);
      assertThat(disk.usedBytes()).isEqualTo(used);

      disk.capacityBytes = disk.usedBytes() * 10 / 7;
      settle(store, store.applied());
      assertThat(store.congested()).isFalse();
    }
    assertThat(mostRuns()).isLessThanOrEqualTo(Limits.MAX_RUNS);
  }

  @Test
  void diskThatIsSevenTenthsFullHasAllItsPairsReplaced() throws IOException {
    var disk = new SimulatedDisk(dir);
    disk.capacityBytes = 10_000_000;
    try (Store store = Stores.open(dir, disk, Limits.of(4L << 30, 1), 1)) {
      int kept = 0;
      for (; disk.usedBytes() < disk.capacityBytes * 7 / 10; kept++) {
        store.apply(List.of(randomPairs(kept, 15_000, 5_000, 30_000, false)));
        settle(store, store.applied());
      }
      for (int seed = 0; seed < kept; seed++) {
        store.apply(List.of(randomPairs(seed, 15_000, 5_000, 30_000, true)));
        store.apply(List.of(randomPairs(seed + kept, 15_000, 5_000, 30_000, false)));
        settle(store, store.applied());
        assertThat(store.congested()).isFalse();
      }
      store.verify();
    }
  }

  @Test
  void fullDiskHoldsApplyingBackAndLosesNothing() throws IOException {
    var disk = new SimulatedDisk(dir);
    var model = new MemoryStore();
    try (Store store = Stores.open(dir, disk, LIMITS, 1)) {
      disk.capacityBytes = 200_000;
      for (int seed = 0; !store.congested(); seed++) {
        List<byte[]> slices = List.of(randomPairs(seed, 3_000, 500, 5_000, false));
        store.apply(slices);
        model.apply(slices);
        try {
          store.flush();
        } catch (IOException e) {
          assertThat(store.flushed()).isLessThan(store.applied());
        }
      }
      disk.capacityBytes = Long.MAX_VALUE;
      settle(store, 0);
      assertThat(store.congested()).isFalse();
    }
    try (Store store = LsmStore.open(dir, IDENTITY)) {
      assertThat(rowsAt(store, model.applied())).isEqualTo(model.rowsAt(model.applied()));
    }
  }

  @Test
  void erasedHouseholdLeavesEveryFileOfAnIdleStore() throws IOException {
    Household erased = household(3);
    int number;
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      apply(store, new Change.Declare(7, new int[] {1}), pairs(7, erased, 1));
      apply(store, pairs(7, household(4), 1));
      load(store, 40, false);
      try (SnapshotReader reader = store.read(store.applied())) {
        number = reader.find(erased.position(), erased.placement());
      }
      assertThat(pairsInFilesOf(number)).isPositive();
      apply(store, new Change.Erase(only(erased)));
      long erasure = store.applied();

      settle(store, erasure - 1);
      assertThat(store.cleanThrough()).as("before the horizon").isLessThan(erasure);
      try (var _ = store.checkpoint()) {
        settle(store, erasure);
        assertThat(store.cleanThrough()).as("while a copy is made").isLessThan(erasure);
      }
      assertThat(store.cleanThrough()).isEqualTo(erasure);
      assertThat(pairsInFilesOf(number)).isZero();

      apply(store, new Change.Commit(7));
      try (SnapshotReader reader = store.read(store.applied())) {
        assertThat(reader.size(1)).isOne();
      }
    }
  }

  @Test
  void purgingALargeStoreIsSpreadOverItsDeadline() {
    var nanos = new AtomicLong();
    var budget = new PurgeBudget(nanos::get);
    long stored = 60_000_000_000L;
    for (long left = stored; left > 0; nanos.addAndGet(Duration.ofSeconds(10).toNanos())) {
      left -= budget.spend(200_000_000, stored) ? 200_000_000 : 0;
    }
    assertThat(Duration.ofNanos(nanos.get()))
        .isBetween(PurgeBudget.DEADLINE.minusDays(1), PurgeBudget.DEADLINE);
  }

  @Test
  void checkpointOpensElsewhereAfterItsFilesWereMergedAway(@TempDir Path other) throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      load(store, 5, false);
      Map<Household, Set<Integer>> expected = rowsAt(store, 5);
      try (Store.Checkpoint checkpoint = store.checkpoint()) {
        load(store, 30, true);
        settle(store, store.applied());
        for (Path file : checkpoint.files()) {
          Files.copy(file, other.resolve(file.getFileName()));
        }
      }
      try (Store copy = LsmStore.open(other, IDENTITY)) {
        copy.verify();
        assertThat(copy.applied()).isEqualTo(5);
        assertThat(rowsAt(copy, 5)).isEqualTo(expected);
      }
    }
  }

  @Test
  void checkpointThatCouldNotBeDeletedGoesAtTheNextUpkeep() throws IOException {
    var disk = new SimulatedDisk(dir);
    try (Store store = Stores.open(dir, disk, LIMITS, 1)) {
      load(store, 5, false);
      Store.Checkpoint checkpoint = store.checkpoint();
      disk.step =
          () -> {
            throw new IOException("Too many open files");
          };
      checkpoint.close();
      assertThatThrownBy(store::checkpoint).hasMessage("Too many open files");
      assertThat(dir).isDirectoryContaining("glob:**/pin-*");

      disk.step = () -> {};
      settle(store, 0);
      assertThat(dir).isDirectoryNotContaining("glob:**/pin-*");
    }
  }

  @Test
  void storeThatOutgrowsThePageCacheHoldsTheSamePairs() throws IOException {
    var model = new MemoryStore();
    try (var _ = new OutgrownCache();
        Store store = Stores.open(dir, LIMITS, 1)) {
      for (int round = 0; round < 12; round++) {
        List<byte[]> slices = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
          slices.add(randomPairs(100 * round + i, i % 20 == 0 ? 3_000 : 30, 200, 900, i % 3 == 1));
        }
        store.apply(slices);
        model.apply(slices);
        settle(store, 0);
      }
      assertThat(rowsAt(store, 500)).isEqualTo(model.rowsAt(500));
      store.verify();
    }
  }

  @Test
  void importedPairsAreOneSnapshotWithNoneBeforeIt() throws IOException {
    try (LsmStore store = Stores.open(dir, new Limits(3, 1000, 1000, 1, 6), 1)) {
      store.importPairs(9, (Change.Pairs) pairs(0, household(1), 1, 2, 3));
      store.importPairs(9, (Change.Pairs) pairs(0, household(2), 1));
      store.flush();
      store.importPairs(9, (Change.Pairs) pairs(0, household(1), 4));
      store.flush();
    }
    try (Store store = LsmStore.open(dir, IDENTITY)) {
      apply(store, pairs(0, household(1), ~1, ~4));
      assertThat(rowsAt(store, 9))
          .isEqualTo(Map.of(household(1), Set.of(1, 2, 3, 4), household(2), Set.of(1)));
      assertThat(store.steps(9, 1000).getFirst().sums().total()).isEqualTo(-2);
      assertThatThrownBy(() -> store.read(8))
          .hasFieldOrPropertyWithValue("reason", Reason.SNAPSHOT_EXPIRED);
    }
  }

  @Test
  void pairThatIsAddedTwiceIsRefusedByReadsMergesAndChecks() throws IOException {
    try (LsmStore store = Stores.open(dir, new Limits(1, 1000, 1000, 1000, 6), 1)) {
      for (int i = 0; i <= Limits.MAX_RUNS; i++) {
        store.importPairs(1, (Change.Pairs) pairs(0, household(1), 1));
      }
      store.flush();
      assertThatThrownBy(() -> rowsAt(store, 1))
          .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
      assertThatThrownBy(() -> settle(store, 0))
          .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
      assertThatThrownBy(store::verify).hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
    }
  }

  private static void load(Store store, int snapshots, boolean remove) throws IOException {
    for (int seed = 0; seed < snapshots; seed++) {
      store.apply(List.of(randomPairs(seed, 3_000, 500, 5_000, remove)));
      settle(store, 0);
    }
  }

  private Views reopened() throws IOException {
    return Recovery.read(new Folder(dir, IDENTITY, Environment.ofNode()), new Tables());
  }

  private int mostRuns() throws IOException {
    Views views = reopened();
    views.close();
    return views.index().trees().values().stream()
        .flatMap(tree -> tree.partitions().stream())
        .mapToInt(partition -> partition.runs().size())
        .max()
        .orElseThrow();
  }

  /// Counts a household's records in every file of the folder.
  private long pairsInFilesOf(int household) throws IOException {
    Views views = reopened();
    Index index = views.index();
    assertThat(SimulatedDisk.filesIn(dir)).hasSize(index.files().size() + 2);
    List<Run> rows = new ArrayList<>(index.tree(TreeName.ROWS).runs().toList());
    index.history().forEach(flushed -> rows.addAll(flushed.rows()));
    long count = 0;
    for (Run run : index.runs()) {
      run.map();
      for (var scan = new RunScan(run); scan.has(1); scan.at++) {
        long record = scan.records[scan.at];
        count +=
            Records.minor(rows.contains(run) ? Records.swap(record) : record) == household ? 1 : 0;
      }
    }
    for (Generation generation : index.generations()) {
      try (var frames = new Frames(generation.log().file(), 0, generation.logBytes())) {
        while (frames.hasNext()) {
          for (LogEntry entry : new LogFormat().read(frames.next())) {
            long[] lists =
                switch (entry) {
                  case LogEntry.Changed changed -> changed.lists();
                  case LogEntry.Staged staged -> staged.records();
                  default -> new long[0];
                };
            count += Arrays.stream(lists).filter(r -> Records.minor(r) == household).count();
          }
        }
      }
    }
    views.close();
    return count;
  }
}
