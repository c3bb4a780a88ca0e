package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.engine.Stores.household;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;
import reach.archive.SnapshotExport;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Sharding;
import reach.store.OwnProcess;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.StoreContract;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;
import reach.store.query.Answers;

/// Work that would not fit a small heap if it were held all at once, in a process of its own.
class BoundedHeapTest {
  private static final Limits LIMITS = new Limits(50_000, 1 << 28, 0, 1 << 20, 2048);
  private static final Sharding ONE_GROUP = new Sharding(1, 1);
  private static final int SEGMENTS = 100;

  /// A little less than a memtable, so that no deletion is applied in parts.
  private static final int HOUSEHOLDS = 40_000;

  private static final int SAVED_HOUSEHOLDS = 60 * HOUSEHOLDS;

  enum Work {
    CATCHING_UP_ON_DELETIONS,
    READING_ACROSS_DELETIONS,
    VERIFYING_UNMERGED_DELETIONS,
    ROW_THAT_HAS_SHRUNK,
    HOUSEHOLD_IN_EVERY_SEGMENT,
    LARGE_BLOCK_OF_PAIRS,
    SIZES_OF_EVERY_SEGMENT
  }

  @ParameterizedTest
  @EnumSource
  void fitsASmallHeap(Work work, @TempDir Path dir) throws Exception {
    OwnProcess.run("-Xmx56m", BoundedHeapTest.class, dir.toString(), work.name());
  }

  @Test
  void breakdownsOnEveryQueryThreadFitBesideTheHouseholds(@TempDir Path dir) throws Exception {
    OwnProcess.run("-Xmx116m", Breakdowns.class, dir.toString());
  }

  static final class Breakdowns {
    private Breakdowns() {}

    public static void main(String[] arguments) throws Exception {
      try (Store store = Stores.open(Path.of(arguments[0]), Disk.REAL, LIMITS, 1)) {
        breakDownAtOnce(store);
      }
    }

    /// Each takes two bytes for every household, and dawdles so that all would be under way
    /// together.
    private static void breakDownAtOnce(Store store) throws Exception {
      int households = SAVED_HOUSEHOLDS;
      for (int first = 0; first < households; first += HOUSEHOLDS) {
        var batch = new PairBatch();
        IntStream.range(first, first + HOUSEHOLDS)
            .forEach(each -> batch.add(household(each), each % 2));
        apply(store, batch);
      }
      var overlaps = new Question.Overlaps(Audience.EVERYONE, new int[] {0, 1}, Arc.whole(1));
      byte[] request = new Request(store.applied(), List.of(overlaps)).toBytes();
      var answers = new Answers(store, Stores.IDENTITY);
      Callable<Long> ask =
          () -> {
            byte[] reply = answers.answer(request, () -> LockSupport.parkNanos(2_000_000));
            return Reply.read(reply).tallies().getFirst().total();
          };
      try (var threads = Executors.newCachedThreadPool()) {
        // Each household counts as reached, held, first and alone.
        assertThat(threads.invokeAll(Collections.nCopies(11, ask)))
            .allSatisfy(total -> assertThat(total.get()).isEqualTo(4L * households));
      }
    }
  }

  /// The saved store's households alone would take 60 MB.
  @Test
  void aRestoreNeedsLittleHeapBesideTheNodesOwnHouseholds(@TempDir Path dir) throws Exception {
    try (Store store = Stores.open(dir, Disk.REAL, LIMITS, 1)) {
      for (int first = 0; first < SAVED_HOUSEHOLDS; first += HOUSEHOLDS) {
        var batch = new PairBatch();
        IntStream.range(first, first + HOUSEHOLDS).forEach(each -> batch.add(household(each), 0));
        apply(store, batch);
      }
      store.flush();
    }
    OwnProcess.run("-Xmx56m", Restore.class, dir.toString());
  }

  static final class Restore {
    private Restore() {}

    public static void main(String[] arguments) throws IOException {
      var exported = new AtomicInteger();
      new SnapshotExport(
              segment -> segment,
              ONE_GROUP,
              slices ->
                  exported.addAndGet(
                      ((Change.Pairs) SliceFormat.read(slices[0]).getFirst()).entries().length))
          .run(Path.of(arguments[0]), Stores.IDENTITY, SAVED_HOUSEHOLDS / HOUSEHOLDS, true);
      assertThat(exported).hasValue(SAVED_HOUSEHOLDS);
    }
  }

  public static void main(String[] arguments) throws IOException {
    try (Store store = Stores.open(Path.of(arguments[0]), Disk.REAL, LIMITS, 1)) {
      switch (Work.valueOf(arguments[1])) {
        case CATCHING_UP_ON_DELETIONS -> catchUp(store);
        case READING_ACROSS_DELETIONS -> readAcross(store);
        case VERIFYING_UNMERGED_DELETIONS -> verifyUnmerged(store);
        case ROW_THAT_HAS_SHRUNK -> readShrunk(store);
        case HOUSEHOLD_IN_EVERY_SEGMENT -> readGiant(store);
        case LARGE_BLOCK_OF_PAIRS -> applyLargeBlock(store);
        case SIZES_OF_EVERY_SEGMENT -> askEverySize(store);
      }
    }
  }

  private static void catchUp(Store store) throws IOException {
    fill(store);
    store.apply(IntStream.range(0, SEGMENTS).mapToObj(BoundedHeapTest::deletion).toList());
    try (SnapshotReader reader = store.read(store.applied())) {
      assertThat(reader.population()).isZero();
    }
  }

  /// The deleted lists' sizes are 0, so a scrub reads them all in one batch.
  private static void verifyUnmerged(Store store) throws IOException {
    fill(store);
    store.apply(
        IntStream.range(0, SEGMENTS)
            .filter(segment -> segment % 30 != 7)
            .mapToObj(BoundedHeapTest::deletion)
            .toList());
    store.flush();
    store.verify();
  }

  private static void readShrunk(Store store) throws IOException {
    int segments = 100 * HOUSEHOLDS;
    for (int first = 0; first < segments; first += HOUSEHOLDS) {
      var batch = new PairBatch();
      IntStream.range(first, first + HOUSEHOLDS).forEach(each -> batch.add(household(0), each));
      apply(store, batch);
    }
    for (int first = 0; first < segments; first += HOUSEHOLDS) {
      var batch = new PairBatch();
      IntStream.range(first, first + HOUSEHOLDS)
          .filter(each -> each % 999 != 0)
          .forEach(each -> batch.remove(household(0), each));
      store.apply(List.of(batch.slices(ONE_GROUP)[0]));
      store.flush();
    }
    assertThat(StoreContract.rowsAt(store, store.applied()).get(household(0)))
        .isEqualTo(
            Set.copyOf(
                IntStream.range(0, segments).filter(each -> each % 999 == 0).boxed().toList()));
  }

  /// A pair of a household with many takes only 4 bytes of a block.
  private static void applyLargeBlock(Store store) {
    int households = 1_000;
    int segments = 1_500;
    var batch = new PairBatch();
    for (int number = 0; number < households; number++) {
      for (int segment = 0; segment < segments; segment++) {
        batch.add(household(number), segment);
      }
    }
    store.apply(List.of(batch.slices(ONE_GROUP)[0]));
    try (SnapshotReader reader = store.read(store.applied())) {
      assertThat(reader.sums(0).total()).isEqualTo((long) households * segments);
    }
  }

  private static void askEverySize(Store store) throws IOException {
    fill(store);
    var all = new Segments.Pool(RoaringBitmap.bitmapOfRange(0, 40_000_000));
    long last = store.applied();

    assertThat(totals(store, last, new Question.Growth(0, all), new Question.Growth(last - 1, all)))
        .containsExactly((long) SEGMENTS * HOUSEHOLDS, HOUSEHOLDS);
  }

  /// One reader goes on asking, and the other waits.
  private static void readAcross(Store store) throws IOException {
    fill(store);
    try (SnapshotReader busy = store.read(store.applied());
        SnapshotReader idle = store.read(store.applied())) {
      for (int segment = 0; segment < SEGMENTS; segment++) {
        store.apply(List.of(deletion(segment)));
        Stores.settle(store, store.applied());
        expectFull(busy);
      }
      expectFull(idle);
    }
  }

  private static void expectFull(SnapshotReader reader) {
    assertThat(reader.sizes(IntStream.range(0, SEGMENTS).toArray())).containsOnly(HOUSEHOLDS);
    int first = reader.find(household(0).position(), household(0).placement());
    assertThat(reader.degree(first)).isEqualTo(SEGMENTS);
  }

  /// The giant is in the town, whose other households are too many for a sample to show it.
  private static void readGiant(Store store) throws IOException {
    int town = 0;
    int townspeople = 1_000;
    int asked = 20_000;
    var small = new PairBatch();
    IntStream.rangeClosed(1, townspeople).forEach(number -> small.add(household(number), town));
    IntStream.rangeClosed(1, asked)
        .forEach(segment -> small.add(household(townspeople + segment), segment));
    apply(store, small);
    long early = store.applied();
    for (int first = 0; first < 6_000_000; first += HOUSEHOLDS) {
      var batch = new PairBatch();
      IntStream.range(first, first + HOUSEHOLDS).forEach(each -> batch.add(household(7), each));
      apply(store, batch);
    }
    var audience = new Audience(new int[] {town}, List.of(), new int[0]);
    Question lengths =
        new Question.Lengths(audience, IntStream.rangeClosed(1, asked).toArray(), Arc.whole(1));
    Question count =
        new Question.Count(
            audience, new Segments.Ranked(IntStream.rangeClosed(1, asked).toArray()), Arc.whole(1));
    assertThat(totals(store, store.applied(), lengths, count)).containsExactly(asked, 1);
    assertThat(totals(store, early, lengths, count)).containsExactly(0, 0);
    store.verify();
  }

  private static long[] totals(Store store, long snapshot, Question... questions) {
    byte[] request = new Request(snapshot, Arrays.asList(questions)).toBytes();
    return Reply.read(store.answer(request)).tallies().stream().mapToLong(Tally::total).toArray();
  }

  private static void fill(Store store) throws IOException {
    for (int segment = 0; segment < SEGMENTS; segment++) {
      var batch = new PairBatch();
      for (int number = 0; number < HOUSEHOLDS; number++) {
        batch.add(household(number), segment);
      }
      apply(store, batch);
    }
  }

  private static void apply(Store store, PairBatch batch) throws IOException {
    store.apply(List.of(batch.slices(ONE_GROUP)[0]));
    if (store.wantsFlush()) {
      Stores.settle(store, 0);
    }
  }

  private static byte[] deletion(int segment) {
    return SliceFormat.write(new Change.Delete(new int[] {segment}));
  }
}
