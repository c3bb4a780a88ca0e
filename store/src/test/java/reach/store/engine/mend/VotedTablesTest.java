package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.MemoryStore;
import reach.store.StoreContract;
import reach.store.engine.LsmStore;
import reach.store.engine.Stores;
import reach.store.engine.state.Limits;

/// Every copy has damage in its tables, and no log still has their households or erasures.
class VotedTablesTest {
  private static final int ERASED = 300;

  @TempDir Path dir;

  private final List<byte[]> log = new ArrayList<>();
  private final Random random = new Random(1);
  private int households = 1_500;
  private List<ClosedCopy> copies = List.of();

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 9})
  void everyChecksumIsNoise(int bytes) throws IOException {
    add(0, households, 0);
    makeCopies();
    for (ClosedCopy copy : copies) {
      damage(copy, -bytes, bytes, _ -> random.nextInt());
    }
    assertIsMended(0);
  }

  @Test
  void eachCopyHasLostOtherErasures() throws IOException {
    eraseSomeAndEmptyOthers();
    makeCopies();
    for (int i = 0; i < 3; i++) {
      damage(copies.get(i), -400 * (i + 1), 400, i == 1 ? _ -> random.nextInt() : _ -> 0);
    }
    assertIsMended(0);
  }

  @Test
  void eachCopyHasLostOtherErasuresAndKeptItsChecksum() throws IOException {
    eraseSomeAndEmptyOthers();
    makeUnlikeCopies();
    for (int i = 0; i < 3; i++) {
      damage(copies.get(i), -400 * (i + 1), 300, _ -> 0);
    }
    assertIsMended(2);
  }

  @Test
  void theChecksumConfirmsWhatOnlyOneDamagedCopyHas() throws IOException {
    eraseSomeAndEmptyOthers();
    makeUnlikeCopies();
    damage(copies.get(1), -400, 300, _ -> random.nextInt());
    damage(copies.get(2), -800, 300, _ -> random.nextInt());
    assertThat(copies.get(2).mend(copies.get(1))).isTrue();
    assertIsRight(copies.get(2));
  }

  @Test
  void erasuresThatNoCopyHasAreTheHouseholdsWithNoPair() throws IOException {
    add(0, households, 0);
    erase();
    makeCopies();
    for (ClosedCopy copy : copies) {
      damage(copy, -512, 512, _ -> 0);
    }
    assertIsMended(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 4_000})
  void soAreThoseThatEveryCopyHasOverwrittenWithOtherBytesOfItsTables(int distance)
      throws IOException {
    add(0, households, 0);
    erase();
    makeCopies();
    overwriteEveryEndFrom(distance);
    assertIsMended(0);
  }

  @Test
  void overwrittenErasuresAreNotGuessedEither() throws IOException {
    eraseSomeAndEmptyOthers();
    makeCopies();
    overwriteEveryEndFrom(400);
    assertThatThrownBy(() -> mend(0)).hasMessageContaining("nothing else has");
  }

  private void overwriteEveryEndFrom(int distance) throws IOException {
    for (ClosedCopy copy : copies) {
      byte[] bytes = Files.readAllBytes(tablesOf(copy));
      int at = bytes.length - 400;
      System.arraycopy(bytes, at - distance, bytes, at, 400);
      Files.write(tablesOf(copy), bytes);
    }
  }

  @Test
  void erasuresAreNotGuessedAmongOtherHouseholdsWithNoPair() throws IOException {
    eraseSomeAndEmptyOthers();
    makeCopies();
    for (ClosedCopy copy : copies) {
      damage(copy, -512, 512, _ -> 0);
    }
    assertThatThrownBy(() -> mend(0)).hasMessageContaining("nothing else has");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSegmentHasComeAndGoneSinceTheTablesWereSaved(int damagedBytes) throws IOException {
    add(0, households, 0);
    var first = new ClosedCopy(copy(log.size()).dir(), new Limits(64, 1 << 20, 0, 1 << 30, 64));
    add(0, 100, 50);
    log.add(SliceFormat.write(new Change.Delete(IntStream.range(50, 60).toArray())));
    add(0, households, 70);
    try (LsmStore store = first.open(3)) {
      for (byte[] slice : log.subList(1, log.size())) {
        store.apply(List.of(slice));
        store.flush();
      }
    }
    assertThat(first.index().flushedGeneration())
        .isGreaterThan(first.index().tablesGeneration() + 1);
    copies = List.of(first, first.twin(), first.twin());
    for (ClosedCopy copy : copies) {
      damage(copy, -damagedBytes, damagedBytes, old -> damagedBytes == 1 ? old ^ 4 : 0);
    }
    assertIsMended(0);
  }

  @Test
  void copiesThatAreDamagedAlikeDoNotConfirmEachOther() throws IOException {
    add(0, households, 0);
    makeUnlikeCopies();
    for (ClosedCopy copy : copies) {
      // The low bytes of the first household's position.
      damage(copy, 11, 2, old -> ~old);
    }
    assertThatThrownBy(() -> mend(2)).hasMessageContaining("nothing else has");
  }

  @Test
  void tablesThatAreGoneComeFromTwoDamagedCopies() throws IOException {
    eraseSomeAndEmptyOthers();
    makeCopies();
    Files.delete(tablesOf(copies.get(0)));
    damage(copies.get(1), -4, 4, _ -> 0);
    damage(copies.get(2), -4, 4, _ -> 0);
    assertIsMended(0);
  }

  @Test
  void eachCopyHasLostTheSectorBetweenTwoOtherFrames() throws IOException {
    households = 70_000;
    eraseSomeAndEmptyOthers();
    makeCopies();
    for (int i = 0; i < 3; i++) {
      var tables = copies.get(i).index().tables();
      List<Long> ends = new ArrayList<>();
      LeftTables.forEachFrame(tables.file(), tables.bytes(), frame -> ends.add(frame.end()));
      damage(copies.get(i), (int) (ends.get(i) - 256), 512, _ -> 0);
    }
    assertIsMended(1);
  }

  /// Only some copies have forgotten households, and given their numbers to others.
  @Test
  void noDamageGivesWrongTablesThoughCopiesNumberDifferently() throws IOException {
    add(0, households, 0);
    add(households, 2 * households, 50);
    erase();
    log.add(SliceFormat.write(new Change.Delete(IntStream.range(50, 60).toArray())));
    add(2 * households, 3 * households, 20);
    add(0, 3 * households, 30);
    List<ClosedCopy> sound = List.of(copy(log.size()), copy(2), copy(log.size()));
    int mended = 0;
    for (int round = 0; round < Integer.getInteger("mending.rounds", 9); round++) {
      copies = List.of(sound.get(0).twin(), sound.get(1).twin(), sound.get(2).twin());
      for (ClosedCopy copy : copies) {
        int length = 1 << random.nextInt(1, 10);
        IntUnaryOperator harm = random.nextBoolean() ? _ -> 0 : _ -> random.nextInt();
        if (random.nextBoolean()) {
          damage(copy, random.nextInt((int) Files.size(tablesOf(copy)) - length), length, harm);
        }
        damage(copy, -4, 4, _ -> 0);
      }
      try {
        boolean _ = mend(round % 3);
      } catch (Refusal _) {
        continue;
      }
      assertIsRight(copies.get(round % 3));
      mended++;
    }
    assertThat(mended).isPositive();
  }

  /// Too few are emptied to be forgotten.
  private void eraseSomeAndEmptyOthers() {
    add(0, households, 0);
    add(households, households + 5, 50);
    log.add(SliceFormat.write(new Change.Delete(IntStream.range(50, 60).toArray())));
    erase();
  }

  private void add(int first, int end, int firstSegment) {
    var pairs = new PairBatch();
    IntStream.range(first, end).forEach(i -> pairs.add(household(i), firstSegment + i % 10));
    log.add(pairs.slices(new Sharding(1, 1))[0]);
  }

  private void erase() {
    for (int half = 0; half < 2; half++) {
      var some = IntStream.iterate(half, i -> i < ERASED, i -> i + 2);
      var erased = Households.of(some.mapToObj(VotedTablesTest::household).toList());
      log.add(SliceFormat.write(new Change.Erase(erased)));
    }
  }

  private static Household household(int number) {
    return Household.of("h" + number);
  }

  private void makeCopies() throws IOException {
    ClosedCopy first = copy(log.size());
    copies = List.of(first, first.twin(), first.twin());
  }

  /// Each has saved its tables at another snapshot.
  private void makeUnlikeCopies() throws IOException {
    copies = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      for (int more = 0; more < 20; more++) {
        add(0, households, 100 + 200 * i + 10 * more);
      }
      copies.add(copy(log.size()));
    }
    for (ClosedCopy copy : copies) {
      try (LsmStore store = copy.open(3)) {
        log.stream().skip(store.applied()).forEach(slice -> store.apply(List.of(slice)));
        store.flush();
      }
    }
    assertThat(copies.get(0).index().tablesBytes()).isLessThan(copies.get(1).index().tablesBytes());
    assertThat(copies.get(1).index().tablesBytes()).isLessThan(copies.get(2).index().tablesBytes());
  }

  private ClosedCopy copy(long horizon) throws IOException {
    var copy = ClosedCopy.in(dir, new Limits(100_000, 1 << 20, 1 << 30, 1 << 20, 64));
    try (LsmStore store = copy.open(1)) {
      for (byte[] slice : log) {
        store.apply(List.of(slice));
        Stores.settle(store, Math.min(store.applied(), horizon));
      }
    }
    return copy;
  }

  /// @param at counts from the end if it is negative
  private static void damage(ClosedCopy copy, int at, int length, IntUnaryOperator harm)
      throws IOException {
    byte[] bytes = Files.readAllBytes(tablesOf(copy));
    int from = Math.floorMod(at, bytes.length);
    for (int i = from; i < from + length; i++) {
      bytes[i] = (byte) harm.applyAsInt(bytes[i]);
    }
    Files.write(tablesOf(copy), bytes);
  }

  private static Path tablesOf(ClosedCopy copy) throws IOException {
    return copy.index().tables().file().path();
  }

  private boolean mend(int copy) throws IOException {
    return copies.get(copy).mend(copies.get((copy + 1) % 3), copies.get((copy + 2) % 3));
  }

  private void assertIsMended(int copy) throws IOException {
    copies.get(copy).assertIsRefusedAsDamaged();
    assertThat(mend(copy)).isTrue();
    assertIsRight(copies.get(copy));
  }

  /// A pair for every household shows which are erased.
  private void assertIsRight(ClosedCopy copy) throws IOException {
    add(0, Math.min(3 * households, households + 5_000), 1_000);
    var model = new MemoryStore();
    model.apply(log);
    try (LsmStore store = copy.open(2)) {
      store.apply(List.of(log.removeLast()));
      store.verify();
      assertThat(StoreContract.rowsAt(store, store.applied()))
          .isEqualTo(model.rowsAt(model.applied()));
    }
  }
}
