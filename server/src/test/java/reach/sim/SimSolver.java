package reach.sim;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.ManifestReader.Head;
import reach.question.Step;
import reach.stream.Follower;
import reach.stream.LocalReplicas;
import reach.stream.StepServer;
import reach.stream.StreamRoutes;

/// A gateway's end of the stream. It rebuilds each snapshot's set of batches from the steps, and
/// shows it to the invariants like any answer. It checks that each step has every group's sums
/// exactly once.
final class SimSolver implements Follower.State {
  private final Cluster cluster;
  private final SimNode gateway;
  private final SimProcess process;
  final Follower follower;
  private BitSet batches = new BitSet();
  private int blinking;

  long snapshot = -1;
  int leaps;
  long batchesSeen;

  SimSolver(Cluster cluster, SimNode gateway) {
    this.cluster = cluster;
    this.gateway = gateway;
    process = gateway.process;
    var routes =
        new StreamRoutes(
            gateway.manifest.layout().sets(),
            gateway.manifest,
            gateway.host.hedger(),
            gateway.member.name());
    if (!gateway.member.has(Role.SHARD)) {
      StepServer.start(routes, LocalReplicas.NONE);
    }
    follower = new Follower(routes, gateway.manifest, this);
    follower.start();
  }

  @Override
  public void advance(List<Step> steps, Head head) {
    if (cluster.clients.busy && cluster.world.chance(0.02)) {
      throw new Refusal(Reason.UNAVAILABLE, "the dictionary lags");
    }
    for (Step step : steps) {
      check(step.snapshot() == ++snapshot, "a step is out of order");
      check(head.specs().getFirst().sinceSnapshot() <= snapshot, "a step has no spec");
      // The invariants compare this spec with every other read's for the same snapshot.
      var claimed = new Head(snapshot, head.horizon(), head.specs());
      cluster.tell(invariant -> invariant.read(claimed, step.snapshot()));
      take(step);
      BitSet copy = (BitSet) batches.clone();
      cluster.tell(invariant -> invariant.answered(step.snapshot(), copy));
    }
  }

  private void take(Step step) {
    var added = new BitSet();
    step.sums()
        .forEach(
            (segment, count) -> {
              if (segment == FakeStore.BLINKING) {
                blinking += count;
              } else {
                check(
                    count == (1 << cluster.groups()) - 1, "a step lacks a group, or has one twice");
                added.set(segment - 1);
              }
            });
    check(!added.intersects(batches), "a batch was added twice");
    batches.or(added);
    check(blinking == blinkingSize(), "a removal was lost or repeated");
    batchesSeen += added.cardinality();
  }

  private long blinkingSize() {
    return cluster.groups() * (batches.cardinality() % 2L);
  }

  @Override
  public long leap() {
    Head head = gateway.manifest.head(process.after(Duration.ofSeconds(5)));
    int group = cluster.world.random.nextInt(cluster.groups());
    Member replica = cluster.world.anyOf(gateway.manifest.replicas(group));
    BitSet answer =
        cluster.clients.ask(gateway, replica, group, head.snapshot(), Duration.ofSeconds(1));
    batches = (BitSet) answer.clone();
    snapshot = head.snapshot();
    blinking = (int) blinkingSize();
    follower.want(head);
    leaps++;
    return snapshot;
  }

  private void check(boolean holds, String otherwise) {
    if (!holds) {
      cluster.world.fail(new AssertionError(otherwise + " at " + gateway + ", step " + snapshot));
    }
  }
}
