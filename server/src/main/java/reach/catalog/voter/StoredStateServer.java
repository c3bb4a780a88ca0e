package reach.catalog.voter;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOFunction;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol;
import reach.catalog.ratis.RatisInstance;
import reach.catalog.ratis.VoterDisk;
import reach.rpc.Transport;
import reach.runtime.Scheduler;
import reach.runtime.SystemScheduler;

/// Serves what a voter has on its disk: names to clients, and names and the checkpoint to voters
/// that are catching up.
final class StoredStateServer {
  private final Scheduler scheduler = new SystemScheduler();
  private final String clusterId;
  private final Supplier<RatisInstance> running;

  /// @param running refuses while the voter checks its disk
  StoredStateServer(String clusterId, Supplier<RatisInstance> running) {
    this.clusterId = clusterId;
    this.running = running;
  }

  void serve(Transport clients, Transport voters) {
    clients.serve(CatalogProtocol.NAMES, this::awaitNames);
    voters.serve(
        CatalogProtocol.COPY_NAMES, (request, _) -> names(CatalogProtocol.decodeNumber(request)));
    voters.serve(CatalogProtocol.CHECKPOINT, (_, _) -> checkpoint());
  }

  /// A long poll, which only the leader holds. A follower hears of a commit only with the leader's
  /// next message, so waiting there would delay the names.
  private byte[] awaitNames(byte[] request, Deadline deadline) {
    var asked = CatalogProtocol.NamesRequest.decode(request);
    RatisInstance ratis = running.get();
    CompletableFuture<Void> added = ratis.nextNames();
    if (ratis.isLeader() && asked.from() >= ratis.appliedNames()) {
      scheduler.await(added, deadline.atMost(asked.hold()).remaining());
    }
    return names(asked.from());
  }

  private byte[] names(long from) {
    RatisInstance ratis = running.get();
    if (!ratis.ready() && from >= ratis.appliedNames()) {
      // Cut off or catching up, it could lag for long. A refusal sends the reader to another voter.
      throw new Refusal(Reason.UNAVAILABLE, "the voter has not caught up with a leader");
    }
    return fromDisk(
        ratis, disk -> CatalogProtocol.encodeList(disk.names().read(from, ratis.appliedNames())));
  }

  private byte[] checkpoint() {
    return fromDisk(
        running.get(),
        disk -> disk.checkpoint().map(stored -> stored.encode(clusterId)).orElse(new byte[0]));
  }

  /// A read that fails restarts the voter, whose disk check then finds and repairs the damage.
  private static byte[] fromDisk(RatisInstance ratis, IOFunction<VoterDisk, byte[]> read) {
    try {
      return read.apply(ratis.disk());
    } catch (IOException | Refusal e) {
      if (!Thread.currentThread().isInterrupted()) {
        ratis.fail(e);
      }
      throw new Refusal(Reason.DAMAGED, "the voter cannot read its disk: " + e.getMessage());
    }
  }
}
