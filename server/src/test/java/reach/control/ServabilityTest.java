package reach.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reach.cluster.NodeConfig;
import reach.log.LogNode;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Progress;
import reach.manifest.Slot;
import reach.manifest.machine.ManifestMachine;
import reach.shard.ShardReport;

/// One group on n0, n1 and n2, and a log from snapshot 11 to 20 whose blocks n0 should keep.
class ServabilityTest {
  private static final long BOOT = 5;
  private static final NodeConfig CONFIG = Configs.of(3, 3, 1);

  private final Map<String, Heartbeat.Report> answers = new HashMap<>();

  @Test
  void aSilentGroupStopsBatchesOnlyUntilItHasBeenSeenOnce() {
    assertThat(obstacle(true)).isEmpty();
    assertThat(obstacle(false).orElseThrow()).contains("waiting for", "to start: n0, n1, n2");
    answer("n0", 10, 0);
    assertThat(obstacle(false)).isEmpty();
  }

  @Test
  void nodesThatAreStartingAreNotTakenForOldDisks() {
    answer("n0", 9, 0);
    answer("n1", 3, 0);
    var starting =
        new ShardReport(List.of(), List.of(), List.of(), false, 0, null, true, CapacityTest.ROOMY);
    answers.put(
        "n2", new Heartbeat.Report(BOOT, 1, true, null, starting, Purging.Findings.UNKNOWN, "1"));
    assertThat(obstacle(false).orElseThrow()).endsWith("to start: n2.");
  }

  @Test
  void replicasThatAreAllOlderThanTheLogStopBatches() {
    answer("n0", 9, 0);
    answer("n1", 3, 0);
    assertThat(obstacle(true)).isEmpty();
    answer("n2", 9, 0);
    assertThat(obstacle(true).orElseThrow()).contains("as of snapshot 10");
  }

  @Test
  void aLostBlockStopsBatchesUnlessAReplicaHasAppliedIt() {
    answer("n0", 14, 1);
    assertThat(obstacle(false).orElseThrow()).contains("the block of snapshot 15");
    answer("n1", 20, 0);
    assertThat(obstacle(false)).isEmpty();
  }

  @Test
  void aReplicaThatIsAheadOfTheCatalogStopsBatchesHoweverLateItOpens() {
    answer("n0", 20, 0);
    assertThat(obstacle(false)).isEmpty();
    var stray = new ShardReport.Stray(0, new Slot(15, 7), "shards/0-1");
    var shard =
        new ShardReport(
            List.of(),
            List.of(0),
            List.of(),
            false,
            0,
            null,
            false,
            CapacityTest.ROOMY,
            List.of(stray),
            List.of(),
            null);
    answers.put(
        "n1", new Heartbeat.Report(BOOT, 1, true, null, shard, Purging.Findings.UNKNOWN, "1"));
    assertThat(obstacle(false).orElseThrow()).contains("on n1 is ahead of the catalog");
    assertThat(obstacle(true).orElseThrow()).contains("stop n1, move shards/0-1 away");

    answers.remove("n0");
    assertThat(obstacle(true).orElseThrow()).contains("Keep its data folder");
  }

  @Test
  void aReplicaThatIsOnlyNewerThanTheObservationStopsNothing() {
    answer("n0", 21, 0);
    assertThat(obstacle(true)).isEmpty();
  }

  private void answer(String node, long applied, int missingBlocks) {
    var claim = new ShardReport.Claim(0, applied, applied, true, 0);
    var shard =
        new ShardReport(
            List.of(claim), List.of(0), List.of(), false, 0, null, false, CapacityTest.ROOMY);
    var log = new LogNode.Report(BOOT, missingBlocks, 0, false);
    answers.put(
        node, new Heartbeat.Report(BOOT, 1, true, log, shard, Purging.Findings.UNKNOWN, "1"));
  }

  private Optional<String> obstacle(boolean shownBefore) {
    var block = new Block(new BlockId(0, 1), 0, 100, List.of("n0"));
    var state =
        new ManifestMachine.State(
            new Progress(20, 0, 10, 0, BOOT),
            Layout.first(CONFIG),
            Map.of("n0", BOOT, "n1", BOOT, "n2", BOOT),
            new BlockPage(10, 20, Collections.nCopies(10, block)));
    return new Servability(new Observation(state, answers, 20), shownBefore).obstacle();
  }
}
