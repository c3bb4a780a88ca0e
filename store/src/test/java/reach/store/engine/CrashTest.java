package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.StoreContract.checkReader;
import static reach.store.StoreContract.checkSteps;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.base.Refusal;
import reach.io.SafeFiles;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Folder;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.Limits;
import reach.store.engine.state.Views;
import reach.store.file.Disk;
import reach.store.table.Tables;
import reach.wire.Checksum;

/// A crash at every write step of a seeded history of additions, removals, loads, deletions and
/// erasures. Whatever is left must open at a flushed snapshot or later, and applying the rest must
/// give the model's pairs: no removed pair returns, and no snapshot is applied twice. Odd seeds
/// also fail one write in ten. `-Dstore.seeds=100` searches further.
class CrashTest {
  @TempDir Path dir;

  private Random random;
  private PairModel model;
  private Limits limits;
  private long promised;
  private long horizon;
  private int crashes;
  private int unfinished;
  private boolean compactsFully;
  private boolean forgot;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCrashLeavesAWholeSnapshotThatWasNotTakenBack(long seed) throws IOException {
    random = new Random(seed * 7919);
    model = new Scenario(seed, 10 << random.nextInt(3), 6).changingModel(20, 40);
    limits = new Limits(16 << random.nextInt(3), 60 << random.nextInt(3), 100, 300, 6);
    run(seed);
  }

  /// With memtables this small, commits, deletions and erasures are applied in several parts.
  @ParameterizedTest
  @MethodSource("seeds")
  void aCrashInsideASnapshotLeavesTheOneBefore(long seed) throws IOException {
    random = new Random(seed * 7919);
    model = new Scenario(seed, 20, 4).correctedModel(2, 24);
    limits = new Limits(5, 100, 100, 300, 12);
    run(seed);
    assertThat(unfinished).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrashGivesNoHouseholdTheNumberOfAnother(long seed) throws IOException {
    random = new Random(seed * 7919);
    model = new Scenario(seed, 100, 3).churningModel(24, 10);
    limits = new Limits(64, 200, 100, 300, 6);
    compactsFully = true;
    run(seed);
    assertThat(forgot).isTrue();
  }

  private void run(long seed) throws IOException {
    Path home = dir.resolve("home");
    var disk = new SimulatedDisk(home);
    disk.step = () -> crash(disk);
    try (Store store = Stores.open(home, disk, limits, seed)) {
      disk.step =
          () -> {
            crash(disk);
            if (seed % 2 == 1 && random.nextInt(10 + crashes / 20) == 0) {
              throw new IOException("injected");
            }
          };
      // A run that is meant to forget households goes on until it has.
      for (int more = 100;
          store.flushed() < model.snapshots() || (compactsFully && !forgot && more-- > 0); ) {
        try {
          act(store);
        } catch (IOException e) {
          assertThat(e).hasMessage("injected");
        } catch (UncheckedIOException e) {
          assertThat(e).cause().hasMessage("injected");
          unfinished++;
        }
        promised = store.flushed();
        check(store, store.applied());
      }
      crash(disk);
    }
    assertThat(crashes).isGreaterThan(50);
  }

  private void act(Store store) throws IOException {
    model.feed(store, random.nextInt(3));
    if (random.nextBoolean()) {
      store.flush();
    } else {
      horizon = random.nextLong(horizon, store.flushed() + 1);
      for (boolean busy = true; busy; ) {
        busy = store.compact(horizon) && compactsFully;
      }
      forgot |= store.households() < store.householdNumbers();
    }
  }

  /// Takes turns at a killed process, a power loss that keeps nothing unsynced, and one that keeps
  /// some of it.
  private void crash(SimulatedDisk disk) {
    int kind = crashes++ % 3;
    Path image = dir.resolve("image");
    try {
      disk.crashInto(image, () -> kind == 0 || (kind == 1 && random.nextBoolean()));
      loseTheIndexIfItHasASpare(image);
      int begun = isUnfinished(image) ? 1 : 0;
      unfinished += begun;
      try (Store store = Stores.open(image, limits, random.nextLong())) {
        assertThat(store.applied()).isGreaterThanOrEqualTo(promised).isEqualTo(store.flushed());
        assertThat(store.newestBegun()).isEqualTo(store.applied() + begun);
        check(store, random.nextLong(horizon, store.applied() + 1));
        model.feed(store, model.snapshots());
        Stores.settle(store, horizon);
        check(store, model.snapshots());
        checkSteps(store, model, horizon, 1 << 16);
        store.verify();
        assertThat(SimulatedDisk.filesIn(image).stream().mapToLong(f -> f.toFile().length()).sum())
            .as("no file is left over")
            .isEqualTo(
                store.diskBytes()
                    + image.resolve("index").toFile().length()
                    + spareIn(image).toFile().length());
      }
      SafeFiles.deleteTree(image);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Path spareIn(Path image) {
    return image.resolve("index.spare");
  }

  /// A spare that passes its checksum must keep every promise of the index.
  private static void loseTheIndexIfItHasASpare(Path image) throws IOException {
    try {
      byte[] spare = Files.readAllBytes(spareIn(image));
      Files.write(image.resolve(IndexFormat.FILE), Checksum.seal(Checksum.unseal(spare, "it")));
    } catch (NoSuchFileException | Refusal _) {
      // The index stays.
    }
  }

  private boolean isUnfinished(Path image) throws IOException {
    if (!Files.exists(image.resolve(IndexFormat.FILE))) {
      return false;
    }
    var environment = new Environment(Disk.REAL, () -> 0, () -> 0, () -> limits);
    Views views = Recovery.read(new Folder(image, Stores.IDENTITY, environment), new Tables());
    views.close();
    return views.memory().isUnfinished();
  }

  private void check(Store store, long snapshot) {
    try (SnapshotReader reader = store.read(snapshot)) {
      checkReader(reader, model, random);
    }
  }
}
