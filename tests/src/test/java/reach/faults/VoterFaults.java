package reach.faults;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import reach.faults.Recorder.NoProgress;

/// Replaces the longest-serving voter, with a fault at a random moment of that.
record VoterFaults(LocalCluster cluster, DiskFaults disks) {
  /// About as long as a replacement takes.
  private static final int WINDOW_MILLIS = 4_000;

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
