package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.StoreContract.checkReader;
import static reach.store.StoreContract.checkSteps;
import static reach.store.StoreContract.rowsAt;
import static reach.store.engine.mend.ClosedCopy.flip;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Refusal;
import reach.sketch.Household;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.SimulatedDisk;
import reach.store.engine.Stores;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.Limits;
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
      frames.patch(Disk.REAL, new DonorFolders(List.of(donor.folder()), true));
    }
    assertThat(file.path()).hasBinaryContent(misplaced);
  }

  @Test
  void aStretchOfALogThatIsZeroedComesFromAnotherDamagedCopy() throws IOException {
    Files.delete(other.resolve(IndexFormat.FILE));
    Path file = inIndex(Index::generations).getFirst().log().file().path();
    Files.write(file, new byte[(int) Files.size(file)]);
    assertThat(mend(List.of(other), false)).isTrue();
    checkFrom(0);
  }

  /// The store is reopened and trimmed as it goes, so some logs are continued and some are cut.
  @Test
  void everyLogKeepsItsDigestAndCanBeLostWhole(@TempDir Path again) throws IOException {
    dir = again;
    for (int applied = 1; applied <= model.snapshots(); applied++) {
      try (Store store = Stores.open(dir, LIMITS, 100 + applied)) {
        model.feed(store, 1);
        Stores.settle(store, Math.max(0, applied - 7));
      }
      Path twin = copyOf(dir);
      for (Generation generation : inIndex(Index::generations)) {
        Files.delete(generation.log().file().path());
      }
      mend(List.of(twin), false);
      assertThat(SimulatedDisk.contentsOf(dir))
          .usingRecursiveComparison()
          .isEqualTo(SimulatedDisk.contentsOf(twin));
    }
  }

  @Test
  void aStretchComesFromTwoCopiesThatEachLackAPartOfIt() throws IOException {
    Path file = longestLog();
    byte[] sound = Files.readAllBytes(file);
    List<Path> twins = List.of(copyOf(dir), copyOf(dir));
    flip(twins.getFirst().resolve(file.getFileName()), 10);
    flip(twins.getLast().resolve(file.getFileName()), sound.length - 6);
    Files.write(file, Arrays.copyOf(sound, 5));
    assertThatThrownBy(() -> mend(twins.subList(0, 1), false)).isInstanceOf(Refusal.class);
    assertThat(mend(twins, false)).isTrue();
    assertThat(file).hasBinaryContent(sound);
  }

  /// As from a copy that has forgotten other households.
  @Test
  void framesOfTheSameLengthsWithOtherNumbersAreNotTaken() throws IOException {
    Path file = longestLog();
    Path unlike = copyOf(dir);
    Path alike = copyOf(dir);
    StoreFile theirs = StoreFile.at(unlike.resolve(file.getFileName())).orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    try (var frames = new Frames(theirs, 0, bytes.length)) {
      byte[] content = frames.next();
      content[content.length - 1]++;
      ByteBuffer.wrap(bytes).put(Frames.frame(theirs, 0, content));
    }
    Files.write(theirs.path(), bytes);
    Files.write(file, new byte[bytes.length]);

    assertThatThrownBy(() -> mend(List.of(unlike), false)).isInstanceOf(Refusal.class);
    assertThat(file).hasBinaryContent(new byte[bytes.length]);
    assertThat(mend(List.of(unlike, alike), false)).isTrue();
    checkFrom(0);
  }

  private Path longestLog() throws IOException {
    return inIndex(Index::generations).stream()
        .max(Comparator.comparingLong(each -> each.last() - each.first()))
        .orElseThrow()
        .log()
        .file()
        .path();
  }

  private Path copyOf(Path folder) throws IOException {
    Path twin = Files.createTempDirectory(other, "twin");
    for (Path file : SimulatedDisk.filesIn(folder)) {
      Files.copy(file, twin.resolve(file.getFileName()));
    }
    return twin;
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
  void aFrameComesFromACopyThatIsDamagedInOtherBytesOfIt() throws IOException {
    Path tables = inIndex(index -> Optional.ofNullable(index.tables())).orElseThrow().file().path();
    for (Path file : List.of(longestLog(), tables)) {
      byte[] sound = Files.readAllBytes(file);
      Path twin = copyOf(dir);
      Path theirs = twin.resolve(file.getFileName());
      for (int own = 0; own < 20; own++) {
        int at = 8 + (own + 5) % 12;
        Files.write(theirs, sound);
        flip(theirs, at);
        flip(file, own);
        assertThat(mend(List.of(twin), false)).isTrue();
        assertThat(file).hasBinaryContent(sound);
      }
    }
    checkFrom(0);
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
    expireThrough(model.snapshots());
    for (Run run : inIndex(Index::liveRuns)) {
      flip(run.file().path(), 22);
    }
    List<Path> before = SimulatedDisk.filesIn(dir);
    assertThatThrownBy(() -> mend(List.of(), true)).isInstanceOf(Refusal.class);
    assertThat(SimulatedDisk.filesIn(dir)).isEqualTo(before);
  }

  @Test
  void damageToBothListsAndRowsIsMendedFromTheKeptChanges() throws IOException {
    damageBothOrders();
    assertThat(mend(List.of(), true)).isTrue();
    checkFrom(model.snapshots());
  }

  @Test
  void anOldPairComesFromACopyWithNoIndex() throws IOException {
    assertMendsFromACopyWithNoIndex();
  }

  @Test
  void soDoesOneFromACopyOfTheFirstLevel() throws IOException {
    Files.move(other.resolve("index.spare"), other.resolve("index.spare.details"));
    assertMendsFromACopyWithNoIndex();
  }

  @Test
  void aStoreThatHasLostItsIndexAndTheSpareIsRefusedAndKeepsItsFiles() throws IOException {
    Files.delete(dir.resolve(IndexFormat.FILE));
    Files.delete(dir.resolve("index.spare"));
    List<Path> files = SimulatedDisk.filesIn(dir);

    assertThatThrownBy(() -> mend(List.of(other), true)).isInstanceOf(Refusal.class);
    new ClosedCopy(dir, LIMITS).assertIsRefusedAsDamaged();
    assertThat(SimulatedDisk.filesIn(dir)).containsAll(files);
  }

  private void assertMendsFromACopyWithNoIndex() throws IOException {
    expireThrough(model.snapshots());
    Files.delete(other.resolve(IndexFormat.FILE));
    for (Run run : inIndex(Index::liveRuns)) {
      flip(run.file().path(), 22);
    }
    assertThat(mend(List.of(other), true)).isTrue();
    checkFrom(model.snapshots());
  }

  @Test
  void anIndexThatIsZeroedCutOrGoneComesFromItsSpare() throws IOException {
    Path index = dir.resolve(IndexFormat.FILE);
    for (int round = 1; round <= 3; round++) {
      int horizon = round * model.snapshots() / 3;
      expireThrough(horizon);
      byte[] sound = Files.readAllBytes(index);
      switch (round) {
        case 1 -> Files.write(index, new byte[sound.length]);
        case 2 -> Files.write(index, Arrays.copyOf(sound, 20));
        default -> Files.delete(index);
      }
      new ClosedCopy(dir, LIMITS).assertIsRefusedAsDamaged();
      assertThat(mend(List.of(), false)).isTrue();
      assertThat(index).hasBinaryContent(sound);
      checkFrom(horizon);
    }
  }

  @Test
  void aScrubRenewsTheSpareIndex() throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 5)) {
      Stores.settle(store, 0);
      Files.write(dir.resolve("index.spare"), new byte[9_000]);
      store.verify();
      Stores.settle(store, 0);
    }
    assertThat(dir.resolve("index.spare")).hasSameBinaryContentAs(dir.resolve(IndexFormat.FILE));
  }

  @Test
  void theUpgradeLeavesNoStaleSpareIndex() throws IOException {
    Files.move(dir.resolve("index.spare"), dir.resolve("index.spare.details"));
    expireThrough(model.snapshots());
    assertThat(SimulatedDisk.filesIn(dir))
        .filteredOn(file -> file.toString().contains(".spare"))
        .containsExactly(dir.resolve("index.spare"));
  }

  @Test
  void aSnapshotInPartsComesFromACopyThatCutItAlike() throws IOException {
    mendAPartFromACopyWithMemtablesOf(1_000);
  }

  @Test
  void aSnapshotInPartsComesFromACopyThatCutItOtherwise() throws IOException {
    mendAPartFromACopyWithMemtablesOf(1_200);
  }

  /// The tables are never saved, so every log is needed.
  private void mendAPartFromACopyWithMemtablesOf(int records) throws IOException {
    var limits = new Limits(1_000, 1 << 20, 0, 1 << 30, 64);
    Path donor = Files.createTempDirectory(other, "donor");
    var _ = writeInParts(donor, new Limits(records, 1 << 20, 0, 1 << 30, 64));
    dir = Files.createTempDirectory(other, "damaged");
    Map<Household, Set<Integer>> rows = writeInParts(dir, limits);
    List<Generation> parts = inIndex(Index::generations);
    assertThat(parts).hasSizeGreaterThan(2);
    flip(parts.get(1).log().file().path(), 30);

    assertThat(mend(List.of(donor), true, limits)).isTrue();
    try (Store store = Stores.open(dir, limits, 2)) {
      store.verify();
      assertThat(rowsAt(store, 1)).isEqualTo(rows);
    }
  }

  private static Map<Household, Set<Integer>> writeInParts(Path folder, Limits limits)
      throws IOException {
    try (Store store = Stores.open(folder, limits, 1)) {
      store.apply(List.of(Stores.randomPairs(1, 5_000, 500, 200, false)));
      store.flush();
      return rowsAt(store, 1);
    }
  }

  @Test
  void aLargeStoreWhoseAdditionsHaveExpiredIsMendedIfItsOrdersLoseOtherPairs(@TempDir Path large)
      throws IOException {
    dir = large;
    var limits = new Limits(150_000, 1 << 20, 0, 1, 64);
    Map<Household, Set<Integer>> rows;
    try (Store store = Stores.open(dir, limits, 1)) {
      for (int i = 0; i < 4; i++) {
        // The second takes some of the first's pairs away again.
        store.apply(
            List.of(
                Stores.randomPairs(
                    i == 1 ? 0 : i, i == 1 ? 1_000 : 160_000, 10_000, 2_000, i == 1)));
        Stores.settle(store, store.applied());
      }
      rows = rowsAt(store, 4);
    }
    long expired = inIndex(Index::beforeLogs);
    assertThat(expired).as("the oldest run's changes are gone").isGreaterThanOrEqualTo(3);
    // Two blocks of this store's oldest runs share a pair about one time in three.
    var random = new Random(1);
    int rounds = Integer.getInteger("mending.large.rounds", 4);
    int mended = 0;
    for (int round = 0; round < rounds; round++) {
      dir = copyOf(large);
      for (TreeName order : List.of(TreeName.LISTS, TreeName.ROWS)) {
        List<Run> runs = inIndex(index -> index.tree(order).runs().toList());
        assertThat(runs).hasSizeGreaterThan(1);
        flip(
            runs.getFirst().file().path(), random.nextInt((int) runs.getFirst().summary().bytes()));
      }
      try {
        assertThat(mend(List.of(), false, limits)).isTrue();
      } catch (Refusal refusal) {
        assertThat(refusal).hasMessageContaining("nothing else has");
        continue;
      }
      mended++;
      try (Store store = Stores.open(dir, limits, 2)) {
        store.verify();
        assertThat(rowsAt(store, 4).equals(rows)).isTrue();
      }
    }
    assertThat(mended).isPositive();
  }

  @Test
  void anyDamageToRunsIsMendedExactlyOrRefused() throws IOException {
    var random = new Random(5);
    Path sound = dir;
    var outcomes = new HashSet<Boolean>();
    for (int round = 0; round < Integer.getInteger("mending.rounds", 30); round++) {
      dir = copyOf(sound);
      long horizon = round % 3 == 0 ? 0 : random.nextInt(model.snapshots() + 1);
      expireThrough(horizon);
      double share = random.nextDouble();
      for (Run run : inIndex(Index::liveRuns)) {
        if (random.nextDouble() < share) {
          switch (random.nextInt(4)) {
            case 0 -> Files.delete(run.file().path());
            case 1 -> flip(run.file().path(), (int) run.summary().bytes() - 1);
            default -> flip(run.file().path(), random.nextInt(40));
          }
        }
      }
      try {
        mend(List.of(), false);
      } catch (Refusal refusal) {
        assertThat(horizon).as("with every change kept, round %d", round).isPositive();
        assertThat(refusal).hasMessageContaining("nothing else has");
        outcomes.add(false);
        continue;
      }
      outcomes.add(true);
      checkFrom(horizon);
    }
    assertThat(outcomes).hasSize(2);
  }

  private void expireThrough(long horizon) throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 4)) {
      Stores.settle(store, horizon);
    }
  }

  private void damageBothOrders() throws IOException {
    for (TreeName order : List.of(TreeName.LISTS, TreeName.ROWS)) {
      StoreFile file = inIndex(index -> index.tree(order).runs().toList()).getFirst().file();
      flip(file.path(), 22);
    }
  }

  private boolean mend(List<Path> donors, boolean allAreLost) throws IOException {
    return mend(donors, allAreLost, LIMITS);
  }

  private boolean mend(List<Path> donors, boolean allAreLost, Limits limits) throws IOException {
    var environment =
        new Environment(new SimulatedDisk(dir), salts::nextLong, () -> 0, () -> limits);
    return Mender.mend(
        new Folder(dir, Stores.IDENTITY, environment), new DonorFolders(donors, allAreLost));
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
}
