package reach.backup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.Chunk;
import reach.archive.Location;
import reach.archive.Pruning;
import reach.archive.SavedNames;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.manifest.ManifestReader;
import reach.manifest.Restore;
import reach.runtime.Timing;

/// Saves one snapshot: every group's files from one of its replicas, then the names, then the list.
final class ClusterBackup {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBackup.class);

  /// How often each of a group's replicas is tried.
  private static final int ROUNDS = 60;

  /// How often a backup starts over because its snapshot had expired when a replica took over.
  private static final int RESTARTS = 3;

  /// @param bytes the size of the backup
  /// @param sentBytes how much of it the place lacked
  record Result(long snapshot, String cluster, long pairs, long bytes, long sentBytes) {}

  private final Coordinator.Context node;
  private final Location location;
  private final Archive archive;
  private final Job job;
  private final int groups;
  private final Runnable unpruned;
  private final Optional<Backup> previous;
  private final RoaringBitmap used = new RoaringBitmap();
  private final AtomicInteger savedGroups = new AtomicInteger();
  private final AtomicLong sentBytes = new AtomicLong();
  private volatile boolean failed;

  private ClusterBackup(Coordinator.Context node, Location location, Archive archive, Job job) {
    this.node = node;
    this.location = location;
    this.archive = archive;
    this.job = job;
    groups = node.host().config().sharding().groups();
    unpruned = new Pruning(archive).watch();
    previous = archive.previous();
  }

  static Result run(Coordinator.Context node, Location location, Job job) {
    try (Archive archive = location.open()) {
      for (int restarts = 0; ; restarts++) {
        try {
          return new ClusterBackup(node, location, archive, job).saveNewest();
        } catch (Refusal refusal) {
          if (refusal.reason() != Reason.SNAPSHOT_EXPIRED || restarts == RESTARTS) {
            throw refusal;
          }
        }
      }
    }
  }

  private Result saveNewest() {
    ManifestReader.Head head = job.insist(node.manifest()::head);
    Restore.requireWhole(node.manifest().layout().view().restore());
    String cluster = clusterName();
    // Names are committed before the blocks that use them, so this brings all that are needed.
    node.syncNames(job);
    if (node.dictionary().names().size() == 0
        && previous.filter(backup -> backup.pairs() > 0).isPresent()) {
      throw new Refusal(
          Reason.CONFLICT,
          "this cluster is empty, so its backup would only hide the one in %s. To fill the cluster, use `reach restore`."
              .formatted(location.place()));
    }
    long snapshot = head.snapshot();
    reportGroups(0);
    List<Backup.Group> saved =
        Parallel.map(
            IntStream.range(0, groups).boxed().toList(),
            group -> save(group, snapshot),
            () -> failed = true);
    job.report("saving the segments' names");
    List<Chunk> names = SavedNames.save(used, node.dictionary().names()::name, archive, job::check);
    ManifestReader.ActiveSpec active = head.specAt(snapshot);
    var backup =
        new Backup(Backup.FORMAT, cluster, snapshot, active.number(), active.spec(), names, saved);
    var _ = job.insist(node.manifest()::head);
    if (!clusterName().equals(cluster)) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "the catalog lost commits during the backup");
    }
    archive.finish(backup, unpruned);
    LOG.info("Backed up {} to {}", backup.id(), location.place());
    return new Result(
        snapshot, cluster, backup.pairs(), backup.bytes(), sentBytes.get() + archive.sentBytes());
  }

  /// It changes whenever snapshots' numbers may be used again.
  private String clusterName() {
    return node.manifest().layout().view().clusterName(node.history().get().orElseThrow());
  }

  private Backup.Group save(int group, long snapshot) {
    var request = new ReplicaBackup.Request(location, group, snapshot);
    var refusal = new Refusal(Reason.UNAVAILABLE, "no node holds them");
    for (int round = 0; round < ROUNDS && !failed; round++) {
      for (Member replica : replicas(group)) {
        job.check();
        try {
          return accept(
              node.jobs()
                  .call(
                      replica,
                      ReplicaBackup.METHOD,
                      request,
                      ReplicaBackup.Result.class,
                      this::check));
        } catch (Refusal cause) {
          if (!cause.reason().retryable() || failed) {
            throw cause;
          }
          refusal = cause;
          job.report("trying again, after: " + cause.detail());
        }
      }
      node.host().scheduler().pause(Timing.CHECK_PERIOD);
    }
    String shards = node.host().config().sharding().describe(group);
    throw new Refusal(
        refusal.reason(),
        "no replica of %s could be saved: %s".formatted(shards, refusal.detail()));
  }

  private void check() {
    job.check();
    if (failed) {
      throw new Refusal(Reason.UNAVAILABLE, "another group could not be saved");
    }
  }

  /// Replicas write different files for the same pairs, so the one that was saved last comes first.
  private List<Member> replicas(int group) {
    String last =
        previous
            .filter(backup -> backup.groups().size() == groups)
            .map(backup -> backup.groups().get(group).node())
            .orElse("");
    var replicas = new ArrayList<>(node.manifest().replicas(group));
    replicas.sort(Comparator.comparing(Member::name));
    Collections.rotate(replicas, group);
    replicas.sort(Comparator.comparing(replica -> !replica.name().equals(last)));
    return replicas;
  }

  private Backup.Group accept(ReplicaBackup.Result result) {
    Backup.Group saved = result.group();
    if (!archive.shows(saved.store())) {
      unpruned.run();
      throw new Refusal(
          Reason.CONFLICT,
          "%s is not shared: %s cannot see what %s wrote there"
              .formatted(location.place(), node.host().name(), saved.node()));
    }
    RoaringBitmap segments = result.contents().readSegments();
    synchronized (used) {
      used.or(segments);
    }
    sentBytes.addAndGet(result.sentBytes());
    reportGroups(savedGroups.incrementAndGet());
    return saved;
  }

  private void reportGroups(int saved) {
    job.report("%d of %d shard groups are saved".formatted(saved, groups));
  }
}
