package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.cluster.KnownVoters;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.manifest.Bulletin;
import reach.manifest.Configs;
import reach.manifest.Progress;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;

/// When a gateway stops waiting for the catalog.
class QuorumTest {
  private final NodeConfig config = Configs.ofVoters(5);
  private final List<Member> nodes = config.founders();
  private final KnownVoters voters = new KnownVoters(config);
  private final ManifestClient manifest =
      new ManifestClient(
          config,
          voters,
          new MemoryCatalog(command -> command),
          Hedgers.over(new LocalNetwork().join(config.self().rpc())),
          (_, _, _) -> {});

  @Test
  void halfOfAnEvenNumberOfVotersIsNoQuorum() {
    voters.set(new VoterSet(1, nodes.subList(0, 4), null, null));
    assertThat(manifest.lacksQuorum(Set.of("n0"))).isFalse();
    assertThat(manifest.lacksQuorum(Set.of("n0", "n3"))).isTrue();
  }

  @Test
  void aNodeThatHasJustStartedDoesNotReportThatItHeardALeader() {
    assertThat(manifest.leaderSilenceSeconds()).isInfinite();
    manifest.hear(new Bulletin("n0", Progress.START, 0, List.of(), false, null, null));
    assertThat(manifest.leaderSilenceSeconds()).isFinite();
  }

  @Test
  void aVoterThatIsStillJoiningMayNotBeNeeded() {
    voters.set(new VoterSet(1, nodes.subList(0, 3), nodes.get(3), null));
    assertThat(manifest.lacksQuorum(Set.of("n0", "n3"))).isFalse();
    assertThat(manifest.lacksQuorum(Set.of("n0", "n1"))).isTrue();
  }
}
