package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.sim.ScenarioTest.play;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.ChangeRequest.OpenLoad;
import reach.sim.Cluster.Shape;

class FullShardDisksTest {
  private static final Shape THREE_SHARD_NODES = new Shape(6, 3, 3, 3, 1, 1, 6);

  @Test
  void addsStopWhileMostCopiesLackRoomAndPlansGoOn() {
    play(
        THREE_SHARD_NODES,
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(10);
          List<SimNode> holders = cluster.holders(0);
          holders.get(0).volume.full = true;
          cluster.passSeconds(3);
          long snapshot = add(cluster);
          assertThat(cluster.status().warnings()).noneMatch(text -> text.contains("nearly full"));

          holders.get(1).volume.full = true;
          cluster.passSeconds(3);
          assertThatThrownBy(() -> add(cluster)).hasMessageContaining("the disk is nearly full");
          cluster.query(holders.get(1), 0, snapshot);

          holders.forEach(node -> node.volume.full = false);
          cluster.passSeconds(3);
          assertThat(add(cluster)).isGreaterThan(snapshot);
          cluster.clients.busy = true;
        });
  }

  @Test
  void aGroupLeavesTheDisksThatStopAddsIfAnotherNodeHasRoom() {
    play(
        new Shape(7, 3, 3, 4, 1, 1, 7),
        cluster -> {
          cluster.clients.busy = false;
          cluster.passSeconds(10);
          long snapshot = add(cluster);
          List<SimNode> full = cluster.holders(0).subList(0, 2);
          full.forEach(node -> node.volume.full = true);

          cluster.passSeconds(30);

          assertThat(cluster.holders(0)).filteredOn(full::contains).hasSize(1);
          assertThat(add(cluster)).isGreaterThan(snapshot);
          full.forEach(node -> node.volume.full = false);
          cluster.clients.busy = true;
        });
  }

  @Test
  void aNodeThatCannotFlushForgoesJustTheAbandonedLoads() {
    play(
        THREE_SHARD_NODES,
        cluster -> {
          long open = append(cluster, new ChangeRequest(null, new OpenLoad()));
          long committed = append(cluster, new ChangeRequest(null, new OpenLoad()));
          long abandoned = append(cluster, new ChangeRequest(null, new OpenLoad()));
          SimNode full = cluster.holders(0).getFirst();
          full.loads.addAll(List.of(open, committed, abandoned));
          full.volume.readOnly = true;
          append(cluster, new ChangeRequest(null, new CloseLoad(committed, Fate.COMMITTED)));
          append(cluster, new ChangeRequest(null, new CloseLoad(abandoned, Fate.ABANDONED)));

          cluster.passSeconds(20);

          assertThat(full.loads).containsExactly(open, committed);
          full.volume.readOnly = false;
        });
  }

  private static long add(Cluster cluster) {
    return append(cluster, new ChangeRequest(null, null, List.of(Kind.ADDS), null, null));
  }

  private static long append(Cluster cluster, ChangeRequest request) {
    return cluster.onGateway(
        gateway ->
            gateway
                .writer
                .append(
                    BlockParts.sharing(cluster.groups()),
                    request,
                    gateway.process.after(Duration.ofSeconds(5)))
                .snapshot());
  }
}
