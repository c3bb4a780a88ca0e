package reach.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.ClusterStatus;
import reach.manifest.ManifestReader;
import reach.manifest.client.Administration;
import reach.question.GroupCall;

/// What producers, planners and operators do on a gateway. Each method runs on one of its threads,
/// and tells the invariants what it saw.
final class Clients {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final World world;
  private final Cluster cluster;
  private int batches;
  private long newestSeen;

  /// Whether the gateways keep sending batches and queries.
  boolean busy = true;

  int acknowledged;
  int answered;
  int refused;
  long slowestNanos;

  Clients(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  void startOn(SimNode gateway) {
    for (Consumer<SimNode> job :
        List.<Consumer<SimNode>>of(this::ingest, this::ingest, this::plan)) {
      SimProcess process = gateway.process;
      process.spawn(
          () -> {
            while (true) {
              process.pause(world.upToMillis(1_500));
              long start = world.nanos();
              try {
                if (busy) {
                  job.accept(gateway);
                }
              } catch (Refusal refusal) {
                expectTemporary(refusal);
                refused++;
              }
              slowestNanos = Math.max(slowestNanos, world.nanos() - start);
            }
          });
    }
  }

  private static void expectTemporary(Refusal refusal) {
    if (!refusal.reason().retryable() && refusal.reason() != Reason.SNAPSHOT_EXPIRED) {
      throw new AssertionError("a client was refused for good", refusal);
    }
  }

  int nextBatch() {
    return batches++;
  }

  long ingest(SimNode gateway) {
    int batch = nextBatch();
    byte[][] slices = new byte[cluster.groups()][];
    Arrays.fill(slices, FakeStore.slice(batch));
    long snapshot =
        gateway
            .writer
            .append(BlockParts.of(slices), ChangeRequest.PLAIN, gateway.process.after(TIMEOUT))
            .snapshot();
    newestSeen = Math.max(newestSeen, snapshot);
    acknowledged++;
    cluster.tell(invariant -> invariant.acknowledged(batch, snapshot));
    return snapshot;
  }

  ManifestReader.Head head(SimNode gateway) {
    long floor = newestSeen;
    ManifestReader.Head head = gateway.manifest.head(gateway.process.after(TIMEOUT));
    newestSeen = Math.max(newestSeen, head.snapshot());
    cluster.tell(invariant -> invariant.read(head, floor));
    return head;
  }

  /// Asks one group for the newest snapshot or a pinned one. Sometimes it asks a node that should
  /// not have the group at all.
  private void plan(SimNode gateway) {
    ManifestReader.Head head = head(gateway);
    long snapshot =
        world.chance(0.7)
            ? head.snapshot()
            : world.random.nextLong(head.horizon(), head.snapshot() + 1);
    int group = world.random.nextInt(cluster.groups());
    var candidates = new ArrayList<>(gateway.manifest.replicas(group));
    candidates.addFirst(
        world.anyOf(world.chance(0.3) ? gateway.manifest.layout().members() : candidates));
    var last = new Refusal(Reason.UNAVAILABLE, "no replica");
    for (Member replica : candidates) {
      try {
        query(gateway, replica, group, snapshot, Duration.ofMillis(500));
        return;
      } catch (Refusal refusal) {
        expectTemporary(refusal);
        last = refusal;
      }
    }
    throw last;
  }

  BitSet query(SimNode gateway, Member replica, int group, long snapshot, Duration timeout) {
    BitSet answer = ask(gateway, replica, group, snapshot, timeout);
    answered++;
    return answer;
  }

  BitSet ask(SimNode gateway, Member replica, int group, long snapshot, Duration timeout) {
    var deadline = gateway.process.after(timeout);
    var reply =
        gateway
            .host
            .transport()
            .call(replica.rpc(), GroupCall.METHOD, FakeStore.query(group, snapshot), deadline);
    BitSet answer = BitSet.valueOf(gateway.process.get(reply, deadline, "an answer"));
    cluster.tell(invariant -> invariant.answered(snapshot, answer));
    return answer;
  }

  ClusterStatus status(SimNode gateway) {
    long askedAt = world.nanos();
    ClusterStatus status =
        new Administration(gateway.manifest).status(gateway.process.after(TIMEOUT));
    cluster.tell(invariant -> invariant.reported(status, askedAt));
    return status;
  }
}
