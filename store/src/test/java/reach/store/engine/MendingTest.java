package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.StoreContract.checkReader;
import static reach.store.StoreContract.checkSteps;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.base.Refusal;
import reach.store.Donors;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.file.Disk;
import reach.store.file.FramePatcher;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.run.Run;
import reach.store.tree.TreeName;

/// Two copies of a group, whose files are cut at other snapshots.
class MendingTest {
  private static final Limits LIMITS = new Limits(32, 30, 1000, 100, 1000);
  private static final Limits OTHER_LIMITS = new Limits(50, 60, 1000, 100, 1000);

  private final PairModel model = new Scenario(11, 40, 12).changingModel(50, 10);

  private final Random salts = new Random(3);

  @TempDir Path dir;
  @TempDir Path other;

  private record Folders(List<Path> folders, boolean allAreLost) implements Donors {
    @Override
    public Optional<byte[]> find(Wanted wanted) {
      return folders.stream()
          .flatMap(folder -> Uncheck.get(() -> Mender.findFrame(folder, wanted)).stream())
          .findFirst();
    }
  }

  @BeforeEach
  void write() throws IOException {
    write(dir, LIMITS);
    write(other, OTHER_LIMITS);
  }

  private void write(Path folder, Limits limits) throws IOException {
    try (Store store = Stores.open(folder, limits, limits.memtableRecords())) {
      while (store.applied() < model.snapshots()) {
        model.feed(store, 1);
        Stores.settle(store, 0);
      }
    }
  }

  @Test
  void anyOneRunOfListsOrRowsIsMadeAgainWithoutAnotherCopy() throws IOException {
    List<Run> runs = inIndex(Index::liveRuns);
    assertThat(runs).hasSizeGreaterThan(10);
    for (int round = 0; round < 2 * runs.size(); round++) {
      List<Run> now = inIndex(Index::liveRuns);
      Path file = now.get(round % now.size()).file().path();
      if (round % 3 == 0) {
        Files.delete(file);
      } else {
        flip(file, round % 3 == 1 ? 22 : (int) Files.size(file) - 1);
      }
      assertThat(mend(List.of(), false)).isTrue();
      checkFrom(0);
    }
  }

  @Test
  void anyByteOfALogComesFromAnotherDamagedCopy() throws IOException {
    Files.delete(other.resolve(IndexFormat.FILE));
    for (Generation generation : inIndex(Index::generations)) {
      Path file = generation.log().file().path();
      byte[] sound = Files.readAllBytes(file);
      for (int at = 0; at < sound.length; at += at < 16 || at > sound.length - 16 ? 1 : 7) {
        flip(file, at);
        assertThat(mend(List.of(other), false)).isTrue();
        assertThat(file).hasBinaryContent(sound);
      }
    }
    checkFrom(0);
  }

  @Test
  void aFrameThatLiesInAnothersPlaceIsNotTakenForIt() throws IOException {
    var file = new StoreFile(dir, StoreFile.Kind.LOG, 1);
    var donor = new StoreFile(Files.createDirectory(other.resolve("twin")), StoreFile.Kind.LOG, 2);
    byte[] first = Frames.frame(file, 0, new byte[] {1, 2, 3});
    byte[] misplaced = ByteBuffer.allocate(2 * first.length).put(first).put(first).array();
    Files.write(file.path(), misplaced);
    Files.write(donor.path(), Frames.frame(donor, 0, new byte[] {1, 2, 3}));
    try (var frames = FramePatcher.open(file, misplaced.length)) {
      frames.patch(Disk.REAL, new Folders(List.of(donor.folder()), true));
    }
    assertThat(file.path()).hasBinaryContent(misplaced);
  }

  @Test
  @ExpectedToFail(
      value = "a frame that has lost its checksum cannot be told from another copy's",
      withExceptions = Refusal.class)
  void aStretchOfALogThatIsZeroedComesFromAnotherDamagedCopy() throws IOException {
    Files.delete(other.resolve(IndexFormat.FILE));
    Path file = inIndex(Index::generations).getFirst().log().file().path();
    Files.write(file, new byte[(int) Files.size(file)]);
    assertThat(mend(List.of(other), false)).isTrue();
    checkFrom(0);
  }

  @Test
  void copiesThatAreDamagedAlikeDoNotVouchForEachOther() throws IOException {
    Path file = inIndex(Index::generations).getLast().log().file().path();
    flip(file, 10);
    Path twin = Files.createDirectory(other.resolve("twin"));
    Files.copy(file, twin.resolve(file.getFileName()));
    assertThatThrownBy(() -> mend(List.of(twin), false)).hasMessageContaining("nothing else has");
  }

  @Test
  void tablesAreMendedFromTheSameTablesAndNeverFromTheLogs() throws IOException {
    Path file = inIndex(index -> Optional.ofNullable(index.tables())).orElseThrow().file().path();
    Path twin = Files.createDirectory(other.resolve("twin"));
    Files.copy(file, twin.resolve(file.getFileName()));
    flip(file, 10);
    assertThatThrownBy(() -> mend(List.of(), true)).hasMessageContaining("nothing else has");
    assertThat(mend(List.of(twin), true)).isTrue();
    checkFrom(0);

    Files.delete(file);
    assertThatThrownBy(() -> mend(List.of(twin), true)).hasMessageContaining("nothing else has");
  }

  @Test
  void oldPinsAreGivenUpOnlyWhenNoOtherCopyCanHaveThem() throws IOException {
    Generation first = inIndex(Index::generations).getFirst();
    Files.delete(first.log().file().path());
    assertThatThrownBy(() -> mend(List.of(), false)).isInstanceOf(Refusal.class);
    assertThat(mend(List.of(), true)).isTrue();
    checkFrom(first.last());
  }

  @Test
  void aSoundStoreIsNotCalledMended() throws IOException {
    assertThat(mend(List.of(other), true)).isFalse();
  }

  @Test
  void aStoreThatCannotBeMendedIsLeftAsItIs() throws IOException {
    damageBothOrders();
    List<Path> before = SimulatedDisk.filesIn(dir);
    assertThatThrownBy(() -> mend(List.of(), true)).isInstanceOf(Refusal.class);
    assertThat(SimulatedDisk.filesIn(dir)).isEqualTo(before);
  }

  @Test
  @ExpectedToFail(
      value = "runs are not taken from another copy, since no two have the same",
      withExceptions = Refusal.class)
  void damageToBothListsAndRowsIsMendedFromAnotherDamagedCopy() throws IOException {
    Files.delete(other.resolve(IndexFormat.FILE));
    damageBothOrders();
    assertThat(mend(List.of(other), true)).isTrue();
    checkFrom(model.snapshots());
  }

  private void damageBothOrders() throws IOException {
    for (TreeName order : List.of(TreeName.LISTS, TreeName.ROWS)) {
      StoreFile file = inIndex(index -> index.tree(order).runs().toList()).getFirst().file();
      flip(file.path(), 22);
    }
  }

  private boolean mend(List<Path> donors, boolean allAreLost) throws IOException {
    var environment =
        new Environment(new SimulatedDisk(dir), salts::nextLong, () -> 0, () -> LIMITS);
    return Mender.mend(
        new Folder(dir, Stores.IDENTITY, environment), new Folders(donors, allAreLost));
  }

  private void checkFrom(long oldest) throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 2)) {
      store.verify();
      for (long snapshot = oldest; snapshot <= model.snapshots(); snapshot++) {
        try (SnapshotReader reader = store.read(snapshot)) {
          checkReader(reader, model, new Random(snapshot));
        }
      }
      checkSteps(store, model, oldest, 1 << 20);
    }
  }

  private <T> T inIndex(Function<Index, T> part) throws IOException {
    byte[] bytes = Files.readAllBytes(dir.resolve(IndexFormat.FILE));
    return part.apply(IndexFormat.read(bytes, dir, Stores.IDENTITY, new ArrayList<>()));
  }

  private static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= (byte) (1 << at % 8);
    Files.write(file, bytes);
  }
}
