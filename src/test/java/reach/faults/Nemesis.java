package reach.faults;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// Injects one [Mishap] at a time, heals it, and waits until the cluster is whole again.
///
/// Damage can lie unnoticed for any time, so the node that was last damaged stays a *suspect* until
/// its disk is emptied. Disk faults go to the suspect first; no three copies are ever bad at once.
final class Nemesis {
  private static final Duration CALM = Duration.ofSeconds(2);

  private final LocalCluster cluster;
  private final Workload workload;
  private final SplittableRandom seeds;
  private final Set<String> victims = new LinkedHashSet<>();
  private final List<String> added = new ArrayList<>();
  private final List<String> drained = new ArrayList<>();
  private SplittableRandom random;
  private @Nullable String suspect;
  private String detail = "";

  Nemesis(LocalCluster cluster, Workload workload, long seed) {
    this.cluster = cluster;
    this.workload = workload;
    seeds = new SplittableRandom(seed);
    random = seeds.split();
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
    Thread.sleep(CALM);
    // A stream for each mishap, so that its draws do not depend on how earlier ones went.
    random = seeds.split();
    victims.clear();
    detail = "";
    History history = workload.history();
    long start = history.now();
    try {
      inject(mishap);
      cluster.up();
    } finally {
      String name = (mishap + " " + String.join(",", victims) + " " + detail).strip();
      List<String> urls = victims.stream().map(cluster::url).toList();
      history.add(new Event.Fault(name, start, history.now(), mishap.unnoticeable(), urls));
      for (String node : cluster.takeCrashes()) {
        history.add(new Event.Stuck(node + " stopped by itself in or before " + name));
      }
      cluster.log("%s ended at %.1f s".formatted(name, history.now() / 1e6));
    }
  }

  private void inject(Mishap mishap) throws Exception {
    switch (mishap) {
      case KILL_ONE -> killAndHold(any());
      case KILL_LEADER -> killAndHold(leader());
      case PAUSE_ONE -> pauseAndHold(any());
      case PAUSE_LEADER -> pauseAndHold(leader());
      case KILL_TWO -> killAndHold(leader(), any());
      case KILL_ALL -> killAll();
      case CRASH_LOOP -> crashLoop();
      case LONG_DEATH -> {
        cluster.kill(any());
        Thread.sleep(LocalCluster.DEAD_AFTER.multipliedBy(2));
      }
      case PARTITION, ONE_WAY_PARTITION -> partition(mishap == Mishap.PARTITION);
      case FLAKY_LINKS -> flakyLinks();
      case OLD_DISK -> {
        String node = suspectOrAny();
        Path backup = backUp(node);
        hold();
        cluster.kill(node);
        Disks.copy(backup, cluster.data(node));
      }
      case EMPTY_DISK -> replaceDisks(suspectOrAny());
      case TWO_EMPTY_DISKS -> replaceDisks(suspectOrAny(), any());
      case DAMAGED_FILES, SILENT_DAMAGE -> damage(mishap == Mishap.SILENT_DAMAGE);
      case FORGETFUL_VOTER -> forgetfulVoter();
      case FULL_DISK -> fullDisk();
      case ROLLOUT -> rollout();
      case ADD_NODE -> added.add(victim(cluster.addNode()));
      case DRAIN_NODE -> {
        String node = victim(added.isEmpty() ? cluster.addNode() : added.removeFirst());
        cluster.drain(node);
        drained.add(node);
        Thread.sleep(random.nextInt(1_000));
        cluster.kill(any());
      }
      case SKEW -> {
        replaceDisks(suspectOrAny());
        cluster.startFor(Duration.ZERO);
        workload.skew();
      }
      case OVERLOAD -> workload.overload(Duration.ofSeconds(10));
    }
  }

  private void killAndHold(String... nodes) throws Exception {
    cluster.kill(nodes);
    hold();
  }

  private void pauseAndHold(String node) throws Exception {
    cluster.pause(node);
    hold();
    cluster.resume(node);
  }

  private void killAll() throws Exception {
    String stale = random.nextBoolean() ? suspectOrAny() : null;
    Path backup = stale == null ? null : backUp(stale);
    Thread.sleep(CALM);
    cluster.kill(cluster.names().toArray(String[]::new));
    if (stale != null) {
      Disks.copy(backup, cluster.data(stale));
    }
  }

  private void crashLoop() throws Exception {
    String recipient = suspectOrAny();
    String donor = any();
    replaceDisks(recipient);
    for (int i = 0; i < 3; i++) {
      cluster.startFor(Duration.ofMillis(random.nextInt(2_000, 6_000)));
      cluster.kill(i == 1 ? donor : recipient);
    }
  }

  private void partition(boolean bothWays) throws Exception {
    List<String> few = new ArrayList<>(List.of(random.nextBoolean() ? leader() : any()));
    if (random.nextBoolean()) {
      few.add(any());
    }
    boolean outward = random.nextBoolean();
    if (bothWays || outward) {
      cluster.network().cut(few, others(few));
    }
    if (bothWays || !outward) {
      cluster.network().cut(others(few), few);
    }
    detail = bothWays ? "" : outward ? "mute" : "deaf";
    hold();
    cluster.network().heal(random.nextBoolean());
  }

  private void flakyLinks() throws Exception {
    List<String> names = cluster.names();
    for (int round = 0; round < 5; round++) {
      for (int link = 0; link < names.size(); link++) {
        cluster.network().cut(List.of(oneOf(names)), List.of(oneOf(names)));
      }
      Thread.sleep(random.nextInt(500, 3_000));
      cluster.network().heal(random.nextBoolean());
    }
  }

  private void replaceDisks(String... nodes) throws Exception {
    cluster.kill(nodes);
    for (String node : nodes) {
      Disks.empty(cluster.data(node));
      suspect = node.equals(suspect) ? null : suspect;
    }
  }

  private void damage(boolean silently) throws Exception {
    if (suspect != null && random.nextBoolean()) {
      replaceDisks(victim(suspect));
      cluster.up();
    }
    String node = suspectOrAny();
    suspect = node;
    Disks.Damage damage = silently ? Disks.Damage.FLIP : oneOf(List.of(Disks.Damage.values()));
    detail = damage.toString();
    if (silently) {
      cluster.pause(node);
    } else {
      cluster.kill(node);
    }
    cluster.log(damage + " on " + node + ": " + Disks.damage(cluster.data(node), damage, random));
    if (silently) {
      cluster.resume(node);
      hold();
    }
  }

  private void forgetfulVoter() throws Exception {
    String leader = leader();
    List<String> followers = new ArrayList<>(cluster.withRole("catalog"));
    followers.remove(leader);
    Collections.shuffle(followers, new Random(random.nextLong()));
    String forgetful = followers.get(0);
    List<String> knowing = List.of(leader, followers.get(1));
    List<String> ignorant = followers.subList(2, followers.size());
    victims.addAll(followers);
    Path backup = backUp(forgetful);
    isolate(ignorant);
    hold();
    cluster.kill(forgetful);
    if (random.nextBoolean()) {
      Disks.empty(cluster.data(forgetful));
    } else {
      Disks.copy(backup, cluster.data(forgetful));
    }
    cluster.pause(leader);
    cluster.pause(knowing.getLast());
    cluster.network().heal(false);
    isolate(knowing);
    cluster.resume(leader);
    cluster.resume(knowing.getLast());
    cluster.startFor(Duration.ofSeconds(12));
    cluster.network().heal(random.nextBoolean());
  }

  private void fullDisk() throws Exception {
    String role = oneOf(List.of("catalog", "log", "shard", "gateway"));
    String node = victim(oneOf(cluster.withRole(role)));
    detail = role;
    cluster.kill(node);
    SmallDisk disk = new SmallDisk(cluster.data(node), cluster.scratch());
    try {
      cluster.up();
      try (FileChannel _ = disk.fill()) {
        hold();
        killAndHold(any());
      }
      cluster.up();
    } finally {
      cluster.kill(node);
      disk.remove();
    }
  }

  private void rollout() throws Exception {
    Map<String, Integer> spec =
        Map.of(
            "seed", random.nextInt(1_000_000),
            "covered_households", oneOf(List.of(10_000, 20_000, 40_000)),
            "sketch_pairs", oneOf(List.of(20_000, 100_000, 500_000)),
            "degree_cap", oneOf(List.of(2, 4, 12)));
    cluster.log("rolling out " + spec);
    String leader = random.nextBoolean() ? leader() : null;
    cluster.command("/v1/sketch-specs", spec);
    if (leader != null) {
      cluster.kill(leader);
    }
  }

  private Path backUp(String node) throws Exception {
    Path backup = Files.createDirectories(cluster.scratch());
    cluster.pause(node);
    Disks.copy(cluster.data(node), backup);
    cluster.resume(node);
    return backup;
  }

  private void isolate(List<String> nodes) {
    cluster.network().cut(nodes, others(nodes));
    cluster.network().cut(others(nodes), nodes);
  }

  private void hold() throws InterruptedException {
    Thread.sleep(random.nextInt(4_000, 8_000));
  }

  private String leader() throws IOException, InterruptedException {
    return victim(cluster.leader());
  }

  /// A node that this mishap has not hit yet.
  private String any() {
    return victim(oneOf(others(drained).stream().filter(n -> !victims.contains(n)).toList()));
  }

  private String suspectOrAny() {
    return suspect == null || drained.contains(suspect) ? any() : victim(suspect);
  }

  private String victim(String node) {
    victims.add(node);
    return node;
  }

  private List<String> others(List<String> nodes) {
    return cluster.names().stream().filter(name -> !nodes.contains(name)).toList();
  }

  private <T> T oneOf(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
