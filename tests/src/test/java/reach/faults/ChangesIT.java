package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// A short fault run in which pairs are also removed, replaced, deleted and erased, and the cluster
/// is backed up and restored.
@EnabledOnOs(OS.LINUX)
class ChangesIT {
  private static final List<Mishap> MISHAPS =
      List.of(
          Mishap.PAUSE_ONE, Mishap.ROLLOUT, Mishap.KILL_LEADER, Mishap.EMPTY_DISK, Mishap.KILL_ALL);

  @Test
  void eachChangeTakesEffectOnceAndWholeUnderFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    Harness.Load load = new Harness.Load();
    load.planners = 1;
    load.thinkMillis = 500;
    load.households = 300_000;
    load.changes = List.of(Change.Operation.values());
    load.comparers = 1;
    load.restores = 1;
    load.details = true;
    load.reverts = true;
    Path file = dir.resolve("history.jsonl");
    try (var cluster = new LocalCluster(dir, 6, 600, TestPorts.reserve())) {
      load.record(
          cluster.http(),
          cluster.urls(),
          file,
          load.withBackups(
              cluster,
              dir,
              workload -> {
                Nemesis nemesis = new Nemesis(cluster, workload, load.seed);
                for (Mishap mishap : MISHAPS) {
                  nemesis.play(mishap);
                }
              }));
    }
    List<Event> history = History.read(file);
    Verdict verdict = Checker.check(history);
    System.out.println(verdict);
    assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.SHORT_WAIT);
    assertThat(Checker.only(Event.Restored.class, history)).hasSize(1);
    assertThat(Checker.only(Event.Undone.class, history)).anyMatch(run -> run.reverts() > 0);
    assertThat(Checker.only(Event.Listed.class, history)).hasSize(1);
    assertThat(Checker.only(Event.DetailsRead.class, history)).isNotEmpty();
    assertThat(Checker.only(Event.RestoredOlder.class, history)).hasSize(1);
    assertThat(Checker.only(Event.ChangeCall.class, history)).anyMatch(Event.ChangeCall::replayed);
  }
}
