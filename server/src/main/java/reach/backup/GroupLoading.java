package reach.backup;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Parallel;
import reach.runtime.Retry;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Shares a backup's saved groups out among the shard nodes, until all are loaded. It runs once.
final class GroupLoading {
  /// It fails once every shard node has failed this often in a row.
  private static final int MAX_FAILURES = 12;

  /// A quarter of the saved groups are loaded at once, but at least this many.
  private static final int MIN_AT_ONCE = 4;

  private final Coordinator.Context node;
  private final Scheduler scheduler;
  private final Job job;
  private final int groups;
  private final String progress;
  private final Queue<Integer> waiting = new ArrayDeque<>();
  private int loading;
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private volatile boolean failed;

  /// The shard nodes that have not yet failed [#MAX_FAILURES] times in a row.
  private final AtomicInteger hopeful = new AtomicInteger();

  /// @param groups how many the backup has
  /// @param progress follows "1 of 3" in the job's reports
  GroupLoading(Coordinator.Context node, Job job, int groups, String progress) {
    this.node = node;
    this.job = job;
    this.groups = groups;
    this.progress = progress;
    scheduler = node.host().scheduler();
  }

  /// @param left the groups to load
  /// @param onLoaded told of each when its blocks are committed
  void run(List<Integer> left, IntFunction<GroupRestore.Request> requests, IntConsumer onLoaded) {
    waiting.addAll(left);
    report();
    List<Member> workers = node.manifest().shardNodes();
    hopeful.set(workers.size());
    var _ = Parallel.map(workers, worker -> work(worker, requests, onLoaded), () -> failed = true);
  }

  /// Gives one shard node a saved group whenever it is free.
  private boolean work(
      Member worker, IntFunction<GroupRestore.Request> requests, IntConsumer onLoaded) {
    int failures = 0;
    while (!loaded.isDone()) {
      check();
      Integer group = take();
      if (group == null) {
        scheduler.await(loaded, Retry.LATER);
        continue;
      }
      try {
        GroupRestore.Request request = requests.apply(group);
        var _ = node.jobs().call(worker, GroupRestore.METHOD, request, Boolean.class, this::check);
        onLoaded.accept(group);
        finish();
        hopeful.addAndGet(failures >= MAX_FAILURES ? 1 : 0);
        failures = 0;
      } catch (Refusal refusal) {
        if (!refusal.reason().retryable()
            || (++failures == MAX_FAILURES && hopeful.decrementAndGet() == 0)) {
          throw refusal;
        }
        check();
        giveBack(group);
        job.report("trying again, after: " + refusal.detail());
        scheduler.await(loaded, Timing.IDLE_PERIOD);
      }
    }
    return true;
  }

  private void check() {
    job.check();
    if (failed) {
      throw new Refusal(Reason.UNAVAILABLE, "another group could not be loaded");
    }
  }

  /// A few nodes can keep the log busy. If all groups were loaded at once, they would finish
  /// together at the end, and a crash before then would lose all the work.
  private synchronized @Nullable Integer take() {
    if (waiting.isEmpty() || loading >= Math.max(MIN_AT_ONCE, groups / 4)) {
      return null;
    }
    loading++;
    return waiting.remove();
  }

  private synchronized void giveBack(int group) {
    loading--;
    waiting.add(group);
  }

  private synchronized void finish() {
    loading--;
    report();
  }

  private synchronized void report() {
    int groupsLeft = waiting.size() + loading;
    job.report("%d of %d %s".formatted(groups - groupsLeft, groups, progress));
    if (groupsLeft == 0) {
      loaded.complete(null);
    }
  }
}
