package reach.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import reach.faults.Recorder.NoProgress;

/// Replaces the longest-serving voter, with a fault at a random moment of that.
record VoterFaults(LocalCluster cluster, DiskFaults disks) {
  /// About as long as a replacement takes.
  private static final int WINDOW_MILLIS = 4_000;

  private static final int STRAND_EVERY_MILLIS = 400;
  private static final int MAX_ELECTIONS = 12;
  private static final Duration ELECTION = Duration.ofSeconds(2);

  enum Twist {
    NONE,
    OLD_IS_DEAD,
    KILL_LEADER,
    KILL_NEW,
    EMPTY_NEW,
    OLD_DISK,
    KILL_ALL;

    boolean unnoticeable() {
      return this == NONE || this == OLD_IS_DEAD;
    }
  }

  /// Strands Raft's messages while a voter refills its disk, which takes a checkpoint once the log
  /// has been purged. They arrive once two voters have been added and that one leads. It is then
  /// cut off with just enough others for a majority of the earlier voters.
  void deliverLate(Dice dice) throws Exception {
    List<String> before = cluster.withRole("catalog");
    String emptied = before.getLast();
    var raftPorts = new ArrayList<>(cluster.nodePorts(List.of(emptied), true));
    raftPorts.removeAll(cluster.nodePorts(List.of(emptied), false));
    disks.replaceDisks(dice.victim(emptied));
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> cluster.network().strand(raftPorts),
              0,
              STRAND_EVERY_MILLIS,
              TimeUnit.MILLISECONDS);
      cluster.up();
    }
    List<String> added = cluster.others(before).subList(0, 2);
    change("add", added);
    for (int tries = 0; tries < MAX_ELECTIONS && !cluster.leader().equals(emptied); tries++) {
      split(List.of(cluster.leader()), ELECTION);
    }
    cluster.network().deliverStranded();
    Thread.sleep(ELECTION);
    var majority = new ArrayList<>(added);
    majority.addAll(before.subList(0, before.size() / 2));
    split(majority, Duration.ofMillis(2 * WINDOW_MILLIS));
    change("remove", added);
  }

  private void change(String how, List<String> nodes) throws Exception {
    String url = cluster.urls().getFirst();
    for (String node : nodes) {
      cluster.command(url, "/v1/voters", Map.of(how, node));
      cluster.awaitVoters(url);
    }
  }

  private void split(List<String> side, Duration length) throws Exception {
    cluster.network().cut(side, cluster.others(side));
    cluster.network().cut(cluster.others(side), side);
    Thread.sleep(length);
    cluster.network().heal(true);
    cluster.up();
  }

  void replace(Dice dice, Twist twist) throws Exception {
    List<String> voters = cluster.withRole("catalog");
    String old = voters.getFirst();
    String successor = cluster.others(voters).getLast();
    String staying = dice.oneOf(voters.subList(1, voters.size()));
    dice.describe(old + " to " + successor);
    Path backup = twist == Twist.OLD_DISK ? disks.backUp(dice.victim(staying)) : null;
    if (twist == Twist.OLD_IS_DEAD) {
      cluster.kill(dice.victim(old));
    }
    String url =
        cluster.urls().stream()
            .filter(each -> !each.equals(cluster.url(old)))
            .findFirst()
            .orElseThrow();
    cluster.command(url, "/v1/voters", Map.of("add", successor, "remove", old));
    if (!twist.unnoticeable()) {
      Thread.sleep(dice.random().nextInt(WINDOW_MILLIS));
    }
    switch (twist) {
      case NONE, OLD_IS_DEAD -> cluster.awaitVoters(url);
      case KILL_LEADER -> cluster.kill(dice.leader());
      case KILL_NEW -> cluster.kill(dice.victim(successor));
      case EMPTY_NEW -> disks.replaceDisks(dice.victim(successor));
      case OLD_DISK -> {
        cluster.kill(staying);
        Disks.copy(backup, cluster.data(staying));
      }
      case KILL_ALL -> cluster.killAll();
    }
    cluster.up();
    cluster.awaitVoters(url);
    if (cluster.withRole("catalog").contains(old)
        || !cluster.withRole("catalog").contains(successor)) {
      throw new NoProgress("the voters are " + cluster.withRole("catalog"));
    }
  }
}
