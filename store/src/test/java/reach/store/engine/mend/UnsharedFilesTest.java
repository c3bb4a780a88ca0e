package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.MemoryStore;
import reach.store.StoreContract;
import reach.store.engine.LsmStore;
import reach.store.engine.Stores;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.Limits;
import reach.store.file.Frames;
import reach.store.run.Run;
import reach.store.tree.TreeName;

/// Damage to the files that no two copies have alike: the index, the tables and an open load's
/// runs.
class UnsharedFilesTest {
  private static final long LOAD = 6;
  private static final int SECTOR = 512;

  @TempDir Path dir;

  private final List<byte[]> log = new ArrayList<>();
  private ClosedCopy donor;

  @BeforeEach
  void writeLog() throws IOException {
    IntStream.range(0, 5).forEach(seed -> log.add(Stores.randomPairs(seed, 150, 300, 6, false)));
    log.add(SliceFormat.write());
    log.add(SliceFormat.write(new Change.Declare(LOAD, new int[] {1, 9})));
    for (int batch = 0; batch < 4; batch++) {
      var pairs = new PairBatch();
      for (int row = 0; row < 150; row++) {
        pairs.add(Household.of("h" + (100 * batch + row)), row % 2 == 0 ? 1 : 9);
      }
      log.add(pairs.slices(new Sharding(1, 1), LOAD)[0]);
    }
    donor = copy(1_000, 0);
  }

  @Test
  void aFlippedBitInTheIndexOrTheTablesIsUndone() throws IOException {
    ClosedCopy sound = copy(200, 3);
    var random = new Random(1);
    for (int round = 0; round < Integer.getInteger("mending.rounds", 30); round++) {
      ClosedCopy damaged = sound.twin();
      for (Path file : List.of(tablesOf(damaged), indexOf(damaged))) {
        ClosedCopy.flip(file, random.nextInt((int) Files.size(file)));
      }
      assertIsMended(damaged);
    }
  }

  /// Its checksum is that of other content, as if worse damage had passed for one bit by chance.
  @Test
  void aWrongGuessAtTheTablesIsRefused() throws IOException {
    ClosedCopy sound = copy(200, 3);
    byte[] content = Frames.contentOf(Files.readAllBytes(tablesOf(sound)));
    // The first bucket's kind, counts, households and degrees.
    for (int at = 0; at < 30; at++) {
      ClosedCopy damaged = sound.twin();
      byte[] wrong = content.clone();
      wrong[at] ^= 1;
      byte[] frame = Frames.frame(damaged.index().tables().file(), 0, wrong);
      frame[Frames.OVERHEAD - Integer.BYTES + at] ^= 1;
      Files.write(tablesOf(damaged), frame);
      try {
        boolean _ = damaged.mend(donor);
      } catch (Refusal _) {
        damaged.assertIsRefusedAsDamaged();
        continue;
      }
      // Some bits are padding.
      assertCommitsTheLoad(damaged);
    }
  }

  @Test
  void anOpenLoadsRunComesFromTheLogs() throws IOException {
    ClosedCopy damaged = copy(200, LOAD);
    Files.delete(stagedRunOf(damaged));
    assertIsMended(damaged);
  }

  @Test
  void aLoadIsNeverMadeFromTheLastOfItsBatches() throws IOException {
    ClosedCopy damaged = copy(100, LOAD + 3);
    Files.delete(stagedRunOf(damaged));
    assertThatThrownBy(damaged::mend).hasMessageContaining("nothing else has");
  }

  @Test
  void aFlippedBitInALoadThatIsOlderThanThePinsIsUndone() throws IOException {
    ClosedCopy sound = copy(200, log.size());
    for (int at : new int[] {1, 5, 30, 4_000, 4_097, 4_106}) {
      ClosedCopy damaged = sound.twin();
      ClosedCopy.flip(stagedRunOf(damaged), at);
      assertIsMended(damaged);
    }
  }

  @Test
  void aLoadThatIsOlderThanThePinsComesFromAnotherCopy() throws IOException {
    ClosedCopy damaged = copy(200, log.size());
    Files.delete(stagedRunOf(damaged));
    assertIsMended(damaged);
  }

  @Test
  void aZeroedSectorOfTheTablesComesFromAnotherCopy() throws IOException {
    ClosedCopy damaged = copy(200, 3);
    byte[] bytes = Files.readAllBytes(tablesOf(damaged));
    Arrays.fill(bytes, 512, 1024, (byte) 0);
    Files.write(tablesOf(damaged), bytes);
    assertIsMended(damaged);
  }

  /// The copies have saved their tables at different snapshots.
  @Test
  void tablesComeFromACopyWhoseOwnAreDamagedElsewhere() throws IOException {
    ClosedCopy sound = copy(200, 3);
    ClosedCopy other = copy(1_000, log.size());
    int sectors = (int) Files.size(tablesOf(sound)) / SECTOR;
    var random = new Random(1);
    for (int sector = 0; sector < sectors; sector++) {
      ClosedCopy damaged = sound.twin();
      donor = other.twin();
      byte[] noise = new byte[SECTOR];
      if (sector % 2 == 1) {
        random.nextBytes(noise);
      }
      overwrite(tablesOf(damaged), sector * SECTOR, noise);
      overwrite(tablesOf(donor), SECTOR * (sector < sectors / 2 ? 13 : 2), noise);
      assertIsMended(damaged);
    }
    assertThat(sectors).isGreaterThan(8);
  }

  @Test
  void copiesWhoseTablesAndOldLoadsAreAllDamagedMendEachOther() throws IOException {
    enlargeTheLoad();
    ClosedCopy first = copy(200, log.size());
    // So many that the tables are saved again, and cannot be spliced with the first's.
    log.add(Stores.randomPairs(9, 12_000, 300, 400, false));
    ClosedCopy second = copy(200, log.size());
    overwrite(tablesOf(first), 2 * SECTOR, new byte[SECTOR]);
    overwrite(tablesOf(second), 13 * SECTOR, new byte[SECTOR]);
    overwrite(largestStagedRunOf(first), SECTOR, new byte[SECTOR]);
    overwrite(largestStagedRunOf(second), 9 * SECTOR, new byte[SECTOR]);

    // A round for the tables. The first lends no load, as it lacks a snapshot that no log has.
    var _ = catchThrowable(() -> first.mend(second));
    var _ = catchThrowable(() -> second.mend(first));

    assertThat(first.mend(second)).isTrue();
    try (LsmStore store = first.open(3)) {
      store.apply(List.of(log.getLast()));
      store.flush();
    }
    assertThat(catchThrowable(() -> second.mend(first))).isNull();
    assertCommitsTheLoad(first);
    assertCommitsTheLoad(second);
  }

  @Test
  void tablesThatHaveLostTheirLastSectorComeFromAnotherCopy() throws IOException {
    ClosedCopy damaged = copy(200, 3);
    overwrite(tablesOf(damaged), (int) Files.size(tablesOf(damaged)) - SECTOR, new byte[SECTOR]);

    assertIsMended(damaged);
  }

  private void enlargeTheLoad() {
    var pairs = new PairBatch();
    var random = new Random(1);
    IntStream.range(0, 8_000)
        .forEach(_ -> pairs.add(Household.of("h" + random.nextInt(900)), random.nextInt(40)));
    log.add(SliceFormat.write(new Change.Declare(LOAD, IntStream.range(0, 40).toArray())));
    log.add(pairs.slices(new Sharding(1, 1), LOAD)[0]);
  }

  private static Path largestStagedRunOf(ClosedCopy copy) throws IOException {
    return copy.index()
        .tree(TreeName.staged(LOAD, 0))
        .runs()
        .max(Comparator.comparingLong(Run::records))
        .orElseThrow()
        .file()
        .path();
  }

  @Test
  void tablesAreRefusedIfTheirHouseholdsAreNowhere() throws IOException {
    ClosedCopy damaged = copy(200, log.size());
    overwrite(tablesOf(damaged), SECTOR, new byte[SECTOR]);
    assertThatThrownBy(() -> damaged.mend(damaged.twin())).hasMessageContaining("nothing else has");
  }

  @Test
  void anOldLoadIsJoinedFromCopiesThatLackDifferentPages() throws IOException {
    enlargeTheLoad();
    ClosedCopy damaged = copy(200, log.size());
    ClosedCopy first = damaged.twin();
    ClosedCopy second = damaged.twin();
    Path run = largestStagedRunOf(damaged);
    overwrite(first.dir().resolve(run.getFileName()), SECTOR, new byte[SECTOR]);
    overwrite(second.dir().resolve(run.getFileName()), 9 * SECTOR, new byte[SECTOR]);
    Files.delete(run);
    assertThatThrownBy(() -> damaged.mend(first)).hasMessageContaining("nothing else has");
    assertThatThrownBy(() -> damaged.mend(second)).hasMessageContaining("nothing else has");
    assertThat(damaged.mend(first, second)).isTrue();
    assertCommitsTheLoad(damaged);
  }

  @Test
  void anOldLoadNeverComesFromACopyThatLacksABatchOrHasClosedIt() throws IOException {
    ClosedCopy behind = donor;
    log.add(SliceFormat.write(new Change.Declare(LOAD, new int[] {2})));
    // So many that the logs are worth trimming.
    log.add(Stores.randomPairs(9, 3_000, 3_000, 6, false));
    ClosedCopy damaged = copy(200, log.size());
    ClosedCopy closed = copy(1_000, 0);
    try (LsmStore store = closed.open(2)) {
      store.apply(List.of(SliceFormat.write(new Change.Commit(LOAD))));
      store.flush();
    }
    donor = copy(1_000, 0);
    Files.delete(stagedRunOf(damaged));
    assertThatThrownBy(() -> damaged.mend(behind, closed)).hasMessageContaining("nothing else has");
    assertIsMended(damaged);
  }

  private static void overwrite(Path file, int at, byte[] noise) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    System.arraycopy(noise, 0, bytes, at, noise.length);
    Files.write(file, bytes);
  }

  private void assertIsMended(ClosedCopy damaged) throws IOException {
    damaged.assertIsRefusedAsDamaged();
    assertThat(damaged.mend(donor)).isTrue();
    assertCommitsTheLoad(damaged);
  }

  private void assertCommitsTheLoad(ClosedCopy copy) throws IOException {
    List<byte[]> commit = List.of(SliceFormat.write(new Change.Commit(LOAD)));
    var model = new MemoryStore();
    model.apply(log);
    model.apply(commit);
    try (LsmStore store = copy.open(2)) {
      store.apply(commit);
      store.verify();
      assertThat(StoreContract.rowsAt(store, store.applied()))
          .isEqualTo(model.rowsAt(model.applied()));
    }
  }

  private ClosedCopy copy(int memtableRecords, long horizon) throws IOException {
    var copy = ClosedCopy.in(dir, new Limits(memtableRecords, 100_000, 100, 300, 64));
    try (LsmStore store = copy.open(1)) {
      for (byte[] slice : log) {
        store.apply(List.of(slice));
        Stores.settle(store, Math.min(store.applied(), horizon));
      }
    }
    return copy;
  }

  private static Path indexOf(ClosedCopy copy) {
    return copy.dir().resolve(IndexFormat.FILE);
  }

  private static Path tablesOf(ClosedCopy copy) throws IOException {
    return copy.index().tables().file().path();
  }

  private static Path stagedRunOf(ClosedCopy copy) throws IOException {
    return copy.index()
        .tree(TreeName.staged(LOAD, 0))
        .runs()
        .findFirst()
        .orElseThrow()
        .file()
        .path();
  }
}
