package reach.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;
import reach.shard.ShardReport;

/// One group on n0, n1 and n2, and a log of one-megabyte blocks from snapshot 11 to 110.
class TruncationTest {
  private static final long BOOT = 5;

  private final Map<String, Heartbeat.Report> answers = new HashMap<>();

  private void answer(String node, long boot, long position, boolean verified) {
    var claim = new ShardReport.Claim(0, position, position, verified, 0);
    var shard =
        new ShardReport(
            List.of(claim), List.of(0), List.of(), false, 0, null, false, CapacityTest.ROOMY);
    answers.put(
        node, new Heartbeat.Report(boot, 1, true, null, shard, Purging.Findings.UNKNOWN, "1"));
  }

  private Observation observation() {
    var block = new Block(new BlockId(0, 1), 0, 1 << 20, List.of("n0"));
    var state =
        new ManifestMachine.State(
            new Progress(110, 0, 10, 0, BOOT),
            Layout.first(Configs.of(3, 3, 1)),
            Map.of("n0", BOOT, "n1", BOOT, "n2", BOOT),
            new BlockPage(10, 110, Collections.nCopies(100, block)));
    return new Observation(state, answers, 110);
  }

  @Test
  void onlyThreeCurrentVerifiedCopiesAllowTruncation() {
    answer("n0", BOOT, 100, true);
    answer("n1", BOOT, 90, true);
    assertThat(Truncation.coveredThrough(observation())).isZero();
    answer("n2", BOOT - 1, 80, true);
    assertThat(Truncation.coveredThrough(observation())).isZero();
    answer("n2", BOOT, 80, false);
    assertThat(Truncation.coveredThrough(observation())).isZero();
    answer("n2", BOOT, 80, true);
    assertThat(Truncation.coveredThrough(observation())).isEqualTo(80);
  }

  @Test
  void ingestWaitsForMostOfAGroupButNotForAStragglerOrTheDead() {
    assertThat(applied()).isEqualTo(110);
    answer("n0", BOOT, 110, true);
    answer("n1", BOOT, 20, true);
    assertThat(applied()).isEqualTo(110);
    answer("n2", BOOT, 78, true);
    assertThat(applied()).isEqualTo(78);
  }

  private long applied() {
    return new Backpressure(new SnapshotAges(), Duration.ofMinutes(1))
        .update(observation(), Set.of())
        .forLive();
  }

  @Test
  void replicasBeingConvertedKeepTheLogAndLimitItsGrowth() {
    for (String node : List.of("n0", "n1", "n2")) {
      var claim = new ShardReport.Claim(0, 20, 20, false, 0);
      var shard =
          new ShardReport(
              List.of(claim),
              List.of(0),
              List.of(),
              false,
              0,
              "converting",
              false,
              CapacityTest.ROOMY);
      answers.put(
          node, new Heartbeat.Report(BOOT, 1, true, null, shard, Purging.Findings.UNKNOWN, "1"));
    }
    assertThat(Truncation.coveredThrough(observation())).isZero();
    assertThat(applied()).isEqualTo(20);
    assertThat(observation().deletableGroups("n0")).isEmpty();
    assertThat(GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, new Capacity()))
        .isEmpty();
    answer("n0", BOOT, 110, true);
    assertThat(applied()).isEqualTo(110);
  }
}
