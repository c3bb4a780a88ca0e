package reach.sim;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Layout;
import reach.manifest.ManifestReader;
import reach.manifest.Progress;

/// The promises that every simulated run is held to.
final class Invariants {
  private Invariants() {}

  static List<Invariant> all(World world, Cluster cluster) {
    return List.of(
        new AcknowledgedBatchesSurvive(),
        new SnapshotsNeverChange(),
        new ReadsNeverGoBack(),
        new EachSnapshotHasOneSpec(),
        new PinsLastTheirPeriod(world),
        new CommitsFollowThreeSyncs(cluster),
        new NoDomainHasEveryCopy(cluster),
        new NamedBlocksAreNeverDeleted(cluster),
        new TruncationLeavesThreeCopies(cluster),
        new HealthyMeansWhole(cluster));
  }

  /// The block or the spool that a command has added to the log.
  private static Optional<Block> added(Command command, Progress before, Progress after) {
    return switch (command) {
      case Command.Commit commit when after.snapshot() > before.snapshot() ->
          Optional.of(commit.block());
      case Command.CommitSpool spool when after.truncated() > before.truncated() ->
          Optional.of(spool.block());
      default -> Optional.empty();
    };
  }

  static final class AcknowledgedBatchesSurvive implements Invariant {
    private final Map<Integer, Long> snapshots = new TreeMap<>();

    @Override
    public void acknowledged(int batch, long snapshot) {
      snapshots.put(batch, snapshot);
    }

    @Override
    public void answered(long snapshot, BitSet batches) {
      snapshots.forEach(
          (batch, at) ->
              check(
                  at > snapshot || batches.get(batch),
                  "a snapshot lacks a batch",
                  snapshot,
                  batch));
    }
  }

  /// Every batch has pairs in every group, so all groups must give the same answer too.
  static final class SnapshotsNeverChange implements Invariant {
    private final TreeMap<Long, BitSet> seen = new TreeMap<>();

    @Override
    public void answered(long snapshot, BitSet batches) {
      var older = seen.floorEntry(snapshot);
      var newer = seen.ceilingEntry(snapshot);
      check(older == null || within(older.getValue(), batches), "a batch vanished", snapshot);
      check(newer == null || within(batches, newer.getValue()), "a batch came early", snapshot);
      seen.put(snapshot, batches);
    }

    private static boolean within(BitSet part, BitSet whole) {
      var extra = (BitSet) part.clone();
      extra.andNot(whole);
      return extra.isEmpty();
    }
  }

  static final class ReadsNeverGoBack implements Invariant {
    @Override
    public void read(ManifestReader.Head head, long floor) {
      check(head.snapshot() >= floor, "a read is stale", head.snapshot(), floor);
    }
  }

  static final class EachSnapshotHasOneSpec implements Invariant {
    private final Map<Long, ManifestReader.ActiveSpec> specs = new HashMap<>();

    @Override
    public void read(ManifestReader.Head head, long floor) {
      for (long at : List.of(head.horizon(), floor, head.snapshot())) {
        if (at >= head.horizon()) {
          var first = specs.computeIfAbsent(at, head::specAt);
          check(first.equals(head.specAt(at)), "a snapshot changed its spec", at);
        }
      }
    }
  }

  static final class PinsLastTheirPeriod implements Invariant {
    private final World world;
    private final Map<Long, Long> madeAtNanos = new HashMap<>();

    PinsLastTheirPeriod(World world) {
      this.world = world;
    }

    @Override
    public void applied(Command command, Progress before, Progress after) {
      madeAtNanos.putIfAbsent(after.snapshot(), world.nanos());
      // Recording a loss ends every pin.
      if (after.horizon() > before.horizon() && !(command instanceof Command.RecordLoss)) {
        long age = world.nanos() - madeAtNanos.get(after.horizon());
        check(age >= Cluster.PIN_SECONDS * 1_000_000_000L, "a pin expired early", after, age);
      }
    }
  }

  static final class CommitsFollowThreeSyncs implements Invariant {
    private final Cluster cluster;
    private final Set<BlockId> committed = new HashSet<>();

    CommitsFollowThreeSyncs(Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public void applied(Command command, Progress before, Progress after) {
      for (Block block : added(command, before, after).stream().toList()) {
        check(committed.add(block.id()), "a block is committed twice", block);
        check(Set.copyOf(block.holders()).size() >= Layout.COPIES, "too few holders", block);
        Path file = SimNode.LOG.resolve(block.id().toString());
        for (SimNode node : cluster.named(block.holders())) {
          check(
              node.volume.isDurable(file) || node.harmedFiles.contains(file),
              "a holder has no durable copy",
              node,
              block);
        }
      }
    }
  }

  /// Where a role spans three failure domains, no block is committed, and none is truncated, on the
  /// word of one. [CommitsFollowThreeSyncs] and [TruncationLeavesThreeCopies] look at the disks.
  static final class NoDomainHasEveryCopy implements Invariant {
    private final Cluster cluster;

    NoDomainHasEveryCopy(Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public void applied(Command command, Progress before, Progress after) {
      added(command, before, after)
          .ifPresent(block -> checkSpread(Role.LOG, cluster.named(block.holders()), block));
      if (command instanceof Command.ReleaseBlocks) {
        cluster.raft.truth.state().kept().blocks().stream()
            .filter(Block::addsPairs)
            .forEach(block -> checkSpread(Role.LOG, cluster.named(block.holders()), block));
      }
      if (after.truncated() > before.truncated()) {
        for (int group : cluster.servedGroups()) {
          checkSpread(Role.SHARD, cluster.holders(group), "group " + group);
        }
      }
    }

    private void checkSpread(Role role, List<SimNode> holders, Object data) {
      check(
          domains(holders.stream().map(node -> node.member)) > 1
              || domains(cluster.raft.truth.layout().ring(role).stream()) < 3,
          "one domain has every copy",
          data,
          holders);
    }

    private static long domains(Stream<Member> nodes) {
      return nodes.map(Member::domain).distinct().count();
    }
  }

  static final class NamedBlocksAreNeverDeleted implements Invariant {
    private final Cluster cluster;

    NamedBlocksAreNeverDeleted(Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public void deleting(SimNode node, Path path) {
      var id = BlockId.parse(path.getFileName().toString());
      if (id.isPresent()) {
        var blocks = cluster.raft.truth.state().kept().blocks();
        check(blocks.stream().noneMatch(b -> b.id().equals(id.get())), "deleted", node, path);
      }
    }
  }

  /// No protocol can know of harm to a disk before its node has restarted or read the file, so such
  /// a node is excused.
  static final class TruncationLeavesThreeCopies implements Invariant {
    private final Cluster cluster;
    private final Map<Integer, Long> floors = new HashMap<>();

    TruncationLeavesThreeCopies(Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public void applied(Command command, Progress before, Progress after) {
      if (after.truncated() == before.truncated() && after.keptAfter() == before.keptAfter()) {
        return;
      }
      for (int group : cluster.servedGroups()) {
        long floor = cluster.raft.truth.state().floor(group);
        long earlier = floors.getOrDefault(group, 0L);
        floors.put(group, floor);
        check(floor >= earlier, "a group's floor fell", group, after);
        if (floor == earlier) {
          continue;
        }
        List<SimNode> holders = cluster.holders(group);
        check(holders.size() == Layout.COPIES, "too few holders", holders);
        for (SimNode node : holders) {
          check(
              node.harmUnannounced || node.durableSnapshot(group) >= floor,
              "a holder lacks truncated blocks",
              node,
              group,
              after);
        }
      }
    }
  }

  /// Only harm that was done under a running process, or after the question, may go unreported.
  static final class HealthyMeansWhole implements Invariant {
    private final Cluster cluster;

    HealthyMeansWhole(Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public void reported(ClusterStatus status, long askedAtNanos) {
      if (!status.healthy()) {
        return;
      }
      for (ClusterStatus.Node described : status.nodes()) {
        SimNode node = cluster.node(described.name());
        if (described.drained() || node.diedAtNanos >= askedAtNanos) {
          continue;
        }
        check(node.isAlive(), "healthy with a dead node", node);
        for (int group : cluster.servedGroups()) {
          check(
              !cluster.holders(group).contains(node)
                  || node.harmedSinceStart
                  || node.durableSnapshot(group) >= status.truncated(),
              "healthy with a missing replica",
              node,
              group);
        }
      }
    }
  }
}
