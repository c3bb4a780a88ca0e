package reach.solver;

import static reach.solver.GrowingCluster.GROUPS;

import org.junit.jupiter.api.Test;
import reach.cluster.Member;

/// The same with enough shard nodes that hold no replica to be the hubs.
class SpareHubsTest extends ManyGatewaysTest {
  @Override
  int spares() {
    return 54;
  }

  @Test
  void replicasTakeOverFromSparesThatReachOnlyTheGateways() {
    for (Member spare : cluster.shardNodes().stream().skip(3 * GROUPS).toList()) {
      cluster.shardNodes().forEach(node -> cluster.network.cut(spare.rpc(), node.rpc()));
    }
    expectACountThroughHubs();
  }

  @Test
  void replicasTakeOverWhenEverySpareIsDeadOrPaused() {
    for (int spare = 0; spare < spares(); spare++) {
      var address = cluster.shardNodes().get(3 * GROUPS + spare).rpc();
      if (spare % 4 == 0) {
        cluster.network.kill(address);
      } else {
        cluster.network.pause(address);
      }
    }
    cluster.growTo(2);
    expectTrueSizesFrom(0);
  }
}
