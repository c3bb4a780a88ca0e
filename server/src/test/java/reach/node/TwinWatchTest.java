package reach.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.manifest.Configs;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Timing;

/// n0 has five fellow founders, of which only those that a test starts are left.
class TwinWatchTest {
  private final NodeConfig config = Configs.of(6, 1, 1);
  private final LocalNetwork network = new LocalNetwork();
  private final Host twin = hostAt(new Address("elsewhere", 1));
  private final TwinWatch first = start(config.self());

  @Test
  void aTwinIsFoundByTheLastFounderThatRuns() {
    start(config.founders().getLast());
    assertTwinStops();
  }

  @Test
  void aTwinIsFoundByAVoterThatItsFolderDoesNotName() {
    Member voter = Configs.member(9, 1);
    start(voter);
    twin.voters().set(new VoterSet(1, List.of(voter), null, null));
    assertTwinStops();
  }

  @Test
  void aNodeKeepsToThreeOthersWhileTheyAnswer() {
    config.founders().subList(2, 5).forEach(this::start);

    assertThat(first.run()).isEqualTo(Timing.CHECK_PERIOD);
    assertThat(IntStream.range(0, 9).mapToObj(_ -> first.run())).containsOnly(Timing.IDLE_PERIOD);
  }

  private void assertTwinStops() {
    var watch = new TwinWatch(twin);
    assertThatThrownBy(() -> IntStream.range(0, 6).forEach(_ -> watch.run()))
        .hasMessageContaining("n0 already runs");
  }

  private TwinWatch start(Member node) {
    return new TwinWatch(hostAt(node.rpc()));
  }

  private Host hostAt(Address address) {
    return Host.of(config, network.join(address), new SimpleMeterRegistry());
  }
}
