package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.Command;
import reach.manifest.Skip;
import reach.manifest.Spool;

/// Draws faults at random, then heals the cluster and demands progress.
///
/// Three copies survive two losses, so at most two faults destroy data between one moment of full
/// health and the next. All other faults are unlimited.
final class Nemesis {
  private static final Duration CHAOS = Duration.ofSeconds(90);
  private static final int MAX_LOSSES = 2;
  private static final int MAX_NODES = 9;
  private static final int ERAS = 4;

  private enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    PAUSE,
    ISOLATE,
    ONE_WAY_CUTS,
    HEAL,
    ELECTION,
    EMPTY_DISK,
    BACKUP,
    OLD_DISK,
    CORRUPTION,
    SWAPPED_FILES,
    FULL_DISK,
    FAILING_DISK,
    ADD_NODE,
    DRAIN,
    ROLLOUT,
    CALM
  }

  private final Cluster cluster;
  private final World world;
  private final Map<String, Volume> backups = new HashMap<>();
  private int losses;

  private Nemesis(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  static void run(Cluster cluster) {
    strikeAndHeal(cluster, 0);
    cluster.demandProgress();
  }

  static void strikeAndHeal(Cluster cluster, long sinceNanos) {
    var nemesis = new Nemesis(cluster);
    nemesis.strike(sinceNanos);
    nemesis.heal();
  }

  /// The same while one replica stays away and no copy gets anywhere, so that spools are written
  /// throughout. Some of the losses are aimed at them.
  static void runWithSpools(Cluster cluster) {
    var nemesis = new Nemesis(cluster);
    cluster.awaitHealthy();
    cluster.awaitTruncation();
    cluster.network.slowness.put("shard.acquire", Duration.ofMinutes(1));
    cluster.holders(0).stream()
        .filter(node -> !cluster.voters().contains(node))
        .findFirst()
        .ifPresent(SimNode::kill);
    cluster.await("a spool", () -> cluster.progress().spooledAfter() != null);
    cluster.later(cluster.world.upToMillis(30_000), nemesis::harmSpools);
    nemesis.strike(cluster.world.nanos());
    cluster.network.slowness.clear();
    nemesis.heal();
    cluster.demandProgress();
  }

  private void harmSpools() {
    List<Spool> spools = cluster.raft.truth.state().spools().all();
    if (spools.isEmpty()) {
      return;
    }
    Block block = world.anyOf(spools).block();
    Path file = SimNode.LOG.resolve(block.id().toString());
    for (SimNode holder : cluster.named(block.holders())) {
      if (world.chance(0.5)) {
        lose(() -> restartAfter(holder, () -> holder.replaceDisk(new Volume())));
      } else if (holder.volume.find(file) != null) {
        lose(() -> holder.corrupt(file));
      }
    }
  }

  /// The same in a cluster with a name, whose numbers skip at its first change and at each loss.
  static void runWithSkips(Cluster cluster) {
    withSkips(cluster, Nemesis::run);
  }

  static void withSkips(Cluster cluster, Consumer<Cluster> script) {
    World world = cluster.world;
    cluster.raft.era = 1;
    cluster.raft.commit(new Command.Found("history " + world.random.nextLong()));
    cluster.spawn(
        () -> {
          for (int i = 0; i < ERAS; i++) {
            cluster.pass(world.upToMillis((int) CHAOS.toMillis() / ERAS));
            long ended = cluster.raft.era++;
            if (world.chance(0.6)) {
              cluster.raft.commit(new Command.RecordLoss(ended));
            }
          }
        });
    script.accept(cluster);
    assertThat(cluster.progress().snapshot()).isGreaterThan(Skip.SHORTEST);
    assertThat(cluster.raft.truth.layout().view().lostEras()).doesNotContain(0L, cluster.raft.era);
  }

  /// Each run leaves out some kinds of fault, so that the others come thicker.
  private void strike(long sinceNanos) {
    var faults = new ArrayList<>(List.of(Fault.values()));
    faults.removeIf(fault -> fault != Fault.CALM && world.chance(0.4));
    cluster.network.hostility = world.anyOf(List.of(0.0, 0.002, 0.02));
    cluster.raft.hostility = world.anyOf(List.of(0.0, 0.01, 0.05));
    while (world.nanos() - sinceNanos < CHAOS.toNanos()) {
      cluster.pass(world.upToMillis(4_000));
      try {
        inject(world.anyOf(faults), world.anyOf(cluster.nodes));
      } catch (Refusal refusal) {
        world.note("an operator is refused: " + refusal.detail());
      }
    }
  }

  private void inject(Fault fault, SimNode node) {
    world.note(fault + " " + node);
    switch (fault) {
      case KILL -> restartAfter(node, node::kill);
      case POWER_LOSS -> restartAfter(node, node::losePower);
      case POWER_LOSS_EVERYWHERE -> cluster.nodes.forEach(all -> restartAfter(all, all::losePower));
      case PAUSE -> node.process.freeze(outage());
      case ISOLATE -> cut(node, 1, 1);
      case ONE_WAY_CUTS -> cut(node, world.random.nextDouble(), world.random.nextDouble() / 4);
      case HEAL -> cluster.network.heal();
      case ELECTION -> cluster.raft.elect();
      case EMPTY_DISK -> lose(() -> restartAfter(node, () -> node.replaceDisk(new Volume())));
      case BACKUP -> cluster.nodes.forEach(n -> backups.put("" + n, n.volume.durablePart()));
      case OLD_DISK -> {
        Volume old = backups.getOrDefault("" + node, new Volume()).durablePart();
        lose(() -> restartAfter(node, () -> node.replaceDisk(old)));
      }
      case CORRUPTION -> lose(() -> someFiles(node, 5).forEach(node::corrupt));
      case SWAPPED_FILES -> {
        List<Path> files = someFiles(node, 2);
        if (files.size() == 2) {
          lose(() -> node.swap(files.getFirst(), files.getLast()));
        }
      }
      case FULL_DISK -> {
        node.volume.full = true;
        cluster.later(outage(), () -> node.volume.full = false);
      }
      case FAILING_DISK -> {
        node.volume.failing = true;
        cluster.later(outage(), () -> node.volume.failing = false);
      }
      case ADD_NODE -> {
        if (cluster.nodes.size() < MAX_NODES) {
          cluster.addNode();
        }
      }
      case DRAIN -> Operator.drain(cluster, node);
      case ROLLOUT -> Operator.rollOut(cluster, world.random.nextLong());
      case CALM -> calm();
    }
  }

  /// Mostly brief, sometimes past the time after which a node is dead or a block is barred.
  private Duration outage() {
    return world.upToMillis(world.anyOf(List.of(100, 3_000, 3_000, 10_000, 30_000, 80_000)));
  }

  private void restartAfter(SimNode node, Runnable fault) {
    fault.run();
    cluster.later(world.chance(0.7) ? world.upToMillis(2_000) : outage(), () -> revive(node));
  }

  private static void revive(SimNode node) {
    if (!node.isAlive()) {
      node.start();
    }
  }

  private void cut(SimNode node, double outgoing, double incoming) {
    for (SimNode other : cluster.nodes) {
      if (!other.equals(node) && world.chance(outgoing)) {
        cluster.network.cut("" + node, "" + other);
      }
      if (!other.equals(node) && world.chance(incoming)) {
        cluster.network.cut("" + other, "" + node);
      }
    }
    cluster.later(outage(), cluster.network::heal);
  }

  private List<Path> someFiles(SimNode node, int most) {
    var all =
        List.copyOf(node.volume.files(world.chance(0.5) ? SimNode.DATA : SimNode.SHARDS).keySet());
    return all.isEmpty()
        ? all
        : Stream.generate(() -> world.anyOf(all)).limit(most).distinct().toList();
  }

  private void lose(Runnable fault) {
    if (losses < MAX_LOSSES) {
      losses++;
      fault.run();
    }
  }

  private void calm() {
    cluster.pass(world.upToMillis(5_000));
    boolean noHiddenDamage =
        cluster.nodes.stream()
            .flatMap(node -> node.volume.files(SimNode.DATA).values().stream())
            .noneMatch(file -> file.corrupted);
    if (cluster.status().healthy() && noHiddenDamage) {
      world.note("healthy");
      losses = 0;
    }
  }

  private void heal() {
    world.note("healing");
    cluster.network.heal();
    cluster.network.hostility = 0;
    cluster.raft.hostility = 0;
    for (SimNode node : cluster.nodes) {
      node.volume.full = false;
      node.volume.failing = false;
      revive(node);
      node.process.freeze(Duration.ZERO);
    }
  }
}
