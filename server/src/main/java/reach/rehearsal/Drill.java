package reach.rehearsal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.plan.Query;
import reach.plan.SizeTable;
import reach.plan.WorkLimit;
import reach.question.Segments;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.solver.Gather;
import reach.store.Store;

/// Fills an empty store with [MadeUpData] and asks about it. The planner and the store need each
/// other, so every node runs both once, and repeats only the part of its own roles.
final class Drill {
  private static final Sharding ONE_GROUP = new Sharding(1, 1);
  private static final int BATCHES = 10;
  private static final int FLUSHED_BATCHES = 8;
  private static final int QUESTIONS = 40;
  private static final int REPEATS = 4;
  private static final int SMALL_BATCH = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final MadeUpData data = new MadeUpData();
  private final Store store;
  private final boolean plans;
  private final boolean stores;

  Drill(Store store, boolean plans, boolean stores) {
    this.store = store;
    this.plans = plans;
    this.stores = stores;
  }

  void fill() throws IOException {
    for (int batch = 0; batch < BATCHES && !isGivenUp(); batch++) {
      apply(MadeUpData.HOUSEHOLDS / BATCHES);
      if (batch == 0) {
        // Even a node that gets little of the processor then soon has the planner loaded.
        ask(data.plan(), store.applied());
      }
      if (stores && batch < FLUSHED_BATCHES) {
        store.flush();
        store.compact(0);
      }
    }
  }

  /// It writes no file, and reads only those that are mapped.
  void askAll() {
    for (int question = 0; question < QUESTIONS && !isGivenUp(); question++) {
      apply(SMALL_BATCH);
      // Under ingest, a question's snapshot is often no longer the newest.
      ask(
          question % 4 == 3 ? data.count() : data.plan(),
          store.applied() - (question % 3 == 0 ? 2 : 0));
    }
  }

  private static boolean isGivenUp() {
    return Thread.currentThread().isInterrupted();
  }

  private void apply(int households) {
    store.apply(List.of(data.batch(households).slices(ONE_GROUP)));
  }

  private void ask(Query<?> query, long snapshot) {
    Map<ByteBuffer, byte[]> replies = new HashMap<>();
    Gather.Caller caller =
        (_, request, _) ->
            CompletableFuture.completedFuture(
                replies.computeIfAbsent(ByteBuffer.wrap(request), _ -> answer(request)));
    Deadline deadline = Deadline.after(TIMEOUT);
    var sizes = new SizeTable();
    new Gather(ONE_GROUP, caller, snapshot, deadline).addGrowth(0, new Segments.All(), sizes::add);
    for (int run = 0; run < (plans ? REPEATS : 1); run++) {
      var shards = new Gather(ONE_GROUP, caller, snapshot, deadline);
      query
          .survey(sizes)
          .run(new Query.Setting(snapshot, 1, SketchSpec.DEFAULT, shards, WorkLimit.NONE));
    }
  }

  private byte[] answer(byte[] request) {
    for (int run = 1; stores && run < REPEATS; run++) {
      store.answer(request);
    }
    return store.answer(request);
  }
}
