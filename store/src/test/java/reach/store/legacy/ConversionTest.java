package reach.store.legacy;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.PairBatch;
import reach.io.SafeFiles;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.LsmStore;

/// Release 0.3.0 wrote the golden folder from [#writtenPairs], in twelve snapshots, and was halted.
/// It has a merged file, flushes of one and of several snapshots, and a file with no pairs.
class ConversionTest {
  private static final Path GOLDEN =
      Path.of("src/test/resources/reach/store/migration/written-by-0.3.0");
  private static final String IDENTITY = "golden/0";
  private static final long SNAPSHOT = 12;
  private static final int STEP_PAIRS = 300;

  /// Room for any one file, and too little for two in a round.
  private static final long TIGHT_BYTES = 10_000;

  private record Pair(Household household, int segment) {}

  @TempDir Path root;
  private Path dir;
  private long freeBytes = TIGHT_BYTES;

  @BeforeEach
  void copyGolden() throws IOException {
    dir = root.resolve("replica");
    copy(GOLDEN, dir);
  }

  /// Rows and lists of one chunk and of several, wide gaps, and households that share a position.
  private static Set<Pair> writtenPairs() {
    Set<Pair> pairs = new HashSet<>();
    for (int snapshot = 1; snapshot < SNAPSHOT; snapshot++) {
      Random random = new Random(snapshot);
      for (int i = 0; i < 40 * (snapshot % 4 + 1); i++) {
        pairs.add(new Pair(Household.of("h" + random.nextInt(400)), random.nextInt(50)));
      }
      for (int i = 0; i < 25 * snapshot; i++) {
        pairs.add(new Pair(Household.of("wide"), i * i * 400));
        pairs.add(new Pair(Household.of("h" + i), 7));
      }
      pairs.add(new Pair(new Household(5, snapshot % 3), snapshot));
    }
    return pairs;
  }

  @Test
  void aStoreOfTheLastReleaseOpensWholeAndGoesOn() throws IOException {
    assertThat(Conversion.of(dir, IDENTITY).orElseThrow().snapshot()).isEqualTo(SNAPSHOT);
    Path result = finishAndCheck(dir);

    assertThat(Conversion.of(result, IDENTITY)).isEmpty();
    try (Store store = LsmStore.open(result, IDENTITY)) {
      assertRefused(Reason.SNAPSHOT_EXPIRED, () -> store.read(SNAPSHOT - 1).close());
      PairBatch batch = new PairBatch();
      batch.remove(Household.of("wide"), 400);
      batch.add(Household.of("wide"), 1600);
      store.apply(List.of(batch.slices(new Sharding(1, 1))));
      Set<Pair> expected = writtenPairs();
      expected.remove(new Pair(Household.of("wide"), 400));
      assertThat(pairsIn(store, SNAPSHOT + 1)).isEqualTo(expected);
      assertThat(pairsIn(store, SNAPSHOT)).isEqualTo(writtenPairs());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {TIGHT_BYTES, 20_000, 1_000_000})
  void aCrashAfterAnyStepLosesNothing(long room) throws IOException {
    freeBytes = room;
    int steps = 0;
    try (Conversion conversion = conversion(dir)) {
      for (boolean more = true; more; steps++) {
        more = conversion.step();
        Path crashed = root.resolve("crashed-" + steps);
        copy(dir, crashed);
        conversion(crashed).verify();
        finishAndCheck(crashed);
      }
    }
    assertThat(steps).isGreaterThan(runs(GOLDEN).size());
  }

  /// The store flushes in the middle of a file only when it is large, so this does it by hand.
  @Test
  void aCrashAfterAFlushInsideAFileImportsNoRowTwice() throws IOException {
    for (int done = 0; done < runs(GOLDEN).size(); done++) {
      for (long imported : new long[] {1, 200, Long.MAX_VALUE}) {
        Path crashed = root.resolve("crashed-" + done + "-" + imported);
        copy(GOLDEN, crashed);
        Path result = convertFiles(crashed, done);
        try (var store = LsmStore.open(result, IDENTITY);
            OldRun run = openNextFile(crashed)) {
          store.importPairs(SNAPSHOT, run.nextRows(imported));
          store.flush();
        }
        finishAndCheck(crashed);
      }
    }
  }

  @Test
  void aCrashInARoundOfSeveralFilesImportsNoRowTwice() throws IOException {
    var files = OldIndex.read(dir, IDENTITY);
    files.sort(Comparator.comparingLong(OldIndex.Entry::bytes));
    try (var store = LsmStore.open(conversion(dir).result(), IDENTITY)) {
      for (int file = 0; file < 3; file++) {
        try (OldRun run = OldRun.open(dir, files.get(file))) {
          store.importPairs(SNAPSHOT, run.nextRows(file < 2 ? Long.MAX_VALUE : 1));
        }
      }
      store.flush();
    }
    finishAndCheck(dir);
  }

  @Test
  void aFullDiskStopsItWithACauseUntilThereIsRoom() throws IOException {
    freeBytes = 100;
    assertThatThrownBy(() -> finishAndCheck(dir))
        .isInstanceOf(IOException.class)
        .hasMessage("the disk needs 1 MB more free space");
    freeBytes = TIGHT_BYTES;
    finishAndCheck(dir);
  }

  @Test
  void aCrashBeforeAConvertedFileIsDeletedImportsItOnce() throws IOException {
    convertFiles(dir, 3);
    for (Path run : runs(GOLDEN)) {
      Files.copy(run, dir.resolve(run.getFileName()), REPLACE_EXISTING);
    }
    finishAndCheck(dir);
  }

  @Test
  void leftoversOfAKilledNodeGoBeforeAnythingIsWritten() throws IOException {
    Path pin = Files.createDirectory(dir.resolve("pin-1"));
    Files.createLink(pin.resolve("linked.run"), runs(dir).getFirst());
    Path halfWritten = Files.write(dir.resolve("half-written.run"), new byte[100]);
    try (Conversion conversion = conversion(dir)) {
      conversion.step();
    }
    assertThat(pin).doesNotExist();
    assertThat(halfWritten).doesNotExist();
    finishAndCheck(dir);
  }

  @Test
  void anOldFileStaysIfTheNewStoreHoldsAnotherPairInPlaceOfItsOwn() throws IOException {
    Path result = convertFiles(dir, 1);
    try (var store = LsmStore.open(result, IDENTITY)) {
      try (OldRun run = openNextFile(dir)) {
        var row = run.nextRows(1);
        row.entries()[row.entries().length - 1]++;
        store.importPairs(SNAPSHOT, row);
      }
      store.flush();
    }
    List<Path> before = runs(dir);
    assertRefused(Reason.DAMAGED, () -> finishAndCheck(dir));
    assertThat(runs(dir)).isEqualTo(before);
  }

  @Test
  void damageToTheNewStoreInTheFirstRoundIsFoundAndCostsOnlyThatRound() throws IOException {
    Path index;
    try (Conversion conversion = conversion(dir)) {
      conversion.step();
      index = conversion.result().resolve("index");
    }
    byte[] damaged = Files.readAllBytes(index);
    damaged[damaged.length / 2] ^= 1;
    Files.write(index, damaged);

    assertRefused(Reason.DAMAGED, () -> conversion(dir).verify());
    finishAndCheck(dir);
  }

  @Test
  void losingTheConvertedPartIsDamageAndNotAnEmptyStore() throws IOException {
    SafeFiles.deleteTree(convertFiles(dir, 2));
    assertRefused(Reason.DAMAGED, () -> finishAndCheck(dir));
  }

  @Test
  void damageToAnyByteIsFoundAndALostIndexToo() throws IOException {
    for (Path file : Stream.concat(runs(dir).stream(), Stream.of(dir.resolve("index"))).toList()) {
      byte[] sound = Files.readAllBytes(file);
      // The stride is coprime to a page's length, so every place in a page has its turn.
      for (int at = 0; at < sound.length; at += sound.length < 1000 ? 1 : 29) {
        byte[] damaged = sound.clone();
        damaged[at] ^= 0x10;
        Files.write(file, damaged);
        assertRefused(Reason.DAMAGED, () -> conversion(dir).verify());
      }
      Files.delete(file);
      assertRefused(Reason.DAMAGED, () -> Conversion.of(dir, IDENTITY).orElseThrow().verify());
      Files.write(file, sound);
    }
    conversion(dir).verify();
    assertRefused(Reason.DAMAGED, () -> Conversion.of(dir, "another/0"));
  }

  private Conversion conversion(Path folder) throws IOException {
    return new Conversion(folder, IDENTITY, STEP_PAIRS, () -> freeBytes);
  }

  /// Stops once some old files are gone, and returns the new store's folder.
  private Path convertFiles(Path folder, int count) throws IOException {
    try (Conversion conversion = conversion(folder)) {
      while (runs(folder).size() > runs(GOLDEN).size() - count) {
        conversion.step();
      }
      return conversion.result();
    }
  }

  private static OldRun openNextFile(Path folder) throws IOException {
    return OldRun.open(
        folder,
        OldIndex.read(folder, IDENTITY).stream()
            .filter(entry -> Files.exists(folder.resolve(entry.name())))
            .min(Comparator.comparingLong(OldIndex.Entry::bytes))
            .orElseThrow());
  }

  private Path finishAndCheck(Path folder) throws IOException {
    try (Conversion conversion = conversion(folder)) {
      while (conversion.step()) {
        assertThat(conversion.snapshot()).isEqualTo(SNAPSHOT);
      }
      assertThat(conversion.convertedBytes()).isEqualTo(conversion.totalBytes());
      assertThat(runs(folder)).isEmpty();
      try (Store store = LsmStore.open(conversion.result(), IDENTITY)) {
        store.verify();
        assertThat(store.flushed()).isEqualTo(SNAPSHOT);
        assertThat(pairsIn(store, SNAPSHOT)).isEqualTo(writtenPairs());
      }
      return conversion.result();
    }
  }

  private static Set<Pair> pairsIn(Store store, long snapshot) {
    Set<Pair> pairs = new HashSet<>();
    try (SnapshotReader reader = store.read(snapshot)) {
      var segments = IntStream.builder();
      reader.sums(0).forEach((segment, _) -> segments.add(segment));
      reader.lists(
          segments.build().toArray(),
          0,
          HouseholdNumbers.BUCKETS,
          (keys, count) -> {
            for (int i = 0; i < count; i++) {
              int number = PairKeys.minor(keys[i]);
              var household = new Household(reader.position(number), reader.placement(number));
              pairs.add(new Pair(household, PairKeys.major(keys[i])));
            }
          });
      assertThat(reader.population())
          .isEqualTo(pairs.stream().map(Pair::household).distinct().count());
    }
    return pairs;
  }

  private static void assertRefused(Reason reason, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(reason));
  }

  private static List<Path> runs(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".run")).sorted().toList();
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
