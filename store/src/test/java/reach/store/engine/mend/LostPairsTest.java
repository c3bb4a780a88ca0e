package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.StoreContract.rowsAt;
import static reach.store.engine.mend.ClosedCopy.flip;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Refusal;
import reach.store.Donors;
import reach.store.HouseholdNumbers;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.Store;
import reach.store.engine.SimulatedDisk;
import reach.store.engine.Stores;
import reach.store.engine.state.Index;
import reach.store.engine.state.Limits;
import reach.store.run.Run;
import reach.store.tree.Partition;
import reach.store.tree.Remains;
import reach.store.tree.TreeName;

/// Copies that have lost pairs in both orders, from before the changes that they keep.
class LostPairsTest {
  private static final Limits LIMITS = new Limits(32, 30, 1000, 100, 1000);
  private static final Limits OTHER_LIMITS = new Limits(50, 60, 1000, 100, 1000);

  private final PairModel changing = new Scenario(11, 40, 12).changingModel(50, 10);

  @TempDir Path dir;

  @Test
  void everyRunCanBeLostIfACopyThatIsAheadOrBehindHasOneOrder() throws IOException {
    ClosedCopy own = fed(changing, LIMITS, 45, 5);
    deleteAll(own.index().liveRuns());
    for (int theirs : List.of(41, 45, 50)) {
      ClosedCopy sound = fed(changing, OTHER_LIMITS, theirs, 5);
      for (TreeName lost : List.of(TreeName.LISTS, TreeName.ROWS)) {
        ClosedCopy damaged = own.twin();
        ClosedCopy donor = sound.twin();
        deleteAll(donor.index().tree(lost).runs().toList());
        assertThatThrownBy(damaged::mend).hasMessageContaining("nothing else has");
        assertThat(damaged.mend(donor)).isTrue();
        check(damaged, changing, 40, 45);
      }
    }
  }

  /// In every other round the copies forget households, and so come to number them differently.
  @Test
  void anyDamageToTheRunsOfThreeCopiesIsMendedExactlyOrRefused() throws IOException {
    PairModel churning = new Scenario(5, 40, 12).churningModel(50, 10);
    var random = new Random(9);
    int mendedByOthers = 0;
    int refused = 0;
    for (int round = 0; round < Integer.getInteger("mending.rounds", 8); round++) {
      PairModel model = round % 2 == 0 ? changing : churning;
      int newest = 30 + random.nextInt(15);
      int kept = random.nextInt(6);
      ClosedCopy damaged = damage(fed(model, LIMITS, newest, kept), 0.9, random);
      var donors = new ClosedCopy[2];
      for (int i = 0; i < donors.length; i++) {
        int theirs = newest - 3 + random.nextInt(7);
        donors[i] = damage(fed(model, OTHER_LIMITS, theirs, random.nextInt(9)), 0.5, random);
      }
      boolean alone = mends(damaged.twin());
      if (mends(damaged, donors)) {
        check(damaged, model, newest - kept, newest);
        mendedByOthers += alone ? 0 : 1;
      } else {
        refused++;
      }
    }
    assertThat(mendedByOthers).isPositive();
    assertThat(refused).isPositive();
  }

  @Test
  void largeCopiesThatEachLostOtherPairsMendEachOther() throws IOException {
    ClosedCopy damaged = loaded(0);
    ClosedCopy sound = damaged.twin();
    ClosedCopy donor = loaded(0);
    // The first pages of the two orders share pairs, and so do the last.
    for (Run run : damaged.index().liveRuns()) {
      flip(run.file().path(), 0);
    }
    for (Run run : donor.index().liveRuns()) {
      flip(run.file().path(), (run.summary().pages() - 1) * 4096);
    }
    for (ClosedCopy copy : List.of(damaged, donor)) {
      assertThatThrownBy(copy::mend).hasMessageContaining("nothing else has");
    }
    assertThat(damaged.mend(donor)).isTrue();
    try (Store store = damaged.open(2);
        Store truth = sound.open(2)) {
      store.verify();
      assertThat(rowsAt(store, 1).equals(rowsAt(truth, 1))).isTrue();
    }
  }

  @Test
  void aCopyOfAnotherEraGivesNothing() throws IOException {
    ClosedCopy damaged = loaded(7);
    deleteAll(damaged.index().liveRuns());
    ClosedCopy other = loaded(8);
    assertThatThrownBy(() -> damaged.mend(other)).hasMessageContaining("nothing else has");
  }

  /// The region has one pair at that snapshot, but its later changes would be in the heap too.
  @Test
  void aCopyThatIsFarAheadGivesARegionInHalves() throws IOException {
    ClosedCopy ahead = ClosedCopy.in(dir, LIMITS);
    try (Store store = ahead.open(1)) {
      store.apply(List.<byte[]>of(Stores.randomPairs(1, 1, 40, 12, false)));
      store.apply(List.<byte[]>of(Stores.randomPairs(2, 200, 40, 12, false)));
      Stores.settle(store, 0);
    }
    Index index = ahead.index();
    var all = new Donors.Region(0, 11, 0, HouseholdNumbers.BUCKETS - 1);
    long era = index.totals().era();
    assertThat(
            LostPairs.lend(index, new Donors.Lost(era, 1, 1, all, 1_000)).orElseThrow().segments())
        .hasSize(1);
    assertThat(LostPairs.lend(index, new Donors.Lost(era, 1, 1, all, 8)).orElseThrow().tooMany())
        .isTrue();
  }

  @Test
  void aCopyThatIsFarAheadTakesARegionInHalves() throws IOException {
    ClosedCopy behind = ClosedCopy.in(dir, LIMITS);
    try (Store store = behind.open(1)) {
      store.apply(List.<byte[]>of(Stores.randomPairs(1, 1, 40, 100, false)));
      Stores.settle(store, 0);
    }
    ClosedCopy ahead = behind.twin();
    try (Store store = ahead.open(2)) {
      store.apply(List.<byte[]>of(Stores.randomPairs(2, 300, 40, 100, false)));
      Stores.settle(store, 0);
    }
    Index index = ahead.index();
    for (Run run : index.liveRuns()) {
      flip(run.file().path(), 0);
    }
    var lost =
        new LostPairs(
            index,
            Remains.of(index.tree(TreeName.LISTS), _ -> true),
            Remains.of(index.tree(TreeName.ROWS), _ -> true),
            new DonorFolders(List.of(behind.dir()), false),
            8);
    long pairs = index.tree(TreeName.LISTS).partitions().stream().mapToLong(Partition::pairs).sum();
    List<long[]> batches = new ArrayList<>();
    lost.borrow(0, 99, batches::add);
    assertThat(batches.stream().flatMapToLong(Arrays::stream).distinct().count()).isEqualTo(pairs);
    // The other copy's one pair may come on top.
    assertThat(batches).allSatisfy(batch -> assertThat(batch).hasSizeLessThanOrEqualTo(8 + 1));
  }

  /// A household is forgotten only once it has no pair at any snapshot that the store can read.
  @Test
  void aCopyThatHasForgottenHouseholdsKnowsAllThatAnotherGives() throws IOException {
    PairModel churning = new Scenario(5, 40, 12).churningModel(30, 10);
    ClosedCopy own = fed(churning, LIMITS, 30, 3);
    deleteAll(own.index().liveRuns());
    ClosedCopy donor = fed(churning, OTHER_LIMITS, 0, 0);
    for (int theirs = 1; theirs <= 30; theirs++) {
      try (Store store = donor.open(theirs)) {
        churning.feed(store, 1);
        store.flush();
      }
      ClosedCopy damaged = own.twin();
      if (mends(damaged, donor)) {
        check(damaged, churning, 27, 30);
      } else {
        assertThat(theirs).isLessThan(27);
      }
    }
  }

  /// Its other pairs may be false too, and their count then proves nothing.
  @Test
  void aCopyOfTheSameEraWithOtherHouseholdsEndsTheMend() throws IOException {
    ClosedCopy damaged = fed(changing, LIMITS, 10, 0);
    deleteAll(damaged.index().liveRuns());
    ClosedCopy unlike = fed(new Scenario(12, 40, 12).changingModel(10, 10), LIMITS, 10, 0);
    List<Path> before = SimulatedDisk.filesIn(damaged.dir());
    assertThatThrownBy(() -> damaged.mend(unlike)).hasMessageContaining("never had");
    assertThat(SimulatedDisk.filesIn(damaged.dir())).isEqualTo(before);
  }

  private static boolean mends(ClosedCopy copy, ClosedCopy... donors) throws IOException {
    try {
      boolean _ = copy.mend(donors);
      return true;
    } catch (Refusal refusal) {
      assertThat(refusal).hasMessageContaining("nothing else has");
      return false;
    }
  }

  private static void check(ClosedCopy copy, PairModel model, int oldest, int newest)
      throws IOException {
    try (Store store = copy.open(2)) {
      store.verify();
      for (int snapshot = oldest; snapshot <= newest; snapshot++) {
        assertThat(rowsAt(store, snapshot)).isEqualTo(model.rowsAt(snapshot));
      }
    }
  }

  private static ClosedCopy damage(ClosedCopy copy, double share, Random random)
      throws IOException {
    for (Run run : copy.index().liveRuns()) {
      if (random.nextDouble() < share) {
        flip(run.file().path(), random.nextBoolean() ? 22 : (int) run.summary().bytes() - 1);
      }
    }
    return copy;
  }

  private static void deleteAll(List<Run> runs) throws IOException {
    for (Run run : runs) {
      Files.delete(run.file().path());
    }
  }

  /// @param kept how many snapshots before the newest can be read
  private ClosedCopy fed(PairModel model, Limits limits, int snapshots, int kept)
      throws IOException {
    ClosedCopy copy = ClosedCopy.in(dir, limits);
    try (Store store = copy.open(1)) {
      while (store.applied() < snapshots) {
        model.feed(store, 1);
        Stores.settle(store, Math.max(0, store.applied() - kept));
      }
    }
    return copy;
  }

  private ClosedCopy loaded(long era) throws IOException {
    ClosedCopy copy = ClosedCopy.in(dir, new Limits(50_000, 1 << 20, 0, 1, 64));
    try (Store store = copy.open(1)) {
      store.apply(1, era, List.of(Stores.randomPairs(1, 8_000, 2_000, 200, false)));
      Stores.settle(store, 1);
    }
    assertThat(copy.index().generations()).isEmpty();
    return copy;
  }
}
