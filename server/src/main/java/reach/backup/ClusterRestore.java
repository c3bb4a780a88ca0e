package reach.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.Chunk;
import reach.archive.Location;
import reach.archive.SavedNames;
import reach.archive.SavedStore;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.cluster.Member;
import reach.manifest.Command;
import reach.manifest.ManifestClient;
import reach.manifest.Outcome;
import reach.manifest.Restore;
import reach.runtime.Retry;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Fills an empty cluster from a backup: the spec, then the names, then each saved group. The
/// manifest notes the groups that are done, so a repeat goes on from there.
final class ClusterRestore {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterRestore.class);

  /// The restore fails once every shard node has failed this often in a row.
  private static final int MAX_FAILURES = 12;

  /// A quarter of the saved groups are loaded at once, but at least this many.
  private static final int MIN_AT_ONCE = 4;

  /// @param snapshot the first that this cluster answers from
  record Result(long snapshot, long backupSnapshot, long pairs) {}

  private final Coordinator.Context node;
  private final ManifestClient manifest;
  private final Scheduler scheduler;
  private final Location location;
  private final Backup backup;
  private final Job job;
  private final Queue<Integer> waiting = new ArrayDeque<>();
  private int loading;
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();

  /// The shard nodes that have not yet failed [#MAX_FAILURES] times in a row.
  private final AtomicInteger hopeful = new AtomicInteger();

  private ClusterRestore(Coordinator.Context node, Location location, Backup backup, Job job) {
    this.node = node;
    this.location = location;
    this.backup = backup;
    this.job = job;
    manifest = node.manifest();
    scheduler = node.host().scheduler();
  }

  static Result run(Coordinator.Context node, Order order, Job job) {
    try (Archive archive = order.location().open()) {
      Backup backup = archive.find(order.snapshot());
      return new ClusterRestore(node, order.location(), backup, job).run(archive);
    }
  }

  private Result run(Archive archive) {
    // Damage that is cheap to find should leave the cluster untouched.
    backup.groups().forEach(group -> SavedStore.load(archive, group.store()));
    Restore restore = begin();
    try {
      if (!restore.whole()) {
        addGroups(restore, addNames(archive));
        checkPairs();
        submit(() -> new Command.FinishRestore(restore.origin()));
        LOG.info("Restored {} from {}", backup.id(), location.place());
      }
    } catch (Refusal refusal) {
      // A gateway that stood in for this one may have got there first.
      if (!state().whole()) {
        throw refusal;
      }
    }
    return new Result(state().wholeAt(), backup.snapshot(), backup.pairs());
  }

  private Restore begin() {
    submit(
        () ->
            new Command.BeginRestore(
                manifest.layout().view().version(),
                backup.id(),
                backup.snapshot(),
                backup.specNumber(),
                backup.spec().upgraded()));
    return state();
  }

  private Restore state() {
    Restore restore = requireNonNull(manifest.layout().view().restore());
    if (!restore.backup().equals(backup.id())) {
      throw Restore.superseded();
    }
    return restore;
  }

  private void submit(Supplier<Command> command) {
    var _ =
        job.insist(
            deadline -> {
              Outcome outcome = manifest.submit(command.get(), deadline);
              manifest.markCommits(deadline);
              return outcome;
            });
  }

  private byte[] addNames(Archive archive) {
    job.report("adding the segments' names");
    // Without this, a gateway that has just started would append every known name again.
    node.syncNames(job);
    var segments =
        new Renumbering(names -> job.insist(deadline -> node.dictionary().intern(names, deadline)));
    for (Chunk page : backup.segmentNames()) {
      job.check();
      segments.add(SavedNames.load(archive, page));
    }
    return segments.toBytes();
  }

  private void addGroups(Restore restore, byte[] segments) {
    IntStream.range(0, backup.groups().size())
        .filter(group -> !restore.loadedGroups().contains(group))
        .forEach(waiting::add);
    report();
    List<Member> workers = manifest.shardNodes();
    hopeful.set(workers.size());
    var _ = Parallel.map(workers, worker -> work(worker, restore.origin(), segments), job::stop);
  }

  /// Gives one shard node a saved group whenever it is free, until all are loaded.
  private boolean work(Member worker, long origin, byte[] segments) {
    int failures = 0;
    while (!loaded.isDone()) {
      job.check();
      Integer group = take();
      if (group == null) {
        scheduler.await(loaded, Retry.LATER);
        continue;
      }
      try {
        Chunk store = backup.groups().get(group).store();
        var request =
            new GroupRestore.Request(location, store, backup.snapshot(), origin, segments);
        var _ = node.jobs().call(worker, GroupRestore.METHOD, request, Boolean.class, job::check);
        submit(() -> new Command.AdvanceRestore(origin, group));
        finish();
        hopeful.addAndGet(failures >= MAX_FAILURES ? 1 : 0);
        failures = 0;
      } catch (Refusal refusal) {
        if (!refusal.reason().retryable()
            || (++failures == MAX_FAILURES && hopeful.decrementAndGet() == 0)) {
          throw refusal;
        }
        job.check();
        giveBack(group);
        job.report("trying again, after: " + refusal.detail());
        scheduler.await(loaded, Timing.IDLE_PERIOD);
      }
    }
    return true;
  }

  /// A few nodes can keep the log busy. If all groups were loaded at once, they would finish
  /// together at the end, and a crash before then would lose all the work.
  private synchronized @Nullable Integer take() {
    if (waiting.isEmpty() || loading >= Math.max(MIN_AT_ONCE, backup.groups().size() / 4)) {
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
    int groups = backup.groups().size();
    int groupsLeft = waiting.size() + loading;
    job.report("%d of %d saved shard groups are loaded".formatted(groups - groupsLeft, groups));
    if (groupsLeft == 0) {
      loaded.complete(null);
    }
  }

  /// The count comes from the new replicas, so it also waits until they can answer.
  private void checkPairs() {
    job.report("counting the pairs");
    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, node.dictionary().names().size());
    long pairs = job.insist(deadline -> node.queries().total(all, deadline)).pairs();
    if (pairs != backup.pairs()) {
      throw new Refusal(
          Reason.CONFLICT,
          "the cluster has %s pairs, but the backup lists %s"
              .formatted(Words.grouped(pairs), Words.grouped(backup.pairs())));
    }
  }
}
