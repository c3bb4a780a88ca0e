package reach.faults;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/// The mishaps that change what is on a disk.
///
/// Damage can lie unnoticed for any time, so the node that was last damaged stays a *suspect* until
/// its disk is emptied. Disk faults go to the suspect first; no three copies are ever bad at once.
final class DiskFaults {
  /// Longer than the 10 s for which a reopening catalog waits for other nodes.
  private static final Duration OLD_DISKS_RUN = Duration.ofSeconds(15);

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
    String away = dice.victim(dice.oneOf(cluster.withRole("shard")));
    List<String> logs = new ArrayList<>(cluster.withRole("log"));
    logs.remove(away);
    String holder = dice.victim(dice.oneOf(logs));
    Path backup = dice.random().nextBoolean() ? backUp(holder) : null;
    cluster.kill(away);
    boolean spooled = awaitSpools(away);
    dice.describe((backup == null ? "empty" : "old") + (spooled ? "" : ", with no spool"));
    replaceDisks(holder);
    if (backup != null) {
      Disks.copy(backup, cluster.data(holder));
    }
  }

  /// There are none if the node's groups move first, or it has all the groups or none.
  private boolean awaitSpools(String away) throws Exception {
    List<String> gateways = new ArrayList<>(cluster.withRole("gateway"));
    gateways.remove(away);
    long deadline = System.nanoTime() + LocalCluster.DEAD_AFTER.multipliedBy(2).toNanos();
    while (System.nanoTime() - deadline < 0) {
      Thread.sleep(Nemesis.CALM.dividedBy(4));
      String warnings =
          cluster.status(cluster.url(gateways.getFirst())).path("warnings").toString();
      if (warnings.contains("Spools keep")) {
        return true;
      }
    }
    return false;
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
    backUpCatalogs(forgetful);
    cluster.isolate(voters.subList(3, voters.size()));
    dice.hold();
    cluster.kill(forgetful.toArray(String[]::new));
    swapCatalogs(forgetful);
    runWithout(voters.subList(0, 1), dice);
  }

  void oldCatalog(Dice dice) throws Exception {
    clearSuspect(dice);
    List<String> voters = leaderFirst(dice);
    backUpCatalogs(voters);
    dice.hold();
    boolean everyNode = dice.random().nextBoolean();
    dice.describe(everyNode ? "all killed" : "");
    cluster.kill((everyNode ? cluster.names() : voters).toArray(String[]::new));
    swapCatalogs(voters);
    cluster.runFor(OLD_DISKS_RUN);
    cluster.kill(voters.toArray(String[]::new));
    swapCatalogs(voters.subList(voters.size() / 2, voters.size()));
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

  private void backUpCatalogs(List<String> voters) throws Exception {
    for (String voter : voters) {
      cluster.pause(voter);
      Disks.copy(catalog(voter), spareCatalog(voter));
      cluster.resume(voter);
    }
  }

  /// Exchanges each stopped voter's catalog with its spare copy.
  private void swapCatalogs(List<String> voters) throws Exception {
    for (String voter : voters) {
      Disks.copy(catalog(voter), cluster.scratch());
      Disks.copy(spareCatalog(voter), catalog(voter));
      Disks.copy(cluster.scratch(), spareCatalog(voter));
    }
  }

  private Path catalog(String voter) {
    return cluster.data(voter).resolve("catalog");
  }

  private Path spareCatalog(String voter) {
    return cluster.data(voter).resolveSibling("spare-catalog");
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
