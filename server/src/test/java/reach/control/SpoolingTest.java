package reach.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reach.log.SpoolOrder;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Configs;
import reach.manifest.Layout;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;
import reach.shard.ShardReport;
import reach.wire.FormatLevel;

/// Six nodes, and a block every 10 ms. The nodes that answer have flushed them all.
class SpoolingTest {
  private static final long BOOT = 5;

  private static Optional<SpoolOrder> plan(int level, int groups, int blocks, int deadHolders) {
    Layout first = Layout.first(Configs.of(6, 3, groups));
    Layout layout = first.with(first.view().withLevel(level));
    List<String> dead = layout.placement(0).holders().subList(0, deadHolders);
    Map<String, Long> boots = new HashMap<>();
    Map<String, Heartbeat.Report> answers = new HashMap<>();
    var claims = new ArrayList<ShardReport.Claim>();
    for (int group = 0; group < groups; group++) {
      claims.add(new ShardReport.Claim(group, blocks, blocks, true, 0));
    }
    var shard =
        new ShardReport(claims, List.of(), List.of(), false, 0, null, false, CapacityTest.ROOMY);
    for (var node : layout.members()) {
      boots.put(node.name(), BOOT);
      answers.put(
          node.name(),
          new Heartbeat.Report(BOOT, 1, true, null, shard, Purging.Findings.UNKNOWN, "1"));
    }
    dead.forEach(answers::remove);
    List<Block> log =
        LongStream.rangeClosed(1, blocks)
            .mapToObj(number -> new Block(new BlockId(10 * number, 0), 0, 100, List.of("n0")))
            .toList();
    var state =
        new ManifestMachine.State(
            new Progress(blocks, 0, 0, 10L * blocks, BOOT),
            layout,
            boots,
            new BlockPage(0, blocks, log));
    return Spooling.plan(new Observation(state, answers, blocks));
  }

  @Test
  void oldBlocksAreSpooledForJustTheGroupsThatMissAReplica() {
    assertThat(plan(FormatLevel.THIRD, 2, 3_000, 0)).isEmpty();
    assertThat(plan(FormatLevel.THIRD, 2, 1_500, 1)).isEmpty();
    assertThat(plan(FormatLevel.THIRD, 2, 3_000, 1))
        .contains(new SpoolOrder(BOOT, 1, 2_000, List.of(0)));
    assertThat(plan(FormatLevel.THIRD, 2, 3_000, 2)).isPresent();
  }

  @Test
  void nothingIsSpooledBesideTheOlderRelease() {
    assertThat(plan(FormatLevel.SECOND, 2, 3_000, 1)).isEmpty();
  }

  @Test
  void aGroupWithNoCopyKeepsTheWholeLog() {
    assertThat(plan(FormatLevel.THIRD, 2, 3_000, 3)).isEmpty();
  }

  @Test
  void aSpoolForEveryGroupIsWrittenOnlyToShortenALongLog() {
    assertThat(plan(FormatLevel.THIRD, 1, 9_000, 1)).isEmpty();
    assertThat(plan(FormatLevel.THIRD, 1, 10_000, 1))
        .contains(new SpoolOrder(BOOT, 1, 9_000, List.of(0)));
  }
}
