package reach.store.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.LsmStore;

class BatchesTest {
  private Store store;
  private SnapshotReader reader;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    store = LsmStore.open(dir, "test/0");
    reader = store.read(0);
  }

  @AfterEach
  void close() {
    reader.close();
    store.close();
  }

  @Test
  void batchesAreVisitedInOrderWhoeverReadsThem() {
    for (Executor threads : List.<Executor>of(Thread::startVirtualThread, _ -> {})) {
      List<Integer> visited = new ArrayList<>();
      try (Batches batches = batches(threads)) {
        IntStream.range(0, 1_000)
            .forEach(i -> batches.add((_, out) -> out.size = i, out -> visited.add(out.size)));
        batches.finish();
      }
      assertThat(visited).isEqualTo(IntStream.range(0, 1_000).boxed().toList());
    }
  }

  @Test
  void onlyBatchesThatWereNotCachedStartTheReadingAhead() {
    List<Runnable> handedOver = new ArrayList<>();
    var ahead = new Batches.ReadAhead(3, 2, handedOver::add);
    try (var batches = new Batches(reader, ahead, () -> {})) {
      for (boolean cached : new boolean[] {true, false, true, true, true, false}) {
        batches.add((_, out) -> out.cached = cached, _ -> {});
      }
      assertThat(handedOver).isEmpty();

      batches.add((_, _) -> {}, _ -> {});
      assertThat(handedOver).hasSize(1);
    }
  }

  @Test
  void anotherThreadsFailureReachesTheCallerAsItIs() {
    var fault = new InternalError("a mapped file is gone");
    try (Batches batches = batches(Thread::startVirtualThread)) {
      batches.add(
          (_, _) -> {
            throw fault;
          },
          _ -> {});
      assertThatThrownBy(batches::finish).isSameAs(fault);
    }
  }

  @Test
  void closingWaitsForAReadThatHasBegun() throws InterruptedException {
    var begun = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    Batches batches = batches(Thread::startVirtualThread);
    batches.add(
        (_, _) -> {
          begun.complete(null);
          released.join();
        },
        _ -> {});
    begun.join();
    Thread closer = Thread.startVirtualThread(batches::close);
    await().until(() -> closer.getState() == Thread.State.WAITING);
    released.complete(null);
    closer.join();
  }

  private Batches batches(Executor threads) {
    return new Batches(reader, new Batches.ReadAhead(3, 0, threads), () -> {});
  }
}
