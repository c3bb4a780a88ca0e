package reach.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reach.log.LogNode;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.manifest.Progress;
import reach.manifest.View;
import reach.manifest.machine.ManifestMachine;
import reach.shard.ShardReport;

/// A catalog that has lost its moves and its first truncation. It places the group on n0, n1 and
/// n2, which have begun it afresh, while n3 has its folder and no node has the log's blocks.
class SpareFoldersTest {
  private static final long BOOT = 5;
  private static final int NEWEST = 9;
  private static final List<String> HOLDERS = List.of("n0", "n1", "n2");

  @Test
  void aFolderIsKeptUntilTheHoldersHaveWhatItMayHave() {
    assertThat(holdersAt(0).deletableGroups("n3")).isEmpty();
    assertThat(holdersAt(NEWEST).deletableGroups("n3")).containsExactly(0);
  }

  @Test
  void theGroupMovesBackToTheNodeWithItsFolder() {
    assertThat(GroupMoves.plan(holdersAt(0), Set.of(), LagDetector.Verdict.NONE, new Capacity()))
        .anyMatch(move -> "n3".equals(move.placement().incoming()));
  }

  @Test
  void emptyReplicasStayWhileALogNodeThatIsSilentMayHaveTheBlocks() {
    Observation all = holdersAt(0);
    Map<String, Heartbeat.Report> others = new HashMap<>(all.answers());
    others.remove("n2");
    var observation = new Observation(all.manifest(), others, NEWEST);
    assertThat(observation.copies(0)).hasSize(2);
    assertThat(GroupMoves.plan(observation, Set.of(), LagDetector.Verdict.NONE, new Capacity()))
        .isEmpty();
  }

  @Test
  void aNodeWithAFolderIsNotDrainedWhileOnlyOneDomainHasAnotherCopy() {
    assertThat(isDrainedWithout("n2")).isTrue();
    assertThat(isDrainedWithout("n1", "n2")).isFalse();
  }

  private static boolean isDrainedWithout(String... silent) {
    Observation all = holdersAt(NEWEST);
    Map<String, Heartbeat.Report> answers = new HashMap<>(all.answers());
    List.of(silent).forEach(answers::remove);
    Layout draining = all.layout().with(all.layout().view().withDraining(List.of("n3")));
    var state =
        new ManifestMachine.State(
            all.progress(), draining, all.manifest().boots(), all.manifest().log());
    var observation = new Observation(state, answers, NEWEST);
    return Statuses.of(Configs.of(4, 4, 1), observation, false, Optional.empty())
        .nodes()
        .getLast()
        .drained();
  }

  private static Observation holdersAt(long applied) {
    Set<Long> lacking = LongStream.rangeClosed(1, NEWEST).boxed().collect(Collectors.toSet());
    Map<String, Heartbeat.Report> answers = new HashMap<>();
    Map<String, Long> boots = new HashMap<>();
    for (String node : List.of("n0", "n1", "n2", "n3")) {
      List<ShardReport.Claim> claims =
          HOLDERS.contains(node)
              ? List.of(new ShardReport.Claim(0, applied, applied, true, 0))
              : List.of();
      var shard =
          new ShardReport(
              claims, List.of(0), List.of(), false, 1L << 40, null, false, CapacityTest.ROOMY);
      var log = new LogNode.Report(BOOT, NEWEST, lacking, 0, false);
      answers.put(
          node, new Heartbeat.Report(BOOT, 1, true, log, shard, Purging.Findings.UNKNOWN, "1"));
      boots.put(node, BOOT);
    }
    var placements = List.of(Placement.settled(HOLDERS));
    Layout layout =
        Layout.first(Configs.of(4, 4, 1))
            .with(new View(1, List.of(), List.of(), placements, List.of(), null, List.of()));
    var block = new Block(new BlockId(0, 1), 0, 100, HOLDERS);
    var state =
        new ManifestMachine.State(
            new Progress(NEWEST, 0, 0, 0, BOOT),
            layout,
            boots,
            new BlockPage(0, NEWEST, Collections.nCopies(NEWEST, block)));
    return new Observation(state, answers, NEWEST);
  }
}
