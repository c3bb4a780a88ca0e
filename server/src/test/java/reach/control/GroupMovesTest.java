package reach.control;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.manifest.BlockPage;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.manifest.Progress;
import reach.manifest.View;
import reach.manifest.machine.ManifestMachine;
import reach.shard.HeldHouseholds;
import reach.shard.ShardReport;

/// 72 groups on n0, n1 and n2, and none on n3.
class GroupMovesTest {
  private static final int GROUPS = 72;
  private static final long BOOT = 5;
  private static final List<String> HOLDERS = List.of("n0", "n1", "n2");

  @ParameterizedTest
  @CsvSource({"1, 100000, 16", "60, 100000, 4", "5000, 100000, 1", "10, 35, 3", "10, 10, 0"})
  void aWaveIsLimitedByItsCountItsBytesAndTheTargetsRoom(long groupMib, long spareMib, int moves) {
    var wave =
        GroupMoves.plan(
            observation(groupMib << 20, spareMib << 20),
            Set.of(),
            LagDetector.Verdict.NONE,
            new Capacity());

    assertThat(wave).hasSize(moves).allMatch(move -> "n3".equals(move.placement().incoming()));
    assertThat(wave).allMatch(move -> move.placement().holders().equals(HOLDERS));
    for (String node : HOLDERS) {
      assertThat(wave.stream().filter(move -> node.equals(move.placement().outgoing())))
          .hasSizeBetween(moves / 3, Math.ceilDiv(moves, 3));
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 0", "20, 1"})
  void eveningOutLeavesTheTargetRoomToSaveItsTables(long spareMib, int moves) {
    Observation observation = observation(10 << 20, spareMib << 20, 500_000);

    assertThat(GroupMoves.plan(observation, Set.of(), LagDetector.Verdict.NONE, new Capacity()))
        .hasSize(moves);
  }

  private static Observation observation(long groupBytes, long spareBytes) {
    return observation(groupBytes, spareBytes, 0);
  }

  private static Observation observation(long groupBytes, long spareBytes, long households) {
    Map<String, Heartbeat.Report> answers = new HashMap<>();
    Map<String, Long> boots = new HashMap<>();
    for (String node : List.of("n0", "n1", "n2", "n3")) {
      List<Integer> groups =
          IntStream.range(0, HOLDERS.contains(node) ? GROUPS : 0).boxed().toList();
      var claims = groups.stream().map(g -> new ShardReport.Claim(g, 9, 9, true, groupBytes));
      var shard =
          new ShardReport(
              claims.toList(),
              groups,
              List.of(),
              false,
              spareBytes,
              null,
              false,
              new HeldHouseholds(1 << 30, groups.stream().collect(toMap(g -> g, _ -> households))));
      answers.put(
          node, new Heartbeat.Report(BOOT, 1, true, null, shard, Purging.Findings.UNKNOWN, "1"));
      boots.put(node, BOOT);
    }
    var placements = Collections.nCopies(GROUPS, Placement.settled(HOLDERS));
    Layout layout =
        Layout.first(Configs.of(4, 4, GROUPS))
            .with(new View(1, List.of(), List.of(), placements, List.of(), null, List.of()));
    var state =
        new ManifestMachine.State(
            new Progress(9, 0, 9, 0, BOOT), layout, boots, new BlockPage(9, 9, List.of()));
    return new Observation(state, answers, 9);
  }
}
