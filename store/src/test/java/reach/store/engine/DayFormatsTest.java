package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.StoreContract.apply;
import static reach.store.StoreContract.pairs;
import static reach.store.engine.Stores.IDENTITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.sketch.Household;
import reach.store.MemoryStore.Pair;
import reach.store.Store;
import reach.store.engine.mend.ClosedCopy;
import reach.store.engine.state.Index;
import reach.store.engine.state.Limits;
import reach.store.tree.TreeName;

/// The golden store has each kind of tree and of log entry that days bring. If a format changes on
/// purpose, give it a new version and keep reading these files.
class DayFormatsTest {
  private static final Path GOLDEN =
      Path.of("src/test/resources/reach/store/engine/version-3-with-days");
  private static final Limits LIMITS = new Limits(4, 1000, 1000, 1, 6);
  private static final Household A = Household.of("a");
  private static final Household B = Household.of("b");
  private static final int DAY = 20_000;
  private static final Map<Pair, Integer> DAYS =
      Map.of(
          new Pair(A, 1),
          DAY + 5,
          new Pair(B, 1),
          DAY + 1,
          new Pair(B, 2),
          DAY + 3,
          new Pair(A, 3),
          DAY + 2);

  @TempDir Path dir;

  static void write(Path dir) throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      apply(store, pairs(0, A, 1, 2).on(DAY), pairs(0, B, 1, 2).on(DAY + 1), pairs(0, A, 3));
      Stores.settle(store, 1);
      apply(
          store, new Change.Redate(DAY + 2, RoaringBitmap.bitmapOf(3)), pairs(0, B, 2).on(DAY + 3));
      apply(store, new Change.Declare(7, new int[] {1, 4}), pairs(7, B, 1, 4).on(DAY + 4));
      apply(store, pairs(0, A, 1, ~2).on(DAY + 5), pairs(7, A, 4).on(DAY - 1));
      store.flush();
    }
    Stores.dropSpareIndex(dir);
  }

  @Test
  void filesAreWrittenAsTheGoldenOnes() throws IOException {
    write(dir);

    assertThat(SimulatedDisk.contentsOf(dir))
        .usingRecursiveComparison()
        .isEqualTo(SimulatedDisk.contentsOf(GOLDEN));
    assertThat(new ClosedCopy(dir, LIMITS).index().trees())
        .containsKeys(TreeName.DAYS, TreeName.recentDays(3), TreeName.staged(7, DAY + 4));
  }

  @Test
  void goldenFilesOpen() throws IOException {
    for (Path file : SimulatedDisk.filesIn(GOLDEN)) {
      Files.copy(file, dir.resolve(file.getFileName()));
    }
    try (LsmStore store = LsmStore.open(dir, IDENTITY)) {
      store.verify();
      apply(store, new Change.Commit(7, DAY + 9, RoaringBitmap.bitmapOf(1, 4)));

      assertThat(DatedHistory.daysIn(store, 4, 1, 2, 3, 4)).isEqualTo(DAYS);
      assertThat(DatedHistory.daysIn(store, 5, 1, 4))
          .isEqualTo(
              Map.of(new Pair(B, 1), DAY + 4, new Pair(B, 4), DAY + 4, new Pair(A, 4), DAY - 1));
    }
  }

  @Test
  void damageToAnyByteIsFoundAndGivesNoWrongDay() throws IOException {
    write(dir);
    Index index = new ClosedCopy(dir, LIMITS).index();
    List<Path> files = new ArrayList<>(SimulatedDisk.filesIn(dir));
    for (TreeName order : List.of(TreeName.LISTS, TreeName.ROWS)) {
      index.tree(order).runs().forEach(run -> files.remove(run.file().path()));
    }
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      // The zeros that fill a page are all checked by one loop, so some of them are enough.
      for (int at = 0;
          at < bytes.length;
          at += at > 60 && at < 4030 && bytes[at] == 0 && bytes.length > 4096 ? 61 : 1) {
        ClosedCopy.flip(file, at);
        new ClosedCopy(dir, LIMITS).assertIsRefusedAsDamaged();
        try (LsmStore store = Stores.open(dir, LIMITS, 2)) {
          assertThat(DatedHistory.daysIn(store, 4, 1, 2, 3, 4)).isEqualTo(DAYS);
        } catch (Refusal refusal) {
          assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED);
        }
        Files.write(file, bytes);
      }
    }
  }
}
