package reach.store.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.StoreContract.apply;
import static reach.store.StoreContract.only;
import static reach.store.StoreContract.pairs;
import static reach.store.StoreContract.rowsAt;
import static reach.store.engine.Stores.IDENTITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.Detail;
import reach.change.DetailColumn;
import reach.sketch.Household;
import reach.store.Store;
import reach.store.details.DetailReader;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;
import reach.wire.Checksum;

/// The golden store has every kind of file and of log entry. If a format changes on purpose, give
/// it a new version and keep reading these files.
class FormatsTest {
  private static final Path GOLDEN = Path.of("src/test/resources/reach/store/engine/version-2");

  /// The same store's index from release 0.6.0 on, which ends with the era and the logs' digests.
  private static final Path GOLDEN_INDEX = GOLDEN.resolveSibling("version-2-index-with-digests");

  /// What release 0.7.0 writes in place of that index, and beside the other files.
  private static final Path GOLDEN_3 = GOLDEN.resolveSibling("version-3");

  private static final Limits LIMITS = new Limits(8, 1000, 1000, 1, 6);
  private static final Household A = Household.of("a");
  private static final Household B = Household.of("b");
  private static final Household C = Household.of("c");
  private static final Household D = Household.of("d");
  private static final int LAST = Integer.MAX_VALUE;

  @TempDir Path dir;

  static void write(Path dir, long seed) throws IOException {
    try (Store store = Stores.open(dir, LIMITS, seed)) {
      apply(store, pairs(0, A, 1, 2, 3, 500, 70_000), pairs(0, B, 1, 9), pairs(0, C, 2));
      apply(store, new Change.Erase(only(C)), pairs(0, A, ~3), pairs(0, B, 4, 5, 6, 7, 8));
      apply(store, new Change.Declare(7, new int[] {1}), pairs(7, B, 1), pairs(7, D, 1));
      apply(store, new Change.Delete(new int[] {4, 5, 6, 7, 8}), new Change.Abandon(8));
      store.flush();
      var names = new DetailColumn.Builder(Detail.NAME);
      names.add(1, "Café owners".getBytes(UTF_8));
      names.add(70_000, new byte[0]);
      var prices = new DetailColumn.Builder(Detail.CPM);
      prices.add(9, Detail.valueOfCpm(1_250));
      apply(
          store,
          pairs(0, A, ~500, 501),
          new Change.Describe(names.build()),
          new Change.Describe(prices.build()));
      store.flush();
    }
    Stores.dropSpareIndex(dir);
  }

  @Test
  void filesAreWrittenAsTheGoldenOnes(@TempDir Path golden) throws IOException {
    write(dir, 1);
    copyNewestGolden(golden);
    assertThat(SimulatedDisk.contentsOf(dir))
        .usingRecursiveComparison()
        .isEqualTo(SimulatedDisk.contentsOf(golden));
  }

  private static void copyNewestGolden(Path folder) throws IOException {
    copyGolden(folder, true);
    for (Path file : SimulatedDisk.filesIn(GOLDEN_3)) {
      Files.write(folder.resolve(file.getFileName()), Files.readAllBytes(file));
    }
  }

  @Test
  void goldenDetailsOpen() throws IOException {
    copyNewestGolden(dir);
    try (DetailReader details = LsmStore.detailsIn(dir, IDENTITY, 5)) {
      assertThat(details.described().toArray()).containsExactly(1, 9);
      assertThat(details.find(Detail.NAME, new int[] {1}).value(0))
          .asString(UTF_8)
          .isEqualTo("Café owners");
      assertThat(Detail.thousandthsIn(details.find(Detail.CPM, new int[] {9}).value(0)))
          .isEqualTo(1_250);
    }
  }

  private static void copyGolden(Path folder, boolean withDigests) throws IOException {
    for (Path file : SimulatedDisk.filesIn(GOLDEN)) {
      Path source = withDigests && file.endsWith("index") ? GOLDEN_INDEX : file;
      Files.copy(source, folder.resolve(file.getFileName()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goldenFilesOpen(boolean withDigests) throws IOException {
    copyGolden(dir, withDigests);
    try (Store store = LsmStore.open(dir, IDENTITY)) {
      store.verify();
      apply(store, new Change.Commit(7), pairs(0, C, 2));
      assertThat(rowsAt(store, 1))
          .isEqualTo(Map.of(A, Set.of(1, 2, 3, 500, 70_000), B, Set.of(1, 9), C, Set.of(2)));
      assertThat(rowsAt(store, 6))
          .isEqualTo(Map.of(A, Set.of(2, 501, 70_000), B, Set.of(1, 9), D, Set.of(1)));
    }
  }

  @Test
  void damageToAnyByteIsFound() throws IOException {
    write(dir, 1);
    for (Path file : SimulatedDisk.filesIn(dir)) {
      byte[] bytes = Files.readAllBytes(file);
      // The zeros that fill a page are all checked by one loop, so some of them are enough.
      for (int at = 0; at < bytes.length; at += at > 200 && at < 4000 && bytes[at] == 0 ? 61 : 1) {
        byte[] damaged = bytes.clone();
        damaged[at] ^= (byte) (1 << at % 8);
        Files.write(file, damaged);
        assertRefused(Reason.DAMAGED, () -> LsmStore.verify(dir, IDENTITY));
      }
      Files.write(file, bytes);
    }
    LsmStore.verify(dir, IDENTITY);
  }

  @Test
  void damageToTheSpareIndexIsFoundUntilTheStoreIsOpened() throws IOException {
    write(dir, 1);
    LsmStore.open(dir, IDENTITY).close();
    Path spare = dir.resolve("index.spare");
    byte[] bytes = Files.readAllBytes(spare);
    bytes[bytes.length / 2] ^= 1;
    Files.write(spare, bytes);
    assertRefused(Reason.DAMAGED, () -> LsmStore.verify(dir, IDENTITY));

    LsmStore.open(dir, IDENTITY).close();
    LsmStore.verify(dir, IDENTITY);
  }

  @Test
  void readRefusesDamageToTheBytesThatItUses() throws IOException {
    write(dir, 1);
    try (Store store = LsmStore.open(dir, IDENTITY)) {
      for (Path file : SimulatedDisk.filesIn(dir)) {
        if (file.toString().endsWith(".pairs")) {
          try (var out = Disk.REAL.open(file, 22)) {
            out.write(new byte[] {-1, -1}, 2);
          }
        }
      }
      assertRefused(Reason.DAMAGED, () -> rowsAt(store, 5));
      assertRefused(Reason.DAMAGED, () -> apply(store, pairs(0, A, 1)));
      assertRefused(Reason.DAMAGED, () -> apply(store, pairs(0, D, 77)));
      assertThat(store.applied()).isEqualTo(5);
    }
  }

  @Test
  void missingShortAndSwappedFilesAreFound(@TempDir Path other) throws IOException {
    write(dir, 1);
    write(other, 2);
    for (Path file : SimulatedDisk.filesIn(dir)) {
      byte[] bytes = Files.readAllBytes(file);
      for (Path stranger : SimulatedDisk.filesIn(other)) {
        Files.write(file, Files.readAllBytes(stranger));
        assertRefused(Reason.DAMAGED, () -> LsmStore.verify(dir, IDENTITY));
      }
      Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
      assertRefused(Reason.DAMAGED, () -> LsmStore.open(dir, IDENTITY));
      Files.delete(file);
      assertRefused(Reason.DAMAGED, () -> LsmStore.open(dir, IDENTITY));
      Files.write(file, bytes);
    }
    assertRefused(Reason.DAMAGED, () -> LsmStore.open(dir, "test/1"));
    LsmStore.verify(dir, IDENTITY);
  }

  @Test
  void newerFormatIsRefusedAndLeftAlone() throws IOException {
    write(dir, 1);
    byte[] index = Checksum.unseal(Files.readAllBytes(dir.resolve("index")), "the index");
    index[0]++;
    Files.write(dir.resolve("index"), Checksum.seal(index));
    List<Path> files = SimulatedDisk.filesIn(dir);

    assertRefused(Reason.MISMATCH, () -> LsmStore.open(dir, IDENTITY));
    assertThat(SimulatedDisk.filesIn(dir)).isEqualTo(files);
  }

  @Test
  void largestNumbersSurviveTheFiles() throws IOException {
    var last = new Household((1L << 62) - 1, LAST);
    try (Store store = Stores.open(dir, new Limits(1, 1000, 1000, 1, 6), 1)) {
      apply(store, pairs(0, last, 0, LAST - 1, LAST), pairs(0, new Household(0, 0), LAST));
      apply(store, new Change.Delete(new int[] {LAST}));
      Stores.settle(store, 0);
    }
    try (Store store = LsmStore.open(dir, IDENTITY)) {
      store.verify();
      assertThat(rowsAt(store, 1).get(last)).isEqualTo(Set.of(0, LAST - 1, LAST));
      assertThat(rowsAt(store, 2)).isEqualTo(Map.of(last, Set.of(0, LAST - 1)));
    }
  }

  private static void assertRefused(Reason reason, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(Refusal.class)
        .hasFieldOrPropertyWithValue("reason", reason);
  }
}
