package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.log.StoredBlocks;
import reach.manifest.BlockId;
import reach.wire.FormatLevel;

/// The same scenarios at the format level from which blocks are sliced for the sets that read them.
class RegroupingInPiecesTest extends RegroupingTest {
  @BeforeEach
  @Override
  void allowRegrouping() {
    FormatLevel.learn(FormatLevel.FOURTH);
  }

  @Test
  void blocksAreSlicedForBothSetsAndThenForTheNewOneAlone() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          cluster.network.slowness.put("shard.export", Duration.ofSeconds(2));
          Operator.regroup(cluster, 5);
          awaitBuilder(cluster);
          cluster.passSeconds(10);
          assertThat(slicings(cluster)).contains(List.of(2, 5));

          awaitSwitch(cluster, 5);
          awaitTidiness(cluster);
          cluster.await("new blocks", () -> slicings(cluster).equals(Set.of(List.of(5))));

          regroup(cluster, 2);
          awaitTidiness(cluster);
          cluster.await("founding blocks", () -> slicings(cluster).equals(Set.of(List.of(2))));
        });
  }

  @Test
  void aLostBlockOfTwoSetsIsCopiedBackByteForByte() {
    play(
        TWO_GROUPS,
        (cluster, _) -> {
          cluster.network.slowness.put("shard.export", Duration.ofSeconds(8));
          Operator.regroup(cluster, 3);
          awaitBuilder(cluster);
          cluster.passSeconds(10);
          SimNode log = cluster.node("n1");
          Path block = blocks(log).getLast();
          byte[] bytes = contents(log, block);

          log.flipBit(block);

          cluster.await("the repair", () -> contents(log, block)[0] == bytes[0]);
          assertThat(contents(log, block)).isEqualTo(bytes);
          assertThat(StoredBlocks.slicedFor(bytes, 2)).containsExactly(2, 3);
          cluster.network.slowness.clear();
          awaitSwitch(cluster, 3);
        });
  }

  private static Set<List<Integer>> slicings(Cluster cluster) {
    return cluster.nodes.stream()
        .flatMap(node -> blocks(node).stream().map(block -> contents(node, block)))
        .map(bytes -> StoredBlocks.slicedFor(bytes, cluster.groups()))
        .collect(Collectors.toSet());
  }

  private static List<Path> blocks(SimNode node) {
    return ScenarioTest.files(node, SimNode.LOG).stream()
        .filter(file -> BlockId.parse(file.getFileName().toString()).isPresent())
        .toList();
  }

  private static byte[] contents(SimNode node, Path file) {
    return ((Volume.File) node.volume.find(file)).bytes;
  }
}
