package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.StoreContract.checkReader;
import static reach.store.StoreContract.rowsAt;
import static reach.store.engine.Stores.household;
import static reach.store.engine.Stores.settle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

class ForgettingTest {
  private static final Limits LIMITS = new Limits(100_000, 1 << 20, 0, 1 << 20, 64);
  private static final Sharding ONE_GROUP = new Sharding(1, 1);
  private static final int MANY = 5_000;
  private static final long LOAD = 7;

  @TempDir Path dir;
  private int opened;

  @Test
  void deletedHouseholdsGiveTheirRoomBack() throws IOException {
    try (Store store = LsmStore.open(dir, Stores.IDENTITY)) {
      store.apply(List.of(Stores.randomPairs(1, 1_000, 1_000, 1, false)));
      store.apply(List.of(SliceFormat.write(new Change.Delete(new int[] {0}))));
      Stores.settle(store, store.applied());
    }
    try (Store store = LsmStore.open(dir, Stores.IDENTITY)) {
      assertThat(store.households()).isZero();
    }
  }

  /// Each round is replayed from its log over tables that have gaps.
  @Test
  void idsThatKeepChangingTakeNoMoreRoom() throws IOException {
    for (int round = 0; round < 8; round++) {
      try (Store store = open()) {
        add(store, round, round);
        store.flush();
      }
      try (Store store = open()) {
        assertThat(rowsAt(store, store.applied())).isEqualTo(rows(round, round));
        delete(store, round);
        settle(store, store.applied());
        store.verify();
        assertThat(store.householdNumbers()).isLessThan(2 * MANY);
      }
    }
  }

  @Test
  void aPinOrAnOpenReaderKeepsItsHouseholds() throws IOException {
    try (Store store = open()) {
      add(store, 0, 0);
      delete(store, 0);
      settle(store, 1);
      add(store, 1, 1);
      assertThat(rowsAt(store, 1)).isEqualTo(rows(0, 0));
      try (SnapshotReader _ = store.read(1)) {
        settle(store, store.applied());
        assertThat(store.households()).isEqualTo(2 * MANY);
      }
      settle(store, store.applied());
      assertThat(store.households()).isEqualTo(MANY);
    }
  }

  @Test
  void aHouseholdThatComesAndGoesDuringAPassIsKeptForItsPins() throws IOException {
    try (Store store = open()) {
      add(store, 0, 0);
      delete(store, 0);
      settle(store, 0);
      add(store, 0, 1);
      delete(store, 1);
      settle(store, 2);
      add(store, 1, 2);
      assertThat(rowsAt(store, 3)).isEqualTo(rows(0, 1));
    }
  }

  @Test
  void householdsThatOnlyALoadHasAreKept() throws IOException {
    try (Store store = open()) {
      apply(store, SliceFormat.write(new Change.Declare(LOAD, new int[] {0})));
      apply(store, staged(0, 0));
      settle(store, store.applied());
      add(store, 1, 1);
      apply(store, SliceFormat.write(new Change.Commit(LOAD)));
      long committed = store.applied();
      delete(store, 0);
      delete(store, 1);
      settle(store, committed);
      add(store, 2, 2);
      assertThat(rowsAt(store, committed)).containsAllEntriesOf(rows(0, 0)).hasSize(2 * MANY);
    }
  }

  @Test
  void householdsThatAreStagedDuringAPassAreKept() throws IOException {
    try (Store store = open()) {
      add(store, 0, 0);
      delete(store, 0);
      settle(store, 0);
      apply(store, SliceFormat.write(new Change.Declare(LOAD, new int[] {0})));
      apply(store, staged(0, 0));
      settle(store, store.applied());
      add(store, 1, 1);
      delete(store, 1);
      apply(store, SliceFormat.write(new Change.Commit(LOAD)));
      assertThat(rowsAt(store, store.applied())).isEqualTo(rows(0, 0));
    }
  }

  @Test
  void anErasedHouseholdIsNeverForgotten() throws IOException {
    try (Store store = open()) {
      add(store, 0, 0);
      delete(store, 0);
      settle(store, 0);
      apply(store, ErasureSlices.of(List.of(household(0)), ONE_GROUP)[0]);
      settle(store, store.applied());
      assertThat(store.households()).isOne();
      add(store, 0, 0);
      assertThat(rowsAt(store, store.applied())).hasSize(MANY - 1).doesNotContainKey(household(0));
    }
  }

  @Test
  void nothingIsForgottenThatAnotherReplicaHasYetToApply() throws IOException {
    try (Store store = open()) {
      store.forgetOnlyThrough(1);
      add(store, 0, 0);
      delete(store, 0);
      settle(store, store.applied());
      assertThat(store.households()).isEqualTo(MANY);
      store.forgetOnlyThrough(2);
      settle(store, store.applied());
      assertThat(store.households()).isZero();
    }
  }

  @Test
  void readersSeeTheirOwnHouseholdsWhileNumbersChangeHands() throws Exception {
    PairModel model = new Scenario(5, 400, 3).churningModel(300, 30);
    try (Store store = open();
        var threads = Executors.newCachedThreadPool()) {
      Future<?> writer =
          threads.submit(
              () -> {
                while (store.applied() < model.snapshots()) {
                  model.feed(store, 1);
                  settle(store, Math.max(0, store.applied() - 4));
                }
                return null;
              });
      for (var random = new Random(1); !writer.isDone(); ) {
        try (SnapshotReader reader = store.read(Math.max(0, store.applied() - random.nextInt(5)))) {
          checkReader(reader, model, random);
        } catch (Refusal refusal) {
          assertThat(refusal.reason()).isEqualTo(Reason.SNAPSHOT_EXPIRED);
        }
      }
      writer.get();
      settle(store, store.applied());
      store.verify();
      assertThat(store.households()).isLessThan(store.householdNumbers());
    }
  }

  private Store open() throws IOException {
    return Stores.open(dir, LIMITS, ++opened);
  }

  private static List<Household> households(int set) {
    return IntStream.range(set * MANY, (set + 1) * MANY).mapToObj(Stores::household).toList();
  }

  private static Map<Household, Set<Integer>> rows(int set, int segment) {
    return households(set).stream().collect(Collectors.toMap(each -> each, _ -> Set.of(segment)));
  }

  private static byte[] pairs(int set, int segment) {
    var batch = new PairBatch();
    households(set).forEach(each -> batch.add(each, segment));
    return batch.slices(ONE_GROUP)[0];
  }

  private static byte[] staged(int set, int segment) {
    var live = (Change.Pairs) SliceFormat.read(pairs(set, segment)).getFirst();
    return SliceFormat.write(
        new Change.Pairs(LOAD, live.households(), live.starts(), live.entries()));
  }

  private static void add(Store store, int set, int segment) {
    apply(store, pairs(set, segment));
  }

  private static void delete(Store store, int segment) {
    apply(store, SliceFormat.write(new Change.Delete(new int[] {segment})));
  }

  private static void apply(Store store, byte[] slice) {
    store.apply(List.of(slice));
  }
}
