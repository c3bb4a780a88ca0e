package reach.shard;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.function.IOFunction;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.Host;
import reach.runtime.Versioned;
import reach.runtime.Workers;
import reach.store.Store;

/// Lets other nodes copy the flushed files of this node's verified replicas. A lease keeps
/// compaction from deleting the files, and expires if the copier falls silent.
final class ReplicaSource {
  static final String ACQUIRE = "shard.acquire";
  static final String READ = "shard.read";
  static final String RELEASE = "shard.release";
  static final int CHUNK_BYTES = 2 << 20;

  private static final int MAX_LEASES = 4;

  /// For all leases together, while queries take every core.
  private static final int BUSY_BYTES_PER_MILLI = 80_000;

  private static final Duration LEASE_TIME = Duration.ofSeconds(15);

  /// @param atLeast the oldest snapshot from which the log can still be followed
  record Acquire(int group, long atLeast) {}

  record Offer(long lease, List<File> files) {}

  record File(String name, long bytes) {}

  record Read(long lease, int file, long offset, int length) {}

  /// @param damaged whether the copy failed its check, so that the original may be damaged too
  record Release(long lease, int group, boolean damaged) {}

  private record Lease(Replica replica, Store.Checkpoint checkpoint, Deadline expiry) {}

  private final Host host;
  private final Replicas replicas;
  private final BooleanSupplier busy;
  private final Map<Long, Lease> leases = new ConcurrentSkipListMap<>();

  /// One thread, so that a lease is never read and released at once.
  private final Workers worker;

  /// @param busy whether queries leave no core idle
  ReplicaSource(Host host, Replicas replicas, BooleanSupplier busy) {
    this.busy = busy;
    this.host = host;
    this.replicas = replicas;
    worker = new Workers(host.scheduler(), "shard-source", 1, 64);
  }

  void serve() {
    serve(ACQUIRE, Acquire.class, request -> Versioned.write(acquire(request)));
    serve(READ, Read.class, this::read);
    serve(RELEASE, Release.class, this::release);
  }

  private <T> void serve(String name, Class<T> type, IOFunction<T, byte[]> method) {
    host.transport()
        .serve(
            name,
            (request, deadline) ->
                worker.call(() -> method.apply(Versioned.read(request, type)), deadline));
  }

  private Offer acquire(Acquire request) throws IOException {
    Replica replica = replicas.require(request.group());
    ShardReport.Claim claim = replica.claim();
    if (!claim.verified() || claim.flushed() < request.atLeast() || leases.size() >= MAX_LEASES) {
      throw new Refusal(Reason.UNAVAILABLE, host.name() + " cannot be copied from now");
    }
    long id = host.scheduler().randomLong();
    Store.Checkpoint checkpoint = replica.store().use(Store::checkpoint);
    leases.put(id, new Lease(replica, checkpoint, host.scheduler().after(LEASE_TIME)));
    var files = new ArrayList<File>();
    for (Path file : checkpoint.files()) {
      files.add(new File(file.getFileName().toString(), host.disk().size(file)));
    }
    return new Offer(id, files);
  }

  private byte[] read(Read request) throws IOException {
    Lease lease = leases.get(request.lease());
    if (lease == null) {
      throw new Refusal(Reason.UNAVAILABLE, "the lease of a replica has expired");
    }
    require(request.length() >= 0 && request.length() <= CHUNK_BYTES, "bad chunk length");
    leases.put(
        request.lease(),
        new Lease(lease.replica(), lease.checkpoint(), host.scheduler().after(LEASE_TIME)));
    if (busy.getAsBoolean()) {
      host.scheduler().pause(Duration.ofMillis(request.length() / BUSY_BYTES_PER_MILLI));
    }
    Path file = lease.checkpoint().files().get(request.file());
    return lease
        .replica()
        .store()
        .use(_ -> host.disk().read(file, request.offset(), request.length()));
  }

  private byte[] release(Release request) throws IOException {
    if (request.damaged()) {
      replicas.find(request.group()).map(Replica::scrubs).ifPresent(ScrubSchedule::suspect);
    }
    Lease lease = leases.remove(request.lease());
    if (lease != null && !lease.replica().store().isRetired()) {
      lease.replica().store().run(_ -> lease.checkpoint().close());
    }
    return new byte[0];
  }

  /// Ends the leases that have expired.
  void expireLeases() {
    leases.forEach(
        (id, lease) -> {
          if (lease.expiry().passed()) {
            var expired = new Release(id, lease.replica().claim().group(), false);
            worker.call(() -> release(expired), host.scheduler().after(LEASE_TIME));
          }
        });
  }
}
