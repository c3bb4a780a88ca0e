package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;
import reach.archive.SnapshotExport;
import reach.change.Change;
import reach.change.Days;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.io.SafeFiles;
import reach.question.Question;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.engine.mend.ClosedCopy;
import reach.store.engine.mend.Mender;
import reach.store.engine.state.Limits;
import reach.store.record.RecordSource;
import reach.store.tree.TreeName;

/// The pairs' days beside a plain model. `-Dstore.seeds=100` searches further.
class DaysTest {
  private static final Sharding ONE_GROUP = new Sharding(1, 1);
  private static final Limits SMALL = new Limits(200, 1000, 100, 300, 6);
  private static final int DAY = 20_000;

  @TempDir Path dir;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySnapshotOfFourMonthsHasTheModelsPairsAndDays(long seed) throws IOException {
    var limits = new Limits(16 << (2 * (seed % 3)), 100, 100, 300, 6);
    follow(new DatedHistory(seed, 30, 6, 40, 120), limits, seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSweepOfAnArcTouchesExactlyItsHouseholds(long seed) throws IOException {
    follow(DatedHistory.sweptInParts(seed, 30, 6, 40, 60), new Limits(16, 100, 100, 300, 6), seed);
  }

  @Test
  void daysSurviveTheSplittingOfTheirTree() throws IOException {
    var limits = new Limits(3_000, 2_000, 100, 300, 6);

    follow(new DatedHistory(1, 300, 120, 5_000, 10), limits, 1);

    assertThat(new ClosedCopy(dir, limits).index().tree(TreeName.DAYS).partitions())
        .hasSizeGreaterThan(1);
  }

  private void follow(DatedHistory history, Limits limits, long seed) throws IOException {
    var random = new Random(seed);
    long horizon = 0;
    for (long flushed = 0; flushed < history.snapshots(); ) {
      try (LsmStore store = Stores.open(dir, limits, random.nextLong())) {
        for (int step = 0; step < 20 && store.flushed() < history.snapshots(); step++) {
          history.feed(store, 1 + random.nextInt(4));
          if (random.nextBoolean()) {
            horizon = Math.max(horizon, store.applied() - random.nextInt(12));
            Stores.settle(store, horizon);
          }
          history.check(store, store.applied());
          history.check(store, random.nextLong(horizon, store.applied() + 1));
        }
        store.verify();
        flushed = store.flushed();
      }
    }
  }

  /// With memtables this small, most snapshots are applied in several parts.
  @ParameterizedTest
  @MethodSource("seeds")
  void aCrashChangesNoDay(long seed) throws IOException {
    crashWhileFollowing(new DatedHistory(seed, 10, 3, 16, 8), seed);
  }

  @Test
  void aCrashChangesNothingInASweepOfAnArc() throws IOException {
    crashWhileFollowing(DatedHistory.sweptInParts(1, 10, 3, 16, 8), 1);
  }

  private void crashWhileFollowing(DatedHistory history, long seed) throws IOException {
    var limits = new Limits(5, 100, 100, 300, 12);
    var random = new Random(seed);
    var disk = new SimulatedDisk(dir.resolve("home"));
    Path image = dir.resolve("image");
    var unfinished = new AtomicInteger();
    try (LsmStore store = Stores.open(dir.resolve("home"), disk, limits, seed)) {
      disk.step =
          () -> {
            if (random.nextInt(30) > 0) {
              return;
            }
            disk.crashInto(image, random::nextBoolean);
            try (LsmStore reopened = Stores.open(image, SMALL, random.nextLong())) {
              unfinished.addAndGet((int) (reopened.newestBegun() - reopened.applied()));
              while (reopened.applied() < history.snapshots()) {
                history.check(reopened, reopened.applied());
                history.feed(reopened, 1);
              }
            }
            SafeFiles.deleteTree(image);
          };
      while (store.applied() < history.snapshots()) {
        history.feed(store, 2);
        Stores.settle(store, store.applied() - 1);
      }
    }
    assertThat(unfinished).hasPositiveValue();
  }

  @Test
  void anExportHasTheDaysOfItsSnapshotWhateverCameLater() throws IOException {
    var history = new DatedHistory(3, 60, 6, 80, 20);
    int snapshot = history.snapshots() - 15;
    try (LsmStore store = Stores.open(dir.resolve("saved"), SMALL, 1)) {
      history.feed(store, history.snapshots());
      Stores.settle(store, snapshot - 3);
    }
    List<byte[]> slices = new ArrayList<>();
    new SnapshotExport(segment -> segment, ONE_GROUP, 1 << 30, 50, change -> slices.add(change[0]))
        .run(dir.resolve("saved"), Stores.IDENTITY, snapshot, true, 20);

    try (LsmStore restored = Stores.open(dir.resolve("restored"), SMALL, 1)) {
      restored.apply(slices.reversed());
      restored.apply(slices);
      var days = DatedHistory.daysIn(restored, restored.applied(), 0, 1, 2, 3, 4, 5);
      history.check(days, snapshot);
      assertThat(Set.copyOf(days.values())).hasSizeGreaterThan(3);
    }
  }

  @Test
  void aSweepOfTheFirstLevelDatesEveryPairThatCameWithoutADay() throws IOException {
    var segment = RoaringBitmap.bitmapOf(0);
    try (LsmStore store = Stores.open(dir, SMALL, 1)) {
      store.apply(List.of(households(0, 10, Days.NONE), households(0, 5, DAY - 20)));
      store.apply(
          List.of(SliceFormat.write(new Change.Expire(DAY, 3, segment, /* recovers= */ false))));

      assertThat(DatedHistory.daysIn(store, 3, 0).values()).hasSize(10).containsOnly(DAY);
    }
  }

  /// A merge of 0.7.0 left reverted pairs as these are: with a raise, and nothing under it.
  @Test
  void aSweepAfterTheUpgradeRecoversHiddenDays() throws IOException {
    var sweep = new Change.Expire(DAY, 3, RoaringBitmap.bitmapOf(0));
    try (LsmStore store = Stores.open(dir, SMALL, 1)) {
      store.apply(List.of(households(0, 3, Days.NONE), households(0, 1, DAY - 3)));
      store.apply(List.of(households(1, 2, DAY - 2), SliceFormat.write(sweep)));

      assertThat(DatedHistory.daysIn(store, 4, 0).values()).containsExactlyInAnyOrder(DAY - 2, DAY);
    }
  }

  @Test
  void aRevertAfterTheUpgradeRecoversThemToo() throws IOException {
    try (LsmStore store = Stores.open(dir, SMALL, 1)) {
      store.apply(List.of(households(0, 3, Days.NONE), households(0, 1, DAY - 3)));
      byte[] slice = store.pastPairs(new Question.PastPairs(2, new int[] {0}, 0, 1, 1), 2);

      assertThat(SliceFormat.read(slice))
          .map(change -> ((Change.Pairs) change).day())
          .containsExactly(Days.NONE, DAY - 3);
    }
  }

  @Test
  void aSegmentThatWasEmptyWhenItsRuleEndedDatesNoLaterPair() throws IOException {
    var segment = RoaringBitmap.bitmapOf(0);
    try (LsmStore store = Stores.open(dir, SMALL, 1)) {
      store.apply(
          List.of(
              households(0, 3, Days.NONE),
              SliceFormat.write(new Change.Redate(DAY, segment)),
              SliceFormat.write(new Change.Expire(DAY + 1, 1, segment)),
              SliceFormat.write(new Change.Redate(Days.NONE, segment)),
              households(3, 6, Days.NONE)));

      assertThat(DatedHistory.daysIn(store, 5, 0).values()).containsOnly(Days.NONE);
    }
  }

  @Test
  void expiredPairsAndEndedRulesLeaveNoDaysOnDisk() throws IOException {
    var segment = RoaringBitmap.bitmapOf(0);

    assertThat(keysAfter(households(0, 300, DAY), households(200, 400, DAY + 1))).hasSize(400);
    assertThat(keysAfter(SliceFormat.write(new Change.Expire(DAY + 1, 1, segment)))).hasSize(200);
    assertThat(keysAfter(SliceFormat.write(new Change.Redate(Days.NONE, segment)))).isEmpty();
  }

  @Test
  void aPurgeLeavesNoDayOfAnErasedHousehold() throws IOException {
    var erase = new Change.Erase(Households.of(List.of(Stores.household(7))));

    assertThat(keysAfter(households(0, 300, DAY))).hasSize(300);
    assertThat(keysAfter(SliceFormat.write(erase))).hasSize(299);
    assertThat(new ClosedCopy(dir, SMALL).index().cleanThrough()).isEqualTo(2);
  }

  @Test
  void pairsWithoutADayWriteNone() throws IOException {
    byte[] deletion = SliceFormat.write(new Change.Delete(new int[] {0}));

    assertThat(keysAfter(households(0, 300, Days.NONE), deletion)).isEmpty();
  }

  /// Every key in the runs of days, once some more snapshots are applied and past the horizon.
  private long[] keysAfter(byte[]... slices) throws IOException {
    try (LsmStore store = Stores.open(dir, SMALL, slices[0].length)) {
      store.apply(List.of(slices));
      store.endGeneration();
      Stores.settle(store, store.applied());
    }
    var keys = LongStream.builder();
    for (var tree : new ClosedCopy(dir, SMALL).index().trees().entrySet()) {
      if (tree.getKey().holdsDays()) {
        for (RecordSource all = Mender.scan(tree.getValue().runs().toList());
            all.has(1);
            all.at++) {
          keys.add(all.records[all.at]);
        }
      }
    }
    return keys.build().toArray();
  }

  /// A slice that adds some households to segment 0.
  private static byte[] households(int from, int to, int day) {
    var batch = new PairBatch();
    IntStream.range(from, to).forEach(number -> batch.add(Stores.household(number), 0));
    return batch.slices(ONE_GROUP, Change.Pairs.LIVE, day)[0];
  }
}
