package reach.faults;

import java.io.File;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// The mishaps that change what is on a disk.
///
/// Damage can lie unnoticed for any time, so the node that was last damaged stays a *suspect* until
/// its disk is emptied. Disk faults go to the suspect first; no three copies are ever bad at once.
final class DiskFaults {
  /// Longer than the 10 s for which a reopening catalog waits for other nodes.
  private static final Duration OLD_DISKS_RUN = Duration.ofSeconds(15);

  /// A replica that is this far behind when its node dies gets spools well before its group moves.
  private static final Duration STALL = Duration.ofSeconds(12);

  private static final int COPIES = 3;
  private static final List<String> CATALOG = List.of("data/catalog");
  private static final List<String> IMAGE = List.of("data", "members");

  private final LocalCluster cluster;
  private @Nullable String suspect;

  DiskFaults(LocalCluster cluster) {
    this.cluster = cluster;
  }

  String suspectOrAny(Dice dice) {
    return suspect == null ? dice.any() : dice.victimOrAny(suspect);
  }

  void oldDisk(Dice dice) throws Exception {
    String node = suspectOrAny(dice);
    Path backup = backUp(node);
    dice.hold();
    cluster.kill(node);
    Disks.copy(backup, cluster.data(node));
  }

  void lostSpools(Dice dice) throws Exception {
    clearSuspect(dice);
    String away = dice.victim(dice.oneOf(withSomeGroups()));
    List<String> logs = new ArrayList<>(cluster.withRole("log"));
    logs.remove(away);
    String holder = dice.victim(dice.oneOf(logs));
    Path backup = dice.random().nextBoolean() ? backUp(holder) : null;
    dice.describe(backup == null ? "empty" : "old");
    List<Integer> ports = cluster.nodePorts(cluster.others(List.of(away)), false);
    cluster.network().block(List.of(away), ports, Switchboard.Block.HOLD);
    Thread.sleep(STALL);
    cluster.kill(away);
    cluster.network().heal(false);
    awaitSpools(away);
    logs.remove(holder);
    damageSpool(logs, dice);
    replaceDisks(holder);
    if (backup != null) {
      Disks.copy(backup, cluster.data(holder));
    }
  }

  /// A spool for every group would save no room, and is not written.
  private List<String> withSomeGroups() throws Exception {
    Map<String, Integer> held = new LinkedHashMap<>();
    for (JsonNode node : cluster.status().required("nodes")) {
      held.put(node.required("name").asString(), node.required("groups").asInt());
    }
    int groups = held.values().stream().mapToInt(count -> count).sum() / COPIES;
    held.values().removeIf(count -> count == 0 || count == groups);
    if (held.isEmpty()) {
      throw new IllegalArgumentException("spools need more --groups, or more --nodes");
    }
    return List.copyOf(held.keySet());
  }

  private void awaitSpools(String away) throws Exception {
    List<String> gateways = new ArrayList<>(cluster.withRole("gateway"));
    gateways.remove(away);
    String url = cluster.url(gateways.getFirst());
    long deadline = System.nanoTime() + LocalCluster.DEAD_AFTER.multipliedBy(2).toNanos();
    while (!cluster.status(url).path("warnings").toString().contains("Spools keep")) {
      if (System.nanoTime() - deadline > 0) {
        throw new Recorder.NoProgress("no spool was written for " + away);
      }
      Thread.sleep(Nemesis.CALM.dividedBy(4));
    }
  }

  /// A spool joins seconds of blocks, so it is the largest file in a log.
  private void damageSpool(List<String> logs, Dice dice) throws Exception {
    File spool =
        logs.stream()
            .flatMap(node -> Stream.of(cluster.data(node).resolve("log").toFile().listFiles()))
            .max(Comparator.comparingLong(File::length))
            .orElseThrow();
    cluster.log("damaging %s, of %d bytes".formatted(spool, spool.length()));
    Disks.flip(spool.toPath(), dice.random());
  }

  void powerLoss(Dice dice, String... nodes) throws Exception {
    cluster.kill(nodes);
    List<VolatileDisk> disks = new ArrayList<>();
    try {
      for (String node : nodes) {
        disks.add(new VolatileDisk(cluster.data(node), cluster.scratch()));
      }
      cluster.up();
      dice.hold();
    } finally {
      cluster.kill(nodes);
      for (VolatileDisk disk : disks) {
        disk.losePower();
      }
    }
  }

  void killAll(Dice dice) throws Exception {
    String stale = dice.random().nextBoolean() ? suspectOrAny(dice) : null;
    Path backup = stale == null ? null : backUp(stale);
    Thread.sleep(Nemesis.CALM);
    cluster.kill(cluster.names().toArray(String[]::new));
    if (stale != null) {
      Disks.copy(backup, cluster.data(stale));
    }
  }

  void crashLoop(Dice dice) throws Exception {
    String recipient = suspectOrAny(dice);
    String donor = dice.any();
    replaceDisks(recipient);
    for (int i = 0; i < 3; i++) {
      cluster.startFor(Duration.ofMillis(dice.random().nextInt(2_000, 6_000)));
      cluster.kill(i == 1 ? donor : recipient);
    }
  }

  void replaceDisks(String... nodes) throws Exception {
    cluster.kill(nodes);
    for (String node : nodes) {
      Disks.empty(cluster.data(node));
      suspect = node.equals(suspect) ? null : suspect;
    }
  }

  void damage(Dice dice, boolean silently) throws Exception {
    if (suspect != null && dice.random().nextBoolean()) {
      clearSuspect(dice);
    }
    String node = suspectOrAny(dice);
    suspect = node;
    Disks.Damage damage = silently ? Disks.Damage.FLIP : dice.oneOf(List.of(Disks.Damage.values()));
    dice.describe(damage.toString());
    if (silently) {
      cluster.pause(node);
    } else {
      cluster.kill(node);
    }
    cluster.log(
        damage + " on " + node + ": " + Disks.damage(cluster.data(node), damage, dice.random()));
    if (silently) {
      cluster.resume(node);
      dice.hold();
    }
  }

  void forgetfulVoter(Dice dice) throws Exception {
    List<String> voters = leaderFirst(dice);
    String forgetful = voters.get(1);
    Path backup = backUp(forgetful);
    cluster.isolate(voters.subList(3, voters.size()));
    dice.hold();
    cluster.kill(forgetful);
    if (dice.random().nextBoolean()) {
      Disks.empty(cluster.data(forgetful));
    } else {
      Disks.copy(backup, cluster.data(forgetful));
    }
    runWithout(List.of(voters.get(0), voters.get(2)), dice);
  }

  void twoForgetfulVoters(Dice dice) throws Exception {
    clearSuspect(dice);
    List<String> voters = leaderFirst(dice);
    List<String> forgetful = voters.subList(1, 3);
    backUpFolders(forgetful, CATALOG);
    cluster.isolate(voters.subList(3, voters.size()));
    dice.hold();
    cluster.kill(forgetful.toArray(String[]::new));
    swapFolders(forgetful, CATALOG);
    runWithout(voters.subList(0, 1), dice);
  }

  void oldCatalog(Dice dice) throws Exception {
    clearSuspect(dice);
    List<String> voters = leaderFirst(dice);
    backUpFolders(voters, CATALOG);
    dice.hold();
    boolean everyNode = dice.random().nextBoolean();
    dice.describe(everyNode ? "all killed" : "");
    cluster.kill((everyNode ? cluster.names() : voters).toArray(String[]::new));
    swapFolders(voters, CATALOG);
    cluster.runFor(OLD_DISKS_RUN);
    cluster.kill(voters.toArray(String[]::new));
    swapFolders(voters.subList(voters.size() / 2, voters.size()), CATALOG);
  }

  void lostWitnesses(Dice dice) throws Exception {
    clearSuspect(dice);
    List<String> voters = leaderFirst(dice);
    List<String> witnesses = new ArrayList<>(cluster.withRole("log"));
    witnesses.removeAll(voters);
    witnesses.retainAll(dice.undrained());
    Collections.shuffle(witnesses, new Random(dice.random().nextLong()));
    witnesses.removeLast();
    backUpFolders(voters, IMAGE);
    dice.hold();
    cluster.killAll();
    replaceDisks(witnesses.stream().limit(COPIES - 1).map(dice::victim).toArray(String[]::new));
    swapFolders(voters, IMAGE);
    cluster.runFor(OLD_DISKS_RUN);
    cluster.kill(voters.toArray(String[]::new));
    swapFolders(voters, IMAGE);
  }

  /// The voters, with the followers in random order.
  private List<String> leaderFirst(Dice dice) throws Exception {
    String leader = dice.leader();
    List<String> voters = new ArrayList<>(cluster.withRole("catalog"));
    voters.remove(leader);
    Collections.shuffle(voters, new Random(dice.random().nextLong()));
    voters.forEach(dice::victim);
    voters.addFirst(leader);
    return voters;
  }

  /// Lets in the voters that were cut off, and cuts off these before they can tell what they know.
  private void runWithout(List<String> knowing, Dice dice) throws Exception {
    for (String node : knowing) {
      cluster.pause(node);
    }
    cluster.network().heal(false);
    cluster.isolate(knowing);
    for (String node : knowing) {
      cluster.resume(node);
    }
    cluster.runFor(OLD_DISKS_RUN);
    cluster.network().heal(dice.random().nextBoolean());
  }

  void clearSuspect(Dice dice) throws Exception {
    if (suspect != null) {
      replaceDisks(dice.victim(suspect));
      cluster.up();
    }
  }

  /// @param folders within each node's own
  private void backUpFolders(List<String> nodes, List<String> folders) throws Exception {
    for (String node : nodes) {
      cluster.pause(node);
      for (String folder : folders) {
        Disks.copy(cluster.data(node).resolveSibling(folder), spare(node, folder));
      }
      cluster.resume(node);
    }
  }

  /// Exchanges each stopped node's folders with their spare copies.
  private void swapFolders(List<String> nodes, List<String> folders) throws Exception {
    for (String node : nodes) {
      for (String folder : folders) {
        Path live = cluster.data(node).resolveSibling(folder);
        Disks.copy(live, cluster.scratch());
        Disks.copy(spare(node, folder), live);
        Disks.copy(cluster.scratch(), spare(node, folder));
      }
    }
  }

  private Path spare(String node, String folder) {
    return cluster.data(node).resolveSibling("spare-" + Path.of(folder).getFileName());
  }

  void fullDisk(Dice dice) throws Exception {
    String role = dice.oneOf(Dice.ROLES);
    String node = dice.victim(dice.oneOf(cluster.withRole(role)));
    dice.describe(role);
    cluster.kill(node);
    SmallDisk disk = new SmallDisk(cluster.data(node), cluster.scratch());
    try {
      cluster.up();
      try (FileChannel _ = disk.fill()) {
        dice.hold();
        cluster.kill(dice.any());
        dice.hold();
      }
      cluster.up();
    } finally {
      cluster.kill(node);
      disk.remove();
    }
  }

  Path backUp(String node) throws Exception {
    Path backup = Files.createDirectories(cluster.scratch());
    cluster.pause(node);
    Disks.copy(cluster.data(node), backup);
    cluster.resume(node);
    return backup;
  }
}
