package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// A short fault run with expiry, reverts, details, guarded commits and changes of voters together.
@EnabledOnOs(OS.LINUX)
class AllFeaturesIT {
  @Test
  void thePromisesHoldWhereFeaturesMeet(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    Harness.Load load = new Harness.Load();
    load.planners = 1;
    load.thinkMillis = 500;
    load.households = 300_000;
    load.changes = List.of(Change.Operation.values());
    load.details = true;
    load.reverts = true;
    load.guards = true;
    load.expiry = true;
    Path file = dir.resolve("history.jsonl");
    var clocks = new Clocks(dir.resolve("clocks"));
    try (var cluster =
        new LocalCluster(
            dir, 7, 600, 3, TestPorts.reserve(), LocalCluster.LAUNCHER, clocks.option())) {
      Workload.Script faults =
          workload -> {
            Nemesis nemesis = new Nemesis(cluster, workload, load.seed);
            nemesis.replaceVoter(VoterFaults.Twist.KILL_LEADER);
            nemesis.play(Mishap.PAUSE_ONE);
            nemesis.replaceVoter(VoterFaults.Twist.KILL_ALL);
            nemesis.play(Mishap.EMPTY_DISK);
          };
      var expiring = new ExpiryWorkload(cluster, clocks, load.seed);
      load.record(cluster.http(), cluster.urls(), file, expiring.around(faults));
    }
    List<Event> history = History.read(file);
    Verdict verdict = Checker.check(history);
    System.out.println(verdict);
    assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.SHORT_WAIT);
    assertThat(Checker.only(Event.Undone.class, history)).anyMatch(run -> run.reverts() > 0);
    assertThat(Checker.only(Event.Listed.class, history)).hasSize(1);
    assertThat(Checker.only(Event.DetailsRead.class, history)).isNotEmpty();
  }
}
