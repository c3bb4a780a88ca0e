package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.engine.Stores.IDENTITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.archive.Archive;
import reach.archive.BackupGeneration;
import reach.archive.ChunkWriter;
import reach.archive.Location;
import reach.archive.SavedErasures;
import reach.archive.SavedStore;
import reach.archive.SnapshotExport;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.Store;
import reach.store.engine.state.Limits;

/// One store's way into a backup and out again.
class BackupTest {
  private static final Limits SMALL = new Limits(500, 2_000, 1_000, 1, 8);
  private static final Sharding ONE_GROUP = new Sharding(1, 1);

  private record Pair(Household household, int segment) {}

  private record Contents(Set<Pair> pairs, Set<Household> erased) {
    Contents() {
      this(new HashSet<>(), new HashSet<>());
    }
  }

  @TempDir Path temp;
  private final Random random = new Random(1);

  /// By snapshot.
  private final List<Contents> model = new ArrayList<>(List.of(new Contents()));

  private Archive archive;
  private ChunkWriter writer;

  @BeforeEach
  void openArchive() {
    archive = new Location(temp.resolve("place").toString(), null).open();
    writer = new ChunkWriter(archive, BackupGeneration.join(archive), List.of());
  }

  private LsmStore open(String name) throws IOException {
    return Stores.open(Files.createDirectories(temp.resolve(name)), SMALL, random.nextLong());
  }

  /// Adds and removes pairs, stages others that never show, and erases a few households.
  private void change(Store store, int snapshots) {
    for (int i = 0; i < snapshots; i++) {
      Contents last = model.getLast();
      var next = new Contents(new HashSet<>(last.pairs()), new HashSet<>(last.erased()));
      var live = new PairBatch();
      for (int row = 0; row < 200; row++) {
        var pair = new Pair(Stores.household(random.nextInt(300)), random.nextInt(20));
        if (random.nextInt(4) == 0) {
          live.remove(pair.household(), pair.segment());
          next.pairs().remove(pair);
        } else {
          live.add(pair.household(), pair.segment());
          next.pairs().add(pair);
        }
      }
      var staged = new PairBatch();
      staged.add(Stores.household(random.nextInt(300)), 99);
      List<Household> erased = random.ints(2, 0, 400).mapToObj(Stores::household).toList();
      next.erased().addAll(erased);
      next.pairs().removeIf(pair -> next.erased().contains(pair.household()));
      store.apply(
          List.of(
              SliceFormat.join(
                  List.of(
                      live.slices(ONE_GROUP)[0],
                      staged.slices(ONE_GROUP, 1)[0],
                      ErasureSlices.of(erased, ONE_GROUP)[0]))));
      model.add(next);
    }
  }

  private SavedStore send(Store store, SavedStore.Watcher watcher) throws IOException {
    store.flush();
    try (Store.Checkpoint checkpoint = store.checkpoint()) {
      var saved = SavedStore.send(checkpoint, IDENTITY, writer, watcher);
      return SavedStore.load(archive, saved.save(writer));
    }
  }

  /// What a cluster of three groups would be sent.
  private Contents export(SavedStore saved, int snapshot) throws IOException {
    return export(saved, snapshot, Integer.MAX_VALUE);
  }

  private Contents export(SavedStore saved, int snapshot, int householdsAtOnce) throws IOException {
    Path folder = Files.createTempDirectory(temp, "fetched");
    saved.fetch(archive, folder, () -> {});
    var contents = new Contents();
    var sharding = new Sharding(7, 3);
    new SnapshotExport(
            segment -> segment + 5,
            sharding,
            slices ->
                Stream.of(slices)
                    .flatMap(slice -> SliceFormat.read(slice).stream())
                    .forEach(change -> note(change, contents)))
        .run(folder, saved.identity(), snapshot, true, householdsAtOnce);
    return contents;
  }

  private static void note(Change change, Contents contents) {
    if (change instanceof Change.Erase(Households erased)) {
      IntStream.range(0, erased.size()).forEach(i -> contents.erased().add(at(erased, i)));
      return;
    }
    var pairs = (Change.Pairs) change;
    for (int i = 0; i < pairs.households().size(); i++) {
      for (int entry = pairs.starts()[i]; entry < pairs.starts()[i + 1]; entry++) {
        contents.pairs().add(new Pair(at(pairs.households(), i), pairs.entries()[entry] - 5));
      }
    }
  }

  private static Household at(Households households, int i) {
    return new Household(households.positions()[i], households.placements()[i]);
  }

  @Test
  void filesFromLaterGiveExactlyThePairsAndErasuresOfTheBackupsSnapshot() throws IOException {
    try (LsmStore store = open("store")) {
      change(store, 20);
      Stores.settle(store, 15);
      change(store, 11);
      SavedStore saved = send(store, () -> {});
      for (int snapshot = 15; snapshot <= 31; snapshot++) {
        assertThat(export(saved, snapshot)).as("at %d", snapshot).isEqualTo(model.get(snapshot));
      }
      assertThat(export(saved, 22, 100)).as("in parts").isEqualTo(model.get(22));
    }
  }

  @Test
  void changesAndMergesDuringABackupDoNotReachItAndItsLinksHoldBackThePurge() throws IOException {
    try (LsmStore store = open("store")) {
      change(store, 10);
      SavedStore saved =
          send(
              store,
              () -> {
                change(store, 1);
                Stores.settle(store, store.applied());
                assertThat(store.cleanThrough()).isZero();
              });
      assertThat(export(saved, 10)).isEqualTo(model.get(10));
      assertThat(store.cleanThrough()).isGreaterThanOrEqualTo(10);
    }
  }

  @Test
  void aBackupThatStopsAtAnyChunkIsContinuedByTheNext() throws IOException {
    try (LsmStore store = open("store")) {
      change(store, 12);
      SavedStore saved = null;
      for (int limit = 0; saved == null; limit++) {
        var left = new AtomicInteger(limit);
        try {
          saved =
              send(
                  store,
                  () -> {
                    if (left.getAndDecrement() == 0) {
                      throw new IOException("stopped");
                    }
                  });
        } catch (IOException stopped) {
          assertThat(stopped).hasMessage("stopped");
        }
      }
      assertThat(writer.sentBytes()).isEqualTo(saved.bytes() + saved.save(writer).bytes());
      assertThat(export(saved, 12)).isEqualTo(model.get(12));
    }
  }

  @Test
  void aCopyThatKeepsItsSourcesFileNamesWithOtherContentsSpoilsNoBackup() throws IOException {
    try (LsmStore store = open("store")) {
      change(store, 1);
      send(store, () -> {}).fetch(archive, Files.createDirectory(temp.resolve("copy")), () -> {});
      change(store, 1);
      SavedStore first = send(store, () -> {});
      Contents expected = model.removeLast();
      try (LsmStore copy = open("copy")) {
        change(copy, 1);
        SavedStore second = send(copy, () -> {});
        assertThat(second.files().getLast().name()).isEqualTo(first.files().getLast().name());
        assertThat(export(second, 2)).isEqualTo(model.get(2));
        assertThat(export(first, 2)).isEqualTo(expected);
      }
    }
  }

  @Test
  void theErasuresOfASnapshotAreSavedOnTheirOwn() throws IOException {
    try (LsmStore store = open("store")) {
      change(store, 12);
      store.flush();
      assertThat(SavedErasures.save(store.erased(9), writer))
          .flatMap(page -> SavedErasures.load(archive, page))
          .containsExactlyInAnyOrderElementsOf(model.get(9).erased());
    }
  }

  /// The log takes no batch over 32 MB, which one household's row can exceed.
  @Test
  void aGiantRowIsCutIntoBatches() throws IOException {
    int segments = 9_000_000;
    var row = new PairBatch();
    IntStream.range(0, segments).forEach(segment -> row.add(Stores.household(1), segment));
    Path folder = temp.resolve("giant");
    try (LsmStore store = LsmStore.open(folder, IDENTITY)) {
      store.apply(List.<byte[]>of(row.slices(ONE_GROUP)[0]));
      store.flush();
    }
    var batches = new ArrayList<byte[]>();
    new SnapshotExport(segment -> segment, ONE_GROUP, slices -> batches.add(slices[0]))
        .run(folder, IDENTITY, 1, true);
    assertThat(batches.stream().map(batch -> batch.length)).allMatch(bytes -> bytes < 3 << 20);
    int[] exported =
        batches.stream()
            .flatMap(batch -> SliceFormat.read(batch).stream())
            .flatMapToInt(change -> IntStream.of(((Change.Pairs) change).entries()))
            .toArray();
    assertThat(exported).isEqualTo(IntStream.range(0, segments).toArray());
  }

  @Test
  void aSmallHeapGetsSmallBatches() throws IOException {
    assertSmallBatches(160 << 20, Integer.MAX_VALUE);
  }

  @Test
  void aLargeHeapSendsSmallBatchesToASmallOne() throws IOException {
    assertSmallBatches(1 << 30, 80_000);
  }

  private void assertSmallBatches(long heapBytes, int mostPairs) throws IOException {
    var pairs = new PairBatch();
    IntStream.range(0, 200_000).forEach(i -> pairs.add(Stores.household(i / 10), i % 10));
    Path folder = temp.resolve("small");
    try (LsmStore store = LsmStore.open(folder, IDENTITY)) {
      store.apply(List.<byte[]>of(pairs.slices(ONE_GROUP)[0]));
      store.flush();
    }
    var batches = new ArrayList<byte[]>();
    new SnapshotExport(
            segment -> segment, ONE_GROUP, heapBytes, mostPairs, slices -> batches.add(slices[0]))
        .run(folder, IDENTITY, 1, true);
    var sizes =
        batches.stream()
            .flatMap(batch -> SliceFormat.read(batch).stream())
            .mapToInt(change -> ((Change.Pairs) change).entries().length)
            .summaryStatistics();
    assertThat(sizes.getMax()).isLessThan(100_000);
    assertThat(sizes.getSum()).isEqualTo(200_000);
  }

  @Test
  void aReplicaWithDamageInAnyFileIsNotSaved() throws IOException {
    try (LsmStore store = open("store")) {
      change(store, 12);
      Stores.settle(store, 6);
      try (Store.Checkpoint checkpoint = store.checkpoint()) {
        for (Path file : checkpoint.files()) {
          flipMiddleByte(file);
          assertThatThrownBy(() -> SavedStore.send(checkpoint, IDENTITY, writer, () -> {}))
              .isInstanceOfSatisfying(
                  Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED));
          flipMiddleByte(file);
        }
      }
    }
  }

  private static void flipMiddleByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes, StandardOpenOption.WRITE);
  }
}
