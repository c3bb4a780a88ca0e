package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.manifest.Command;
import reach.manifest.Token;
import reach.manifest.client.Administration;
import reach.manifest.client.Authenticator;

/// Whatever fails, the node n3 refuses a token a second after it was revoked elsewhere.
class RevokedTokenTest {
  private static final Cluster.Shape HUNDRED = new Cluster.Shape(100, 3, 10, 97, 2, 1, 3);

  private String secret = "";

  @Test
  void aRevokedTokenIsRefusedBehindAFirewallThatRejects() {
    play(
        cluster -> {
          cluster.network.walledIn.add("n3");
          revoke(cluster);
          assertRefusedFromASecondOn(cluster);
        });
  }

  @Test
  void aRevokedTokenIsRefusedBehindAFirewallThatDrops() {
    play(
        cluster -> {
          isolate(cluster);
          revoke(cluster);
          assertRefusedFromASecondOn(cluster);
        });
  }

  @Test
  void anIssuedTokenIsRefusedWhileMostVotersAreStoppedAndWorksOnceTheyReturn() {
    play(
        cluster -> {
          stopMostVoters(cluster);
          assertRefusedFromASecondOn(cluster);
          cluster.voters().subList(0, 2).forEach(SimNode::start);
          cluster.awaitHealthy();
          assertThat(accepts(cluster)).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aNodeThatWasAwayRefusesARevokedTokenThoughAllWhoKnowHaveStopped(int secondsAway) {
    play(
        cluster -> {
          isolate(cluster);
          cluster.passSeconds(secondsAway);
          revoke(cluster);
          cluster.voters().forEach(SimNode::kill);
          cluster.network.heal();
          assertRefusedFromASecondOn(cluster);
        });
  }

  @Test
  void aRevocationThatWasCommittedButNeverConfirmedHoldsWhenMostVotersStop() {
    play(
        cluster -> {
          isolate(cluster);
          cluster.on(
              cluster.node("n0"),
              node -> {
                Token token = node.manifest.layout().view().tokens().getFirst();
                return node.manifest.submit(new Command.RevokeToken(token), soon(node));
              });
          stopMostVoters(cluster);
          cluster.network.heal();
          assertRefusedFromASecondOn(cluster);
        });
  }

  @Test
  void aPausedNodeRefusesARevokedTokenAsSoonAsItWakes() {
    play(
        cluster -> {
          cluster.node("n3").process.freeze(Duration.ofSeconds(2));
          revoke(cluster);
          assertThat(accepts(cluster)).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs", "dead", "paused"})
  void aRevocationIsConfirmedWithinASecondWhateverAnotherNodeDoes(String state) {
    play(
        cluster -> {
          switch (state) {
            case "dead" -> cluster.node("n3").kill();
            case "paused" -> cluster.node("n3").process.freeze(Duration.ofMinutes(1));
            default -> {}
          }
          assertThat(timeToRevoke(cluster, cluster.node("n0"))).isLessThan(Duration.ofSeconds(1));
        });
  }

  @Test
  void aRevocationDoesNotWaitForOneSilentNodeOfAHundred() {
    play(
        HUNDRED,
        cluster -> {
          cluster.node("n3").process.freeze(Duration.ofMinutes(1));
          assertThat(timeToRevoke(cluster, cluster.node("n0"))).isLessThan(Duration.ofSeconds(1));
        });
  }

  @Test
  void aRevocationWaitsAtMostThreeSecondsForAPausedLeader() {
    play(
        cluster -> {
          SimNode leader = cluster.raft.leader();
          SimNode gateway = cluster.node(leader.equals(cluster.node("n0")) ? "n1" : "n0");
          leader.process.freeze(Duration.ofMinutes(1));
          cluster.raft.putOffElections(Duration.ofMillis(500));
          assertThat(timeToRevoke(cluster, gateway)).isLessThanOrEqualTo(Duration.ofSeconds(3));
        });
  }

  private void play(Consumer<Cluster> script) {
    play(new Cluster.Shape(4, 3, 4, 3, 2, 1, 4), script);
  }

  private void play(Cluster.Shape shape, Consumer<Cluster> script) {
    Cluster.simulate(
        1,
        shape,
        PlantedBug.NONE,
        cluster -> {
          cluster.clients.busy = false;
          cluster.awaitHealthy();
          secret =
              cluster.on(
                  cluster.node("n0"),
                  node ->
                      new Administration(node.manifest)
                          .createToken(
                              new Token("monitor", Token.Role.PLANNER, ""), () -> {}, soon(node)));
          cluster.passSeconds(5);
          assertThat(accepts(cluster)).isTrue();
          script.accept(cluster);
        });
  }

  private static void isolate(Cluster cluster) {
    for (SimNode voter : cluster.voters()) {
      cluster.network.cut("n3", voter.toString());
      cluster.network.cut(voter.toString(), "n3");
    }
  }

  private static void revoke(Cluster cluster) {
    var _ = timeToRevoke(cluster, cluster.node("n0"));
  }

  /// In simulated time.
  private static Duration timeToRevoke(Cluster cluster, SimNode gateway) {
    long start = cluster.world.nanos();
    cluster.on(
        gateway,
        node -> {
          new Administration(node.manifest).revokeToken("monitor", soon(node));
          return true;
        });
    return Duration.ofNanos(cluster.world.nanos() - start);
  }

  private static void stopMostVoters(Cluster cluster) {
    cluster.voters().subList(0, 2).forEach(SimNode::kill);
  }

  private void assertRefusedFromASecondOn(Cluster cluster) {
    for (int seconds : List.of(1, 10, 30)) {
      cluster.passSeconds(seconds);
      assertThat(accepts(cluster)).isFalse();
    }
  }

  private boolean accepts(Cluster cluster) {
    return cluster.on(
        cluster.node("n3"),
        node -> {
          try {
            return new Authenticator(node.manifest).authenticate(secret, soon(node)).isPresent();
          } catch (Refusal _) {
            return false;
          }
        });
  }

  private static Deadline soon(SimNode node) {
    return node.process.after(Duration.ofSeconds(5));
  }
}
