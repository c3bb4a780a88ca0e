package reach.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.roaringbitmap.RoaringBitmap;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.Location;
import reach.archive.SavedStore;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.LoadContents;
import reach.question.Tally;
import reach.runtime.Host;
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

  record Request(Location location, int group, long snapshot) {}

  /// @param contents has the segments with pairs in the group
  record Result(Backup.Group group, long sentBytes, LoadContents contents) {}

  private final Host host;
  private final ShardNode shards;

  /// Sending takes a core and the disk's time, so a node sends one replica at a time.
  private final Semaphore sending = new Semaphore(1);

  private ReplicaBackup(Host host, ShardNode shards) {
    this.host = host;
    this.shards = shards;
  }

  public static void serve(Host host, Jobs jobs, ShardNode shards) {
    jobs.serve(METHOD, Request.class, new ReplicaBackup(host, shards)::save);
  }

  /// The files are linked before waiting for a turn, since the snapshot will expire.
  private Result save(Request request, Job job) throws IOException {
    ShardNode.Pinned pinned =
        shards.pin(
            request.group(), request.snapshot(), host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
    try (Store.Checkpoint checkpoint = pinned.checkpoint();
        Archive archive = request.location().open()) {
      String identity = ReplicaFolders.identity(host.config().clusterId(), request.group());
      SavedStore saved;
      while (!sending.tryAcquire()) {
        check(job, checkpoint);
        host.scheduler().pause(Timing.RETRY_PERIOD);
      }
      try {
        saved = SavedStore.send(checkpoint, identity, archive, () -> check(job, checkpoint));
      } finally {
        sending.release();
      }
      Tally sizes = pinned.sizes();
      var group = new Backup.Group(host.name(), saved.save(archive), sizes.total(), saved.bytes());
      return new Result(
          group, archive.sentBytes(), LoadContents.of(group.pairs(), segmentsOf(sizes)));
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
