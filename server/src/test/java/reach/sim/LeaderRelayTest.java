package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.runtime.RelayedVoterCall;
import reach.sim.Cluster.Shape;

/// The gateway n3 does not vote, and starts while its link to the leader is cut.
class LeaderRelayTest {
  private static final Shape FOUR_GATEWAYS = new Shape(7, 3, 3, 3, 4, 1, 7);

  @Test
  void aGatewayGetsTheBulletinAndTheStatusThroughAFollower() {
    ScenarioTest.play(
        FOUR_GATEWAYS,
        cluster -> {
          SimNode gateway = startCutOff(cluster);
          cluster.passSeconds(15);
          assertThat(gateway.manifest.unservable()).isEmpty();
          // The simulated catalog has no way through a follower, which a status first reads by.
          var deadline = gateway.process.after(Duration.ofSeconds(9));
          assertThat(cluster.on(gateway, node -> node.manifest.askStatus(deadline)).leader())
              .isEqualTo(cluster.raft.leader().toString());
          cluster.network.heal();
        });
  }

  @Test
  void aFollowerPassesOnNoBulletinThatIsOld() {
    ScenarioTest.play(
        FOUR_GATEWAYS,
        cluster -> {
          cluster.raft.putOffElections(Duration.ofSeconds(30));
          SimNode leader = cluster.raft.leader();
          leader.kill();
          cluster.passSeconds(3);
          SimNode gateway = startCutOff(cluster);
          cluster.passSeconds(15);
          assertThat(gateway.manifest.unservable()).isPresent();
          leader.start();
          cluster.network.heal();
        });
  }

  /// A node learns the history and the era by such a call, and passes no other until it has.
  @Test
  void aCallThatOnlyTheLeaderAnswersGoesThroughAFollower() {
    requireAnswer(
        cluster -> {
          SimNode leader = cluster.raft.leader();
          leader.host.transport().serve("history", (request, _) -> request);
          cluster.voters().forEach(voter -> new RelayedVoterCall(voter.host, "history"));
        },
        gateway -> new RelayedVoterCall(gateway.host, "history").ask(new byte[0]));
  }

  @Test
  void theStatusGoesThroughAFollowerWhileHeartbeatsStillArrive() {
    requireAnswer(
        _ -> {},
        gateway -> gateway.manifest.askStatus(gateway.process.after(Duration.ofSeconds(9))));
  }

  /// Only the gateway's calls to the leader are lost.
  private static void requireAnswer(Consumer<Cluster> prepare, Consumer<SimNode> call) {
    ScenarioTest.play(
        FOUR_GATEWAYS,
        cluster -> {
          prepare.accept(cluster);
          cluster.network.cut("n3", cluster.raft.leader().toString());
          boolean refused = cluster.on(cluster.node("n3"), gateway -> isRefused(gateway, call));
          assertThat(refused).isFalse();
          cluster.network.heal();
        });
  }

  private static boolean isRefused(SimNode gateway, Consumer<SimNode> call) {
    try {
      call.accept(gateway);
      return false;
    } catch (Refusal _) {
      return true;
    }
  }

  private static SimNode startCutOff(Cluster cluster) {
    SimNode gateway = cluster.node("n3");
    gateway.kill();
    cluster.network.cut("n3", cluster.raft.leader().toString());
    cluster.network.cut(cluster.raft.leader().toString(), "n3");
    gateway.start();
    return gateway;
  }
}
