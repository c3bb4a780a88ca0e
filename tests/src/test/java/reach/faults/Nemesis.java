package reach.faults;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;

/// Injects one [Mishap] at a time, heals it, and waits until the cluster is whole again.
final class Nemesis {
  static final Duration CALM = Duration.ofSeconds(2);

  private interface Injection {
    void inject() throws Exception;
  }

  private final LocalCluster cluster;
  private final Workload workload;
  private final SplittableRandom seeds;
  private final DiskFaults disks;
  private final SlowFaults slow;
  private final GreyFaults grey;
  private final List<String> added = new ArrayList<>();
  private final List<String> drained = new ArrayList<>();
  private final Map<String, Integer> solvers = new HashMap<>();

  /// The one that a roll starts from. The other has the next solver.
  private String firstBuild = LocalCluster.LAUNCHER;

  private int firstSolver;
  private Dice dice;
  private int sleepers;

  Nemesis(LocalCluster cluster, Workload workload, long seed) {
    this.cluster = cluster;
    this.workload = workload;
    seeds = new SplittableRandom(seed);
    disks = new DiskFaults(cluster);
    slow = new SlowFaults(cluster);
    grey = new GreyFaults(cluster, workload);
    dice = new Dice(cluster, drained, seeds.split());
  }

  /// Deals from a shuffled deck of these mishaps, again and again, until the time is up.
  void playFor(Duration duration, List<Mishap> mishaps) throws Exception {
    long deadline = System.nanoTime() + duration.toNanos();
    List<Mishap> deck = new ArrayList<>();
    while (System.nanoTime() - deadline < 0) {
      if (deck.isEmpty()) {
        deck.addAll(mishaps);
        Collections.shuffle(deck, new Random(seeds.nextLong()));
      }
      play(deck.removeLast());
    }
  }

  void play(Mishap mishap) throws Exception {
    play(mishap.toString(), mishap.unnoticeable(), () -> inject(mishap));
  }

  /// Stops every node, and starts them on this checkout's build.
  void upgrade() throws Exception {
    play(
        "UPGRADE",
        false,
        () -> {
          cluster.useBuild(LocalCluster.LAUNCHER);
          cluster.killAll();
          workload.history().add(new Event.Upgrade(workload.history().now()));
        });
  }

  /// Restarts nodes on a build, one at a time.
  void roll(String launcher, List<String> nodes) throws Exception {
    if (solvers.isEmpty()) {
      String spec = cluster.urls().getFirst() + "/v1/sketch-specs/current";
      firstSolver = cluster.http().get(spec).required("solver").asInt();
    }
    cluster.useBuild(launcher);
    for (String node : nodes) {
      recordSolvers(List.of());
      play(
          "ROLL",
          true,
          () -> {
            recordSolvers(List.of(node));
            cluster.kill(dice.victim(node));
          });
      solvers.put(node, firstSolver + (launcher.equals(firstBuild) ? 0 : 1));
    }
    recordSolvers(List.of());
  }

  private void recordSolvers(List<String> restarting) {
    Map<String, Integer> byUrl =
        cluster.withRole("gateway").stream()
            .filter(node -> !restarting.contains(node))
            .collect(toMap(cluster::url, node -> solvers.getOrDefault(node, firstSolver)));
    workload.history().add(new Event.Solvers(workload.history().now(), byUrl));
  }

  /// Moves the cluster to the formats of the build that all its nodes run.
  void raiseLevel() throws Exception {
    play("RAISE_LEVEL", true, () -> cluster.command("/v1/upgrade", Map.of()));
  }

  /// Rolls to the next release, back, and forward again with a mishap after each node.
  void rollingUpgrade(String first, String next, List<Mishap> mishaps) throws Exception {
    long start = workload.history().now();
    firstBuild = first;
    roll(next, cluster.names());
    roll(first, cluster.names());
    for (String node : cluster.names()) {
      roll(next, List.of(node));
      playInARoll(mishaps.get(seeds.nextInt(mishaps.size())));
    }
    raiseLevel();
    workload.history().add(new Event.Roll(start, workload.history().now()));
  }

  /// A gateway that the mishap restarts comes back on the next release, ahead of its turn.
  private void playInARoll(Mishap mishap) throws Exception {
    List<String> killed = new ArrayList<>();
    cluster.beforeKill(
        node -> {
          if (solvers.replace(node, firstSolver, firstSolver + 1)) {
            killed.add(node);
            recordSolvers(killed);
          }
        });
    play(mishap);
    cluster.beforeKill(_ -> {});
    recordSolvers(List.of());
  }

  void replaceVoter(VoterFaults.Twist twist) throws Exception {
    play(
        "REPLACE_VOTER " + twist,
        twist.unnoticeable(),
        () -> new VoterFaults(cluster, disks).replace(dice, twist));
  }

  void deliverRaftLate() throws Exception {
    play("LATE_RAFT", false, () -> new VoterFaults(cluster, disks).deliverLate(dice));
  }

  private void play(String title, boolean unnoticeable, Injection injection) throws Exception {
    Thread.sleep(CALM);
    // A stream for each mishap, so that its draws do not depend on how earlier ones went.
    dice = new Dice(cluster, drained, seeds.split());
    History history = workload.history();
    long start = history.now();
    try {
      injection.inject();
      cluster.up();
    } finally {
      String name = (title + " " + dice).strip();
      history.add(new Event.Fault(name, start, history.now(), unnoticeable, dice.urls()));
      for (String node : cluster.takeCrashes()) {
        history.add(new Event.Stuck(node + " stopped by itself in or before " + name));
      }
      cluster.log("%s ended at %.1f s".formatted(name, history.now() / 1e6));
    }
  }

  private void inject(Mishap mishap) throws Exception {
    switch (mishap) {
      case KILL_ONE -> killAndHold(dice.any());
      case KILL_LEADER -> killAndHold(dice.leader());
      case PAUSE_ONE -> pauseAndHold(dice.any());
      case PAUSE_LEADER -> pauseAndHold(dice.leader());
      case KILL_TWO -> killAndHold(dice.leader(), dice.any());
      case KILL_ALL -> disks.killAll(dice);
      case RESTART_WITHOUT_ONE -> {
        cluster.killAll();
        cluster.isolate(List.of(disks.suspectOrAny(dice)));
        cluster.startFor(Duration.ZERO);
        workload.demandProgress();
        cluster.network().heal(false);
      }
      case CRASH_LOOP -> disks.crashLoop(dice);
      case LONG_DEATH -> {
        cluster.kill(dice.any());
        Thread.sleep(LocalCluster.DEAD_AFTER.multipliedBy(2));
      }
      case PARTITION, ONE_WAY_PARTITION -> partition(mishap == Mishap.PARTITION);
      case FLAKY_LINKS -> flakyLinks();
      case OLD_DISK -> disks.oldDisk(dice);
      case EMPTY_DISK -> disks.replaceDisks(disks.suspectOrAny(dice));
      case TWO_EMPTY_DISKS -> disks.replaceDisks(disks.suspectOrAny(dice), dice.any());
      case DAMAGED_FILES, SILENT_DAMAGE -> disks.damage(dice, mishap == Mishap.SILENT_DAMAGE);
      case FORGETFUL_VOTER -> disks.forgetfulVoter(dice);
      case TWO_FORGETFUL_VOTERS -> disks.twoForgetfulVoters(dice);
      case OLD_CATALOG -> disks.oldCatalog(dice);
      case FULL_DISK -> disks.fullDisk(dice);
      case POWER_LOSS -> disks.powerLoss(dice, dice.any());
      case POWER_LOSS_EVERYWHERE -> disks.powerLoss(dice, cluster.names().toArray(String[]::new));
      case ROLLOUT -> rollout();
      case ADD_NODE -> added.add(dice.victim(cluster.addNode()));
      case DRAIN_NODE -> {
        String node = dice.victim(added.isEmpty() ? cluster.addNode() : added.removeFirst());
        cluster.drain(node);
        drained.add(node);
        Thread.sleep(dice.random().nextInt(1_000));
        cluster.kill(dice.any());
      }
      case SKEW -> {
        disks.replaceDisks(disks.suspectOrAny(dice));
        cluster.startFor(Duration.ZERO);
        workload.skew();
      }
      case FAR_BEHIND -> farBehind();
      case SLOW_LINK -> slow.slowLink(dice.any());
      case SLOW_LEADER_LINK -> slow.slowLeaderLink(dice);
      case SLOW_LEADER_DISK -> slow.slowLeaderDisk(dice);
      case LEADER_CUT_FROM_GATEWAYS -> slow.leaderCutFromGateways(dice);
      case SLOW_EVERYWHERE -> slow.slowEverywhere(dice);
      case GATEWAY_PARTITION -> slow.gatewayPartition(dice);
      case NETWORK_OUTAGE -> grey.networkOutage();
      case DROPPED_PACKETS -> grey.droppedPackets(dice);
      case LOSSY_NETWORK -> grey.lossyNetwork(dice);
      case BLOCKED_CALLS -> grey.blockedCalls(dice, dice.any());
      case BLOCKED_LEADER -> grey.blockedCalls(dice, dice.leader());
      case ONLY_RAFT_REACHES_LEADER -> grey.onlyRaftReachesLeader(dice);
      case LEADER_MISSES_ONE -> grey.leaderMissesOne(dice);
      case SHARDS_APART -> grey.shardsApart(dice);
      case DEPUTIES_CUT_OFF -> grey.deputiesCutOff(dice);
      case THIN_LINK -> grey.thinLink(dice);
      case HUNG_DISK, FAILING_DISK -> grey.badDisk(dice, mishap == Mishap.HUNG_DISK);
      case LOST_SPOOLS -> disks.lostSpools(dice);
      case LOST_WITNESSES -> disks.lostWitnesses(dice);
      case LOSE_SLOW_DOMAIN -> new DomainFaults(cluster, workload, disks).loseSlowDomain(dice);
      case THIN_DOMAIN_LINKS -> new DomainFaults(cluster, workload, disks).thinLinks(dice);
      case OVERLOAD -> workload.overload(Duration.ofSeconds(10));
      case FLOOD -> workload.flood();
    }
  }

  private void killAndHold(String... nodes) throws Exception {
    cluster.kill(nodes);
    dice.hold();
  }

  private void pauseAndHold(String node) throws Exception {
    cluster.pause(node);
    dice.hold();
    cluster.resume(node);
  }

  private void farBehind() throws Exception {
    List<String> gateways = new ArrayList<>(cluster.withRole("gateway"));
    // In turn and from the last, since the first has nobody to borrow from.
    String sleeper = dice.victim(gateways.remove(Math.floorMod(--sleepers, gateways.size())));
    cluster.pause(sleeper);
    workload.bulkLoad(cluster.url(dice.oneOf(gateways)));
    cluster.resume(sleeper);
    cluster.up();
    String metrics = cluster.http().text(cluster.url(sleeper) + "/metrics");
    metrics.lines().filter(l -> l.startsWith("reach_sizes_advances")).forEach(cluster::log);
  }

  private void partition(boolean bothWays) throws Exception {
    List<String> few =
        new ArrayList<>(List.of(dice.random().nextBoolean() ? dice.leader() : dice.any()));
    if (dice.random().nextBoolean()) {
      few.add(dice.any());
    }
    boolean outward = dice.random().nextBoolean();
    if (bothWays || outward) {
      cluster.network().cut(few, cluster.others(few));
    }
    if (bothWays || !outward) {
      cluster.network().cut(cluster.others(few), few);
    }
    dice.describe(bothWays ? "" : outward ? "mute" : "deaf");
    dice.hold();
    cluster.network().heal(dice.random().nextBoolean());
  }

  private void flakyLinks() throws Exception {
    List<String> names = cluster.names();
    for (int round = 0; round < 5; round++) {
      for (int link = 0; link < names.size(); link++) {
        cluster.network().cut(List.of(dice.oneOf(names)), List.of(dice.oneOf(names)));
      }
      Thread.sleep(dice.random().nextInt(500, 3_000));
      cluster.network().heal(dice.random().nextBoolean());
    }
  }

  private void rollout() throws Exception {
    Map<String, Integer> spec =
        Map.of(
            "seed", dice.random().nextInt(1_000_000),
            "covered_households", dice.oneOf(List.of(10_000, 20_000, 40_000)),
            "sketch_pairs", dice.oneOf(List.of(20_000, 100_000, 500_000)),
            "degree_cap", dice.oneOf(List.of(2, 4, 12)));
    cluster.log("rolling out " + spec);
    String leader = dice.random().nextBoolean() ? dice.leader() : null;
    cluster.command("/v1/sketch-specs", spec);
    if (leader != null) {
      cluster.kill(leader);
    }
  }
}
