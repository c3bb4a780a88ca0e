package reach.shard;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.store.Scrub;
import reach.store.Store;

/// Copies a replica from a [ReplicaSource], at a rate that leaves both nodes room for queries. An
/// interrupted copy starts again.
///
/// A call is given up after a fixed time, however much of its reply has come. So chunks start
/// small, grow while they come quickly, and shrink after one that is slow or fails.
final class ReplicaCopier {
  private static final long BYTES_PER_MILLI = 80_000;

  private static final int LEAST_CHUNK_BYTES = 16 << 10;

  private final Host host;
  private final StoreOpener opener;
  private final QueryLoad queries;
  private final LongSupplier heapRoom;
  private int chunkBytes = LEAST_CHUNK_BYTES;

  /// @param heapRoom see [Replicas#roomToOpen]
  ReplicaCopier(Host host, StoreOpener opener, QueryLoad queries, LongSupplier heapRoom) {
    this.heapRoom = heapRoom;
    this.host = host;
    this.opener = opener;
    this.queries = queries;
  }

  /// Stages a synced and verified store at snapshot `atLeast` or later. No folder is made before a
  /// source has offered its files.
  ///
  /// @param offered runs once it has
  /// @return false, with nothing written, if the copy would not fit on this node's disk
  /// @throws IOException if this node's disk fails; the source's faults are refusals
  boolean copy(Member source, int group, long atLeast, ReplicaFolders folders, Runnable offered)
      throws IOException {
    byte[] reply =
        ask(
            source,
            ReplicaSource.ACQUIRE,
            new ReplicaSource.Acquire(group, atLeast),
            Timing.BRIEF_TIMEOUT);
    ReplicaSource.Offer offer = Versioned.read(reply, ReplicaSource.Offer.class);
    offered.run();
    boolean damaged = false;
    try {
      Path folder = folders.stage();
      long bytes = offer.files().stream().mapToLong(ReplicaSource.File::bytes).sum();
      if (host.disk().spareBytes(folder) < bytes) {
        return false;
      }
      for (int file = 0; file < offer.files().size(); file++) {
        copyFile(source, offer, file, folder);
      }
      damaged = true;
      verify(folder, group, atLeast);
      damaged = false;
      return true;
    } finally {
      var _ =
          send(
              source,
              ReplicaSource.RELEASE,
              new ReplicaSource.Release(offer.lease(), group, damaged),
              host.scheduler().after(Timing.BRIEF_TIMEOUT));
    }
  }

  private void copyFile(Member source, ReplicaSource.Offer offer, int index, Path folder)
      throws IOException {
    ReplicaSource.File file = offer.files().get(index);
    require(file.name().matches("\\w[\\w.-]*"), "a source sent a bad file name");
    Path target = folder.resolve(file.name());
    Runnable giveWay = queries.givingWay();
    long offset = 0;
    do {
      long most = Math.min(chunkBytes, file.bytes() - offset);
      Deadline pace = host.scheduler().after(Duration.ofMillis(most / BYTES_PER_MILLI));
      byte[] chunk = readChunk(source, offer, index, offset);
      host.disk().append(target, chunk);
      offset += chunk.length;
      host.scheduler().pause(pace.remaining());
      giveWay.run();
    } while (offset < file.bytes());
    host.disk().sync(target);
  }

  private byte[] readChunk(Member source, ReplicaSource.Offer offer, int index, long offset) {
    int length = (int) Math.min(chunkBytes, offer.files().get(index).bytes() - offset);
    var read = new ReplicaSource.Read(offer.lease(), index, offset, length);
    Deadline quick = host.scheduler().after(Timing.ATTEMPT_TIMEOUT.dividedBy(4));
    byte[] chunk;
    try {
      chunk = ask(source, ReplicaSource.READ, read, Timing.ATTEMPT_TIMEOUT);
    } catch (Refusal refusal) {
      if (length <= LEAST_CHUNK_BYTES) {
        throw refusal;
      }
      chunkBytes = LEAST_CHUNK_BYTES;
      return readChunk(source, offer, index, offset);
    }
    if (chunk.length != length) {
      throw new Refusal(Reason.DAMAGED, "a file of a replica is shorter than its source said");
    }
    if (quick.passed()) {
      chunkBytes = Math.max(LEAST_CHUNK_BYTES, length / 2);
    } else if (length == chunkBytes) {
      chunkBytes = Math.min(ReplicaSource.CHUNK_BYTES, 2 * length);
    }
    return chunk;
  }

  private void verify(Path folder, int group, long atLeast) throws IOException {
    String identity = ReplicaFolders.identity(host.config().clusterId(), group);
    long room = heapRoom.getAsLong();
    if (opener.householdsIn(folder, identity, room) > room) {
      // It will stay closed, and counts as a copy only once it has been opened and scrubbed.
      return;
    }
    try (Store copy = opener.open(folder, identity)) {
      Runnable giveWay = queries.givingWay();
      Scrub scrub = copy.scrub();
      while (scrub.step() != Scrub.Stage.DONE) {
        giveWay.run();
      }
      if (copy.flushed() < atLeast) {
        throw new Refusal(Reason.DAMAGED, "a copied replica is older than its source said");
      }
    }
  }

  private byte[] ask(Member source, String method, Object request, Duration timeout) {
    Deadline deadline = host.scheduler().after(timeout);
    return host.scheduler().get(send(source, method, request, deadline), deadline, source.name());
  }

  private CompletableFuture<byte[]> send(
      Member source, String method, Object request, Deadline deadline) {
    return host.transport().call(source.rpc(), method, Versioned.write(request), deadline);
  }
}
