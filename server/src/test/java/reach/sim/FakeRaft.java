package reach.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.DeputyCalls;
import reach.runtime.Host;
import reach.runtime.Versioned;

/// Stands in for the catalog: linearizable, but a command may be applied again much later, or long
/// after its sender gave up. A deposed leader keeps its old state and goes on believing that it
/// leads. A new leader starts from a checkpoint, and must then agree with a machine that never did.
final class FakeRaft {
  static final String SUBMIT = "sim.submit";
  private static final Duration ATTEMPT = Duration.ofSeconds(1);

  private final World world;
  private final Cluster cluster;
  final ManifestMachine truth;
  private SimNode leader;
  private long noElectionUntilNanos;

  /// Commands are committed in this era.
  long era;

  /// The chance that a command is repeated later, and also that it is only applied later.
  double hostility;

  /// Commands that this accepts are held back until [#release].
  Predicate<Command> holding = _ -> false;

  private final List<byte[]> held = new ArrayList<>();

  FakeRaft(World world, Cluster cluster, ManifestMachine truth) {
    this.world = world;
    this.cluster = cluster;
    this.truth = truth;
    world.schedule(Duration.ZERO, this::watchLeader);
  }

  SimNode leader() {
    return leader;
  }

  private void watchLeader() {
    boolean due = leader == null || !canLead(leader) || leader.leadsUntilNanos != Long.MAX_VALUE;
    if (due && world.nanos() >= noElectionUntilNanos) {
      elect();
    }
    world.schedule(Duration.ofMillis(500), this::watchLeader);
  }

  void putOffElections(Duration duration) {
    noElectionUntilNanos = world.nanos() + duration.toNanos();
  }

  void elect() {
    if (leader != null) {
      leader.leadsUntilNanos = world.nanos() + world.upToMillis(8_000).toNanos();
    }
    var candidates = cluster.voters().stream().filter(this::canLead).toList();
    leader = candidates.isEmpty() ? null : world.anyOf(candidates);
    if (leader != null) {
      leader.machine.restore(truth.save());
      leader.leadsUntilNanos = Long.MAX_VALUE;
      world.note(leader + " leads");
    }
  }

  private boolean canLead(SimNode voter) {
    long reached =
        cluster.voters().stream()
            .filter(other -> other.isRunning() && cluster.linked(voter, other))
            .count();
    return voter.isRunning() && 2 * reached > cluster.voters().size();
  }

  void serve(SimNode voter, Host host) {
    host.transport()
        .serve(
            SUBMIT,
            (request, _) -> {
              if (!voter.equals(leader) || voter.leadsUntilNanos != Long.MAX_VALUE) {
                throw new Refusal(Reason.UNAVAILABLE, voter + " does not lead");
              }
              return submit(request);
            });
  }

  private byte[] submit(byte[] request) {
    if (holding.test(Versioned.read(request, Envelope.class).command())) {
      held.add(request);
      throw new Refusal(Reason.UNAVAILABLE, "the commit is held up");
    }
    if (world.chance(2 * hostility)) {
      world.schedule(world.upToMillis(world.chance(0.3) ? 90_000 : 5_000), () -> apply(request));
      if (world.chance(0.5)) {
        throw new Refusal(Reason.UNAVAILABLE, "the commit is slow");
      }
    }
    return apply(request);
  }

  int heldCommands() {
    return held.size();
  }

  /// Applies the held commands now, however old they are.
  void release() {
    held.forEach(this::apply);
    held.clear();
  }

  /// Commits a command that only the real catalog sends.
  void commit(Command command) {
    apply(Versioned.write(new Envelope(0, command)));
  }

  private byte[] apply(byte[] sent) {
    Envelope envelope = cluster.bug.rewrite(Versioned.read(sent, Envelope.class), truth.progress());
    byte[] request = Versioned.write(envelope);
    var before = truth.progress();
    truth.enter(era);
    if (leader != null) {
      leader.machine.enter(era);
    }
    byte[] outcome = truth.apply(request);
    if (leader != null
        && leader.leadsUntilNanos == Long.MAX_VALUE
        && !Arrays.equals(outcome, leader.machine.apply(request))) {
      throw new AssertionError("a restored manifest disagrees on " + envelope);
    }
    cluster.applied(envelope.command(), before, truth.progress());
    return outcome;
  }

  Catalog client(Host host) {
    var deputies = new DeputyCalls(host.config(), host.hedger());
    return new Catalog() {
      @Override
      public byte[] submit(byte[] command, Deadline deadline) {
        while (true) {
          deadline.check("the catalog");
          try {
            var to = (leader == null ? cluster.voters().getFirst() : leader).member.rpc();
            var reply = host.transport().call(to, SUBMIT, command, deadline.atMost(ATTEMPT));
            byte[] outcome = host.scheduler().get(reply, deadline, "the catalog");
            deputies.noteClusterRuns();
            return outcome;
          } catch (Refusal retryable) {
            host.scheduler().pause(Duration.ofMillis(200));
          }
        }
      }

      @Override
      public long appendNames(byte[] entry, Deadline deadline) {
        throw new AssertionError("replication does not use names");
      }

      @Override
      public List<byte[]> readNames(long from, Deadline deadline) {
        throw new AssertionError("replication does not use names");
      }

      @Override
      public long nameLogLength(Deadline deadline) {
        throw new AssertionError("replication does not use names");
      }
    };
  }
}
