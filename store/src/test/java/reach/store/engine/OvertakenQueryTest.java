package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.engine.Stores.household;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.OwnProcess;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;
import reach.store.query.Answers;

/// A query cuts its reads by sizes and degrees that change in place. A long row or list must still
/// be read in pieces if it is emptied just after the query has opened its snapshot.
class OvertakenQueryTest {
  private static final Limits LIMITS = new Limits(50_000, 1 << 28, 0, 1 << 20, 2048);
  private static final Household GIANT = household(7);
  private static final int LONG = 300_000;

  @TempDir Path dir;

  @Test
  void aCountFitsASmallHeapThoughItsGiantIsErasedMeanwhile() throws Exception {
    OwnProcess.run("-Xmx80m", OvertakenQueryTest.class, dir.toString());
  }

  @Test
  void aListThatIsDeletedMeanwhileIsStillKnownToBeLong() throws IOException {
    try (Store store = Stores.open(dir, Disk.REAL, LIMITS, 1)) {
      var batch = new PairBatch();
      IntStream.range(0, LONG).forEach(number -> batch.add(household(number), 0));
      apply(store, batch);
      apply(store, new PairBatch());
      try (SnapshotReader reader = store.read(store.applied())) {
        store.apply(List.of(SliceFormat.write(new Change.Delete(new int[] {0}))));
        assertThat(reader.approximateSizes(new int[] {0})).containsExactly(LONG);
      }
    }
  }

  /// The snapshot's row is short, but it is read from a view in which it is long.
  @Test
  void aRowThatGrewAndIsErasedMeanwhileIsStillKnownToBeLong() throws IOException {
    try (Store store = Stores.open(dir, Disk.REAL, LIMITS, 1)) {
      addGiant(store, 1);
      long early = store.applied();
      addGiant(store, LONG);
      try (SnapshotReader reader = store.read(early)) {
        int[] giant = {reader.find(GIANT.position(), GIANT.placement())};
        eraseGiant(store);
        assertThat(reader.approximateDegrees(giant)).containsExactly(LONG);
      }
    }
  }

  /// The giant is in a town whose other households are too many for a sample to show it.
  public static void main(String[] arguments) throws IOException {
    try (Store store = Stores.open(Path.of(arguments[0]), Disk.REAL, LIMITS, 1)) {
      int town = 0;
      int[] asked = IntStream.rangeClosed(1, 20_000).toArray();
      var small = new PairBatch();
      IntStream.rangeClosed(1, 1_000).forEach(number -> small.add(household(number), town));
      IntStream.of(asked).forEach(segment -> small.add(household(1_000 + segment), segment));
      apply(store, small);
      addGiant(store, 6_000_000);
      var audience = new Audience(new int[] {town}, List.of(), new int[0]);
      Question count = new Question.Count(audience, new Segments.Ranked(asked), Arc.whole(1));
      var erased = new AtomicBoolean();
      byte[] reply =
          new Answers(store, Stores.IDENTITY)
              .answer(
                  new Request(store.applied(), List.of(count)).toBytes(),
                  () -> {
                    if (!erased.getAndSet(true)) {
                      eraseGiant(store);
                    }
                  });
      assertThat(Reply.read(reply).tallies().getFirst().total()).isEqualTo(1);
    }
  }

  private static void addGiant(Store store, int segments) {
    for (int first = 0; first < segments; first += 40_000) {
      var batch = new PairBatch();
      IntStream.range(first, Math.min(segments, first + 40_000))
          .forEach(segment -> batch.add(GIANT, segment));
      apply(store, batch);
    }
  }

  private static void eraseGiant(Store store) {
    var only = new Households(new long[] {GIANT.position()}, new int[] {GIANT.placement()});
    store.apply(List.of(SliceFormat.write(new Change.Erase(only))));
  }

  private static void apply(Store store, PairBatch batch) {
    store.apply(List.of(batch.slices(new Sharding(1, 1))[0]));
    try {
      if (store.wantsFlush()) {
        Stores.settle(store, 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
