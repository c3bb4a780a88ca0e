package reach.store.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.PairBatch;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.store.run.OutgrownCache;

/// Every household is in every segment, so the pairs that were scanned show what was read.
class CostsTest {
  private static final int HOUSEHOLDS = 20;
  private static final int SEGMENTS = 2_000;

  private Store store;

  @BeforeEach
  void load(@TempDir Path dir) throws IOException {
    var batch = new PairBatch();
    for (int number = 0; number < HOUSEHOLDS; number++) {
      var household = new Household(Arc.CIRCLE / HOUSEHOLDS * number, number);
      IntStream.range(0, SEGMENTS).forEach(segment -> batch.add(household, segment));
    }
    store = LsmStore.open(dir, "test/0");
    store.apply(List.of(batch.slices(new Sharding(1, 1))));
    store.flush();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void inMemoryManyShortListsAreCheaperThanAFewLongRows() {
    assertThat(scannedFor(200)).isEqualTo(200 * HOUSEHOLDS);
  }

  @Test
  void fromADiskTheRowsAreCheaperSinceEachListTakesAPage() {
    try (var _ = new OutgrownCache()) {
      assertThat(scannedFor(200)).isEqualTo(HOUSEHOLDS * SEGMENTS);
    }
  }

  @Test
  void fromADiskARowTakesMorePagesThanAList() {
    try (var _ = new OutgrownCache()) {
      assertThat(scannedFor(4 * HOUSEHOLDS)).isEqualTo(4 * HOUSEHOLDS * HOUSEHOLDS);
    }
  }

  private long scannedFor(int segments) {
    int[] numbers = IntStream.range(0, segments).toArray();
    var lengths = new Question.Lengths(Audience.EVERYONE, numbers, Arc.whole(0));
    Reply reply = Reply.read(store.answer(new Request(1, List.of(lengths)).toBytes()));
    assertThat(reply.tallies().getFirst().total()).isEqualTo((long) segments * HOUSEHOLDS);
    return reply.scannedPairs();
  }
}
