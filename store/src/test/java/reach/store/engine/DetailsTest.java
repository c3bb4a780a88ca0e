package reach.store.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.engine.Stores.IDENTITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.change.Detail;
import reach.change.DetailBatch;
import reach.change.DetailColumn;
import reach.store.Store;
import reach.store.details.DetailFiles;
import reach.store.details.DetailMender;
import reach.store.details.DetailReader;
import reach.store.details.DetailStore;
import reach.store.engine.mend.ClosedCopy;
import reach.store.engine.mend.DonorFolders;
import reach.store.engine.mend.Mender;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;
import reach.store.file.StoreFile;

/// Holds a store's details to a plain map for each snapshot.
class DetailsTest {
  private static final Limits LIMITS = new Limits(2_000, 1000, 1000, 1, 6);
  private static final int SEGMENTS = 3_000;

  private record Key(Detail detail, int segment) {}

  @TempDir Path dir;

  private final List<byte[]> slices = new ArrayList<>();
  private final List<Map<Key, String>> model = new ArrayList<>(List.of(Map.of()));

  /// Adds a snapshot in which values are often cleared, and often repeated.
  private void describe(Random random, int rows, int segments) {
    var batch = new DetailBatch();
    Map<Key, String> next = new HashMap<>(model.getLast());
    for (int row = 0; row < rows; row++) {
      var key = new Key(random.nextBoolean() ? Detail.NAME : Detail.CPM, random.nextInt(segments));
      String value = String.valueOf((char) ('a' + key.segment % 26)).repeat(random.nextInt(3) * 64);
      batch.set(key.detail, key.segment, value.getBytes(UTF_8));
      next.put(key, value);
    }
    next.values().removeIf(String::isEmpty);
    model.add(next);
    slices.add(batch.slices(1)[0]);
  }

  private void applyNext(Store store) {
    store.apply(List.of(slices.get((int) store.applied())));
  }

  private void check(Store store, long snapshot) throws IOException {
    Map<Key, String> expected = model.get((int) snapshot);
    int stride = 1 + (int) (snapshot * snapshot % 300);
    int[] some = IntStream.range(0, SEGMENTS).filter(each -> each % stride == 0).toArray();
    Map<Key, String> scanned = new HashMap<>();
    Map<Key, String> found = new HashMap<>(expected);
    found.keySet().removeIf(key -> key.segment % stride == 0);
    try (DetailReader details = store.details(snapshot)) {
      for (Detail detail : Detail.values()) {
        details.forEach(
            detail,
            (segment, bytes, offset, length) ->
                scanned.put(new Key(detail, segment), new String(bytes, offset, length, UTF_8)));
        DetailColumn column = details.find(detail, some);
        for (int i = 0; i < column.size(); i++) {
          found.put(new Key(detail, column.segments()[i]), new String(column.value(i), UTF_8));
        }
      }
    }
    assertThat(scanned).as("scanned at %d", snapshot).isEqualTo(expected);
    assertThat(found).as("found at %d", snapshot).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everySnapshotFromTheHorizonOnKeepsItsDetails(long seed) throws IOException {
    var random = new Random(seed);
    long horizon = 0;
    for (int life = 0; life < 3; life++) {
      try (Store store = Stores.open(dir, LIMITS, random.nextLong())) {
        for (int step = 0; step < 60; step++) {
          describe(random, random.nextInt(1 << random.nextInt(12)), seed % 2 == 0 ? 3 : SEGMENTS);
          applyNext(store);
          if (random.nextInt(20) == 0) {
            horizon = random.nextLong(horizon, store.flushed() + 1);
          }
          if (random.nextInt(4) == 0) {
            Stores.settle(store, horizon);
          }
          check(store, random.nextLong(horizon, store.applied() + 1));
        }
        store.verify();
      }
    }
  }

  @Test
  void aCrashOrAFailedWriteLeavesAWholeSnapshotOfDetails() throws IOException {
    var random = new Random(5);
    var disk = new SimulatedDisk(dir.resolve("home"));
    Path image = dir.resolve("image");
    try (Store store = Stores.open(dir.resolve("home"), disk, LIMITS, 1)) {
      disk.step =
          () -> {
            disk.crashInto(image, random::nextBoolean);
            try (Store survivor = Stores.open(image, LIMITS, 2)) {
              assertThat(survivor.applied()).isGreaterThanOrEqualTo(store.flushed());
              check(survivor, survivor.applied());
            }
            Disk.REAL.delete(image);
            if (random.nextInt(15) == 0) {
              throw new IOException("injected");
            }
          };
      for (int step = 0; step < 25; step++) {
        describe(random, random.nextInt(300), SEGMENTS);
        applyNext(store);
        try {
          store.flush();
        } catch (IOException e) {
          assertThat(e).hasMessage("injected");
        }
        check(store, store.applied());
      }
    }
  }

  @Test
  void readersSeeWholeSnapshotsWhileFlushesReplaceTheFiles() throws Exception {
    var random = new Random(6);
    for (int step = 0; step < 150; step++) {
      describe(random, 50, 100);
    }
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      var writing =
          CompletableFuture.runAsync(
              () -> {
                while (store.applied() < slices.size()) {
                  applyNext(store);
                  Uncheck.run(store::flush);
                }
              });
      while (!writing.isDone()) {
        check(store, store.applied());
      }
      writing.get();
    }
  }

  @Test
  void versionsTakeRoomOnlyWhileTheyDifferAndCanBePinned() throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      nameAll(store, "first");
      long once = store.diskBytes();
      for (int day = 0; day < 10; day++) {
        nameAll(store, "first");
      }
      assertThat(store.diskBytes()).isEqualTo(once);
      for (int day = 0; day < 10; day++) {
        nameAll(store, "day " + day);
      }
      assertThat(store.diskBytes()).isGreaterThan(8 * once);

      Stores.settle(store, store.applied());
      store.apply(List.of(new byte[0]));
      store.flush();
      assertThat(store.diskBytes()).isEqualTo(once);
      assertThatThrownBy(() -> store.details(1))
          .hasFieldOrPropertyWithValue("reason", Reason.SNAPSHOT_EXPIRED);
    }
  }

  private static void nameAll(Store store, String name) throws IOException {
    var batch = new DetailBatch();
    IntStream.range(0, SEGMENTS)
        .forEach(each -> batch.set(Detail.NAME, each, name.getBytes(UTF_8)));
    store.apply(List.of(batch.slices(1)[0]));
    store.flush();
  }

  @Test
  void detailsThatOutgrowTheirShareOfTheHeapAreFlushedAsTheyAreApplied() throws IOException {
    var random = new Random(7);
    for (int step = 0; step < 10; step++) {
      describe(random, 2_000, SEGMENTS);
    }
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      store.apply(slices);
      assertThat(store.flushed()).isEqualTo(9);
      assertThat(store.wantsFlush()).isTrue();
    }
  }

  /// Three copies that flushed at different times, and so have different files.
  private List<Path> copies(Random random) throws IOException {
    for (int step = 0; step < 30; step++) {
      describe(random, 1_000, SEGMENTS);
    }
    List<Path> copies = Stream.of("a", "b", "c").map(dir::resolve).toList();
    for (Path copy : copies) {
      try (Store store = Stores.open(copy, LIMITS, random.nextLong())) {
        while (store.applied() < slices.size()) {
          applyNext(store);
          if (random.nextInt(4) == 0) {
            Stores.settle(store, Math.min(store.applied(), 5L * copies.indexOf(copy)));
          }
        }
        store.flush();
      }
    }
    return copies;
  }

  private static Path largestIn(Path copy) {
    return Collections.max(
        SimulatedDisk.filesIn(copy), Comparator.comparingLong(file -> file.toFile().length()));
  }

  /// Overwrites more than a page, some tenths of the way through the largest file.
  private static void scribble(Path copy, int tenths) throws IOException {
    Path file = largestIn(copy);
    try (Disk.Output out = Disk.REAL.open(file, Files.size(file) * tenths / 10)) {
      out.write(new byte[5_000], 5_000);
    }
  }

  private void mendAndCheck(Path copy, List<Path> all) throws IOException {
    List<Path> others = all.stream().filter(other -> !other.equals(copy)).toList();
    assertThat(Mender.mend(copy, IDENTITY, new DonorFolders(others, true))).isTrue();
    try (Store store = LsmStore.open(copy, IDENTITY)) {
      store.verify();
      for (long snapshot = 10; snapshot <= 30; snapshot += 4) {
        check(store, snapshot);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void copiesThatAreDamagedInDifferentPlacesMendEachOther(int first) throws IOException {
    List<Path> copies = copies(new Random(first));
    for (int i = 0; i < copies.size(); i++) {
      scribble(copies.get(i), 4 * i);
    }
    mendAndCheck(copies.get(first), copies);
  }

  @Test
  void aLostFileIsPiecedTogetherFromTwoDamagedCopies() throws IOException {
    List<Path> copies = copies(new Random(8));
    Files.delete(largestIn(copies.get(0)));
    scribble(copies.get(1), 2);
    Path cut = largestIn(copies.get(2));
    Disk.REAL.truncate(cut, Files.size(cut) * 7 / 10);
    mendAndCheck(copies.get(0), copies);
  }

  /// One donor keeps a repeated name under its first snapshot, and the other under its last.
  @Test
  void aRepeatedValueSurvivesTwoFilesThatComeFromDifferentCopies() throws IOException {
    Path copy = dir.resolve("copy");
    List<Path> donors = List.of(dir.resolve("late"), dir.resolve("early"));
    for (Path each : List.of(copy, donors.getFirst(), donors.getLast())) {
      var batch = new DetailBatch();
      IntStream.range(0, SEGMENTS).forEach(i -> batch.set(Detail.NAME, i, new byte[50]));
      var repeat = new DetailBatch();
      repeat.set(Detail.NAME, 7, new byte[50]);
      try (Store store = Stores.open(each, new Limits(1 << 20, 1000, 1000, 1, 6), 1)) {
        store.apply(List.of(batch.slices(1)[0]));
        if (each.equals(copy)) {
          store.flush();
        }
        store.apply(List.of(repeat.slices(1)[0]));
        boolean _ = store.compact(each.equals(donors.getFirst()) ? 2 : 0);
        store.flush();
      }
    }
    DetailFiles files = new ClosedCopy(copy, LIMITS).index().details();
    assertThat(files.files()).hasSize(2);
    for (int i = 0; i < 2; i++) {
      Path donor = donors.get(i);
      Files.delete(files.files().get(i).file().path());
      files =
          DetailMender.mend(
              files,
              files.files().get(i),
              0,
              wanted -> Mender.details(donor, IDENTITY, wanted).stream().toList(),
              Disk.REAL,
              new StoreFile(copy, StoreFile.Kind.DETAILS, i + 1));
    }
    DetailFiles mended = files;
    try (DetailReader reader = new DetailStore(() -> mended).read(2)) {
      assertThat(reader.described().getCardinality()).isEqualTo(SEGMENTS);
    }
  }

  @Test
  void detailsThatNoCopyCanReadAreNeverTakenForAbsent() throws IOException {
    List<Path> copies = copies(new Random(9));
    for (Path copy : copies) {
      scribble(copy, 0);
    }
    assertThatThrownBy(() -> mendAndCheck(copies.get(0), copies))
        .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
  }

  @Test
  void aCopyThatIsBehindLendsNoDetails() throws IOException {
    Path copy = copies(new Random(10)).getFirst();
    Path behind = dir.resolve("behind");
    try (Store store = Stores.open(behind, LIMITS, 1)) {
      applyNext(store);
      store.flush();
    }
    scribble(copy, 5);
    assertThatThrownBy(() -> mendAndCheck(copy, List.of(behind)))
        .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
  }
}
