package reach.store.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Reason;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.store.HouseholdNumbers;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.store.run.OutgrownCache;

class AnswersTest {
  @TempDir Path dir;

  @Test
  void workEndsOnceItsDeadlineHasPassed() throws IOException {
    Question count =
        new Question.Count(Audience.EVERYONE, new Segments.Ranked(new int[] {0}), Arc.whole(1));
    byte[] request = new Request(8, List.of(count)).toBytes();
    try (Store store = LsmStore.open(dir, "test/0")) {
      new Scenario(1, 100, 2).changingModel(8, 100).feed(store, 8);

      assertThatThrownBy(() -> store.answer(request, Deadline.after(Duration.ZERO)))
          .hasFieldOrPropertyWithValue("reason", Reason.UNAVAILABLE);
      assertThat(store.answer(request, Deadline.after(Duration.ofMinutes(1))))
          .isEqualTo(store.answer(request));
    }
  }

  @Test
  void householdsAreKnownJustWhileTheyHaveAPairOrAreErased() throws IOException {
    var scenario = new Scenario(1, 300, 4);
    PairModel model = scenario.changingModel(60, 40);
    try (Store store = LsmStore.open(dir, "test/0")) {
      model.feed(store, 60);
      assertThat(store.erased(60).size()).isGreaterThan(3);
      for (int snapshot = 0; snapshot <= 60; snapshot++) {
        model.check(store, snapshot, scenario.known());
        model.check(store, snapshot, new Question.Erased(scenario.known().listed()));
        var some = new Segments.Pool(RoaringBitmap.bitmapOf(1, 3));
        model.check(store, snapshot, new Question.Held(scenario.known().listed(), some));
      }
    }
  }

  @Test
  void arcsThatAreEmptyOrWrapOrEndAtTheEdgeOfABucketMatchTheModel() throws IOException {
    PairModel model = new Scenario(1, 20_000, 4).changingModel(8, 5_000);
    var target = new Audience(new int[] {0}, new int[] {1, 2}, new int[] {3});
    long bucket = HouseholdNumbers.startOf(1);
    try (Store store = LsmStore.open(dir, "test/0")) {
      model.feed(store, 8);
      for (long start : new long[] {0, 5 * bucket, 9 * bucket + 1, Arc.CIRCLE - bucket}) {
        for (long length : new long[] {0, bucket / 2, bucket, 2 * bucket, 40 * bucket}) {
          Arc arc = new Arc(start, length);
          var count = new Question.Count(target, new Segments.Ranked(new int[] {2, 1}), arc);
          // A count uses up its set of households, which the second must not see.
          model.check(store, 8, count, count);
          // What it leaves serves the questions about those households.
          Audience left = target.without(new int[] {2});
          var some = new Question.Count(target, new Segments.Ranked(new int[] {2}), arc);
          var rest = new Question.Count(left, new Segments.Ranked(new int[] {1}), arc);
          model.check(store, 8, some, new Question.Census(left, arc), rest, rest, some);
        }
      }
    }
  }

  /// Once no candidate is left, no clause reads a list or a row.
  @Test
  void workOnManyClausesCanBeEndedAtEachOne() throws IOException {
    int[] areas = IntStream.range(0, 5_000).toArray();
    var audience = new Audience(areas, List.of(), new int[0]);
    assertThat(checkpointsOf(new Question.Count(audience, new Segments.All(), Arc.whole(1))))
        .isGreaterThan(areas.length);
  }

  @Test
  void workThatReadsNoPairsCanBeEnded() throws IOException {
    Segments all = new Segments.All();
    Arc whole = Arc.whole(1);
    for (Question question :
        List.of(
            new Question.Count(Audience.EVERYONE, all, whole),
            new Question.RowsOf(Audience.EVERYONE, whole, Guide.EVERY_ROW, all, 0, 0),
            new Question.Census(Audience.EVERYONE, whole),
            new Question.Growth(0, all),
            new Question.Growth(1, all))) {
      assertThat(checkpointsOf(question)).as("%s", question).isGreaterThan(1);
    }
  }

  private int checkpointsOf(Question question) throws IOException {
    try (Store store = LsmStore.open(Files.createTempDirectory(dir, "store"), "test/0")) {
      new Scenario(1, 100, 5_000).changingModel(8, 100).feed(store, 8);
      var checkpoints = new AtomicInteger();
      new Answers(store, "test/0")
          .answer(new Request(8, List.of(question)).toBytes(), checkpoints::incrementAndGet);
      return checkpoints.get();
    }
  }

  /// The first case has lists and rows of several batches. In the others the cache overflows. Other
  /// threads read all but the first few batches. Scans with a state for each household go in parts.
  @ParameterizedTest
  @CsvSource({
    "1, 150000, 2000, 150000, 2, 4000000",
    "2, 3000, 200, 4000, 25, 40000",
    "3, 300, 3000, 4000, 25, 20000",
    "4, 2000, 20, 2000, 25, 3000"
  })
  void answersDoNotDependOnBatchesOrCaches(
      long seed, int households, int segments, int pairs, int turns, int cached)
      throws IOException {
    Scenario scenario = new Scenario(seed, households, segments);
    PairModel model = scenario.changingModel(8, pairs);
    try (Store store = LsmStore.open(dir, "test/0")) {
      var ahead = new Batches.ReadAhead(3, (int) seed % 3, Thread::startVirtualThread);
      Answers answers = new Answers(store, "test/0", new ClauseCache(cached), ahead, 20_000);
      model.feed(store, 6);
      store.flush();
      for (int turn = 0; turn < turns; turn++) {
        long at = Math.min(store.applied(), 6 + turn % 3);
        Question[] review = scenario.review();
        model.check(answers::answer, at, review);
        // What is cached must still fit once later households have numbers.
        model.feed(store, 1);
        model.check(answers::answer, at, review);
        model.check(answers::answer, at, scenario.question(0, at));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 3000, 200", "2, 300, 3000", "3, 30, 20000"})
  void answersDoNotDependOnWhatFitsInMemory(long seed, int households, int segments)
      throws IOException {
    Scenario scenario = new Scenario(seed, households, segments);
    PairModel model = scenario.changingModel(8, 4_000);
    try (var _ = new OutgrownCache();
        Store store = LsmStore.open(dir, "test/0")) {
      model.feed(store, 6);
      store.flush();
      model.feed(store, 2);
      for (int turn = 0; turn < 25; turn++) {
        long at = 6L + turn % 3;
        model.check(store, at, scenario.review());
        model.check(store, at, scenario.question(0, at));
      }
    }
  }

  /// A page of a census has so many segments that the shard reads rows, and looks them up by rank.
  @Test
  void sharesOfAWholePageOfSegmentsMatchTheModel() throws IOException {
    PairModel model = new Scenario(6, 60, 100_000).changingModel(8, 2_000);
    int[] page = IntStream.range(70, 90_000).filter(segment -> segment % 3 > 0).toArray();
    var shares = new Question.Shares(Audience.EVERYONE, new int[0], page, Arc.whole(1));
    try (Store store = LsmStore.open(dir, "test/0")) {
      model.feed(store, 5);
      store.flush();
      model.feed(store, 3);
      model.check(store, 4, shares);
      model.check(store, 8, shares);
      byte[] request = new Request(8, List.of(shares)).toBytes();
      assertThat(Reply.read(store.answer(request)).tallies().getFirst().total()).isGreaterThan(100);
    }
  }

  /// The store moves on just before a batch is handed over, so a scan's threads begin their reads
  /// at different snapshots of the tables and the caches.
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readingAheadKeepsItsSnapshotWhileTheStoreChanges(long seed) throws IOException {
    Scenario scenario = new Scenario(seed, 10_000, 5_000);
    PairModel model = scenario.changingModel(100, 1_500);
    try (Store store = LsmStore.open(dir, "test/0")) {
      Executor changing =
          read -> {
            advance(model, store);
            Thread.startVirtualThread(read);
          };
      var ahead = new Batches.ReadAhead(3, 0, changing);
      Answers answers = new Answers(store, "test/0", new ClauseCache(40_000), ahead, 1 << 20);
      model.feed(store, 10);
      for (int turn = 0; turn < 12; turn++) {
        long at = store.applied() - turn % 3;
        model.check(answers::answer, at, scenario.review());
        model.check(answers::answer, at, scenario.question(0, at));
      }
      assertThat(store.applied()).as("only reading ahead applies more").isGreaterThan(30);
    }
  }

  private static void advance(PairModel model, Store store) {
    model.feed(store, 1);
    try {
      if (store.applied() % 5 == 0) {
        store.flush();
        var _ = store.compact(0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
