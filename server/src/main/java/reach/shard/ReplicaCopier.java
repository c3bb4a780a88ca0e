package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Copies replicas from a [ReplicaSource], one at a time. Each has other files, so a copy can go on
/// after an interruption only from the same source.
final class ReplicaCopier {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCopier.class);

  /// One can check while the other waits for a sync.
  private static final int CHECKERS = 2;

  enum Result {
    /// The staged store is synced, and all its files have passed their checks.
    STAGED,

    /// It would not fit on this node's disk, and nothing is staged.
    NO_ROOM,

    /// It got further than any earlier attempt, so it should be [resumed][#interrupted].
    INTERRUPTED
  }

  record Copy(int group, Member source) {}

  /// The most that any attempt at a group has left staged.
  private record Furthest(int group, long bytes) {}

  private final Host host;
  private final StagedCopy.Means means;
  private final ReplicaFolders folders;
  private @Nullable Copy interrupted;
  private @Nullable Furthest furthest;

  ReplicaCopier(Host host, StoreOpener opener, QueryLoad queries, ReplicaFolders folders) {
    this.host = host;
    this.folders = folders;
    means =
        new StagedCopy.Means(host, opener, queries, host.scheduler().pool("copy-check", CHECKERS));
  }

  /// The last attempt, if it is worth going on with.
  Optional<Copy> interrupted() {
    return Optional.ofNullable(interrupted);
  }

  /// Drops what is staged, as no copy is needed.
  void clear() throws IOException {
    interrupted = null;
    furthest = null;
    folders.clearStage();
  }

  /// Stages a store at snapshot `atLeast` or later. No folder is made or cleared before a source
  /// has offered its files.
  ///
  /// @param offered runs once it has
  /// @throws IOException if this node's disk fails; the source's faults are refusals
  Result copy(Copy copy, long atLeast, Runnable offered) throws IOException {
    interrupted = null;
    ReplicaSource.Offer offer = acquire(copy, atLeast);
    offered.run();
    StagedCopy staged = null;
    try {
      Path folder = folders.resumeStage();
      staged = new StagedCopy(means, copy.source, offer, folder);
      if (host.disk().spareBytes(folder) < staged.missingBytes()) {
        clear();
        return Result.NO_ROOM;
      }
      return fill(copy, staged, folder, atLeast);
    } finally {
      boolean damaged = staged != null && staged.sourceIsSuspect();
      var release = new ReplicaSource.Release(offer.lease(), copy.group, damaged);
      var _ = send(copy, ReplicaSource.RELEASE, release, briefly());
    }
  }

  private Result fill(Copy copy, StagedCopy staged, Path folder, long atLeast) throws IOException {
    String identity = ReplicaFolders.identity(host.config().clusterId(), copy.group);
    long best = furthest != null && furthest.group == copy.group ? furthest.bytes : 0;
    try {
      staged.fill(identity);
    } catch (Refusal refusal) {
      if (staged.sourceIsSuspect() || staged.keptBytes() <= best) {
        throw refusal;
      }
      LOG.info("A copy from {} will be resumed: {}", copy.source.name(), refusal.detail());
      interrupted = copy;
      furthest = new Furthest(copy.group, staged.keptBytes());
      return Result.INTERRUPTED;
    }
    furthest = null;
    if (means.opener().newestSlot(folder, identity).snapshot() < atLeast) {
      throw new Refusal(Reason.DAMAGED, "a copied replica is older than its source said");
    }
    return Result.STAGED;
  }

  private ReplicaSource.Offer acquire(Copy copy, long atLeast) {
    Deadline deadline = briefly();
    var reply =
        send(copy, ReplicaSource.ACQUIRE, new ReplicaSource.Acquire(copy.group, atLeast), deadline);
    return Versioned.read(
        host.scheduler().get(reply, deadline, copy.source.name()), ReplicaSource.Offer.class);
  }

  private Deadline briefly() {
    return host.scheduler().afterStall(Timing.BRIEF_TIMEOUT);
  }

  private CompletableFuture<byte[]> send(
      Copy copy, String method, Object request, Deadline deadline) {
    return host.transport().call(copy.source.rpc(), method, Versioned.write(request), deadline);
  }
}
