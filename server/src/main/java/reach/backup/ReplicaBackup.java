package reach.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.BackupGeneration;
import reach.archive.Chunk;
import reach.archive.ChunkWriter;
import reach.archive.Location;
import reach.archive.SavedErasures;
import reach.archive.SavedStore;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Role;
import reach.manifest.BackupPlaces;
import reach.manifest.LoadContents;
import reach.question.Tally;
import reach.runtime.Host;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.shard.ReplicaFolders;
import reach.shard.ShardNode;
import reach.store.Store;

/// A shard node's part in a backup: it links one replica's files, and sends them to the place.
///
/// The links are a store's ordinary checkpoint. So the store does not report erased pairs as purged
/// while they exist, and deletes them when it is opened after a crash.
public final class ReplicaBackup {
  static final String METHOD = "backup.replica";

  /// @param previous the group's part in the place's newest backup
  record Request(
      Location location,
      BackupGeneration generation,
      int group,
      long snapshot,
      Backup.@Nullable Group previous) {}

  /// @param contents has the segments with pairs or details in the group
  /// @param erased all its erased households
  record Result(
      Backup.Group group, long sentBytes, LoadContents contents, BackupPlaces.Prefix erased) {}

  private final Host host;
  private final ShardNode shards;
  private final PlaceTurns turns = new PlaceTurns();

  private ReplicaBackup(Host host, ShardNode shards) {
    this.host = host;
    this.shards = shards;
  }

  public static void serve(Host host, Jobs jobs, ShardNode shards) {
    jobs.serveWatched(METHOD, Request.class, new ReplicaBackup(host, shards)::save);
    ReadBack.serve(jobs, Role.SHARD);
    ErasedPages.serve(host, shards);
  }

  /// The files are linked before waiting for a turn, since the snapshot will expire.
  private Result save(Request request, Job job) throws IOException {
    ShardNode.Pinned pinned =
        shards.pin(
            request.group(), request.snapshot(), host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
    Scheduler.Timer watch = job.whenAbandoned(pinned.checkpoint()::close);
    try (Store.Checkpoint checkpoint = pinned.checkpoint();
        Archive archive = request.location().open()) {
      String identity = ReplicaFolders.identity(host.config().clusterId(), request.group());
      request.generation().requireSeen(archive);
      var writer = new ChunkWriter(archive, request.generation(), reusable(request, archive));
      SavedStore saved;
      String place = request.location().place();
      while (!turns.tryTake(place, job)) {
        check(job, checkpoint);
        host.scheduler().pause(Timing.RETRY_PERIOD);
      }
      Runnable giveWay = shards.givingWay();
      SavedStore.Watcher watcher =
          () -> {
            giveWay.run();
            check(job, checkpoint);
          };
      try {
        saved = SavedStore.send(checkpoint, identity, writer, watcher);
      } finally {
        turns.giveBack(place, job);
      }
      Tally sizes = pinned.sizes();
      List<Chunk> erased = SavedErasures.save(pinned.erased(), writer);
      var group =
          new Backup.Group(host.name(), saved.save(writer), sizes.total(), saved.bytes(), erased);
      return new Result(
          group,
          writer.sentBytes(),
          LoadContents.of(group.pairs(), RoaringBitmap.or(segmentsOf(sizes), pinned.described())),
          ErasedPages.prefix(pinned.erased(), pinned.erased().size()));
    } finally {
      watch.cancel();
    }
  }

  /// If the earlier backup's list of files cannot be read, the files are sent again.
  private static List<Chunk> reusable(Request request, Archive archive) {
    if (request.previous() == null) {
      return List.of();
    }
    try {
      return request.previous().chunks(archive);
    } catch (Refusal _) {
      return List.of(request.previous().store());
    }
  }

  /// A link takes room once the store has merged its file away. A disk that is short of room for
  /// other reasons can still be backed up.
  private void check(Job job, Store.Checkpoint checkpoint) throws IOException {
    job.check();
    if (host.disk().spareBytes(host.config().data()) >= 0) {
      return;
    }
    for (Path link : checkpoint.files().subList(0, checkpoint.files().size() - 1)) {
      if (Files.getAttribute(link, "unix:nlink").equals(1)) {
        throw new Refusal(Reason.OVERLOADED, "the disk has no room to keep files for a backup");
      }
    }
  }

  private static RoaringBitmap segmentsOf(Tally sizes) {
    var segments = new RoaringBitmap();
    sizes.forEach(
        (segment, size) -> {
          if (size > 0) {
            segments.add(segment);
          }
        });
    return segments;
  }
}
