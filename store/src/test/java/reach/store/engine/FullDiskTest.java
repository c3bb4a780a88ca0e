package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.Days;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Arc;
import reach.sketch.Sharding;
import reach.store.MemoryStore;
import reach.store.engine.state.Limits;
import reach.store.engine.write.Headroom;

/// A disk fills while acknowledged snapshots wait, and is never made larger.
class FullDiskTest {
  private static final Limits LIMITS = new Limits(2_000, 20_000, 1_000, 4_000, 64);
  private static final int CAPACITY = 300_000;
  private static final int SEGMENTS = 20;
  private static final long LOAD = 7;

  @TempDir Path dir;

  private final List<byte[]> log = new ArrayList<>();
  private SimulatedDisk disk;

  @BeforeEach
  void makeDisk() {
    disk = new SimulatedDisk(dir);
    disk.capacityBytes = CAPACITY;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldChangesGoOnceTheyExpire(boolean anotherProgramTakesTheRest) throws IOException {
    for (int turn = 0; turn < 400; turn++) {
      log.add(batch(turn % 5, 500, Change.Pairs.LIVE, 20_000 + turn));
    }
    try (LsmStore store = Stores.open(dir, disk, LIMITS, 1)) {
      follow(store, false);
      assertThat(store.applied()).isLessThan(log.size());
      if (anotherProgramTakesTheRest) {
        disk.capacityBytes = disk.usedBytes();
      }

      follow(store, true);
    }
    assertHasRecovered();
  }

  @Test
  void anAbandonedLoadGoesThoughItsLastBatchesHaveNoRoom() throws IOException {
    log.add(batch(0, 500, Change.Pairs.LIVE, Days.NONE));
    for (int turn = 0; turn < 600; turn++) {
      log.add(batch(turn, 2_000, LOAD, Days.NONE));
    }
    log.add(SliceFormat.write(new Change.Abandon(LOAD)));
    try (LsmStore store = Stores.open(dir, disk, LIMITS, 1)) {
      follow(store, false);
      assertThat(store.applied()).isLessThan(log.size() / 2);
      assertThat(store.openLoads()).containsExactly(LOAD);

      store.forgoLoad(LOAD);
      follow(store, false);
      assertThat(store.flushed()).as("before any pin expires").isEqualTo(log.size());
      follow(store, true);
    }
    assertHasRecovered();
  }

  /// The due pairs are too few for their logs to be worth saving the tables, or their removals
  /// worth a merge, if the disk had room.
  @Test
  void aSweepInPartsGetsItsRoomBackAndEnds() throws IOException {
    int households = 10_000;
    disk.capacityBytes = Long.MAX_VALUE;
    var due = new PairBatch();
    IntStream.range(0, households).forEach(number -> due.add(Stores.household(number), 0));
    for (int turn = 0; turn < 30; turn++) {
      var lasting = new PairBatch();
      var random = new Random(turn);
      for (int number = 0; number < households; number++) {
        lasting.add(Stores.household(number), 1 + random.nextInt(5_000));
      }
      log.add(lasting.slices(new Sharding(1, 1), Change.Pairs.LIVE, Days.NONE)[0]);
    }
    log.add(due.slices(new Sharding(1, 1), Change.Pairs.LIVE, 20_000)[0]);
    try (LsmStore store = Stores.open(dir, disk, LIMITS, 1)) {
      follow(store, true);
    }
    long tablesBytes = 16L * households;
    disk.capacityBytes = (disk.usedBytes() + tablesBytes + 12_000) * 32 / 31;

    try (LsmStore store = Stores.open(dir, disk, LIMITS, 2)) {
      int parts = 50;
      for (int part = 0; part < parts; part++) {
        LongSupplier room =
            () ->
                disk.freeBytes(dir)
                    - Headroom.bytesOf(disk.capacityBytes)
                    - tablesBytes
                    - store.unwrittenBytes();
        long needed = 9L * households / parts;
        follow(store, /* pinsExpire= */ room.getAsLong() < needed);
        assertThat(room.getAsLong()).as("the room for part %d", part).isGreaterThan(needed - 1);
        var sweep = new Change.Expire(20_001, 1, RoaringBitmap.bitmapOf(0));
        log.add(SliceFormat.write(sweep.within(Arc.ALL.part(part, parts))));
        follow(store, false);
      }
      assertThat(store.flushed()).isEqualTo(log.size());
      assertThat(DatedHistory.daysIn(store, log.size(), 0)).isEmpty();
    }
  }

  /// All the changes of a snapshot are kept until it has ended, so gateways refuse such a deletion.
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aDeletionNeedsNoMoreRoomThanIsLeft() throws IOException {
    try (LsmStore store = Stores.open(dir, disk, LIMITS, 1)) {
      while (disk.usedBytes() < CAPACITY * 7 / 10 && store.applied() == log.size()) {
        log.add(Stores.randomPairs(log.size(), 500, 500, 5_000, false));
        follow(store, true);
      }
      log.add(SliceFormat.write(new Change.Delete(IntStream.range(0, 5_000).toArray())));

      follow(store, true);

      assertThat(log.size() - store.flushed()).as("snapshots left").isZero();
    }
  }

  /// Applies, flushes and merges as a replica does, until the store gets no further.
  private void follow(LsmStore store, boolean pinsExpire) {
    for (int idleTurns = 0; idleTurns < 4; ) {
      long before = store.applied() + store.flushed();
      if (store.applied() < log.size() && !store.congested()) {
        attempt(() -> store.apply(List.of(log.get((int) store.applied()))));
      }
      attempt(store::flush);
      attempt(
          () -> {
            for (boolean busy = true; busy; ) {
              busy = store.compact(pinsExpire ? store.applied() : 0);
            }
          });
      idleTurns = store.applied() + store.flushed() > before ? 0 : idleTurns + 1;
    }
  }

  private static void attempt(SimulatedDisk.Step step) {
    try {
      step.run();
    } catch (IOException | UncheckedIOException full) {
      assertThat(full).hasMessageContaining("No space left");
    }
  }

  private void assertHasRecovered() throws IOException {
    var model = new MemoryStore();
    model.apply(log);
    try (LsmStore store = Stores.open(dir, LIMITS, 2)) {
      assertThat(store.applied()).isEqualTo(log.size());
      store.verify();
      assertThat(DatedHistory.daysIn(store, log.size(), IntStream.range(0, SEGMENTS).toArray()))
          .isEqualTo(model.days());
    }
    assertThat(disk.usedBytes()).isLessThan(CAPACITY / 3);
  }

  private static byte[] batch(long seed, int households, long load, int day) {
    var random = new Random(seed);
    var batch = new PairBatch();
    for (int row = 0; row < 400; row++) {
      batch.add(Stores.household(random.nextInt(households)), random.nextInt(SEGMENTS));
    }
    return batch.slices(new Sharding(1, 1), load, day)[0];
  }
}
