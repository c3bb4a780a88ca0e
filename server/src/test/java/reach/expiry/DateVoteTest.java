package reach.expiry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.change.Days;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.sketch.Sharding;

class DateVoteTest {
  private static final Instant NOON = Instant.parse("2027-01-10T12:00:00Z");
  private static final Instant NEXT_YEAR = NOON.plus(Duration.ofDays(365));

  @Test
  void oneWrongClockMovesTheDateNeitherWay() {
    assertThat(vote(NEXT_YEAR, NOON, NOON).day()).isEqualTo(Days.at(NOON));
    assertThat(vote(Instant.EPOCH, NOON, NOON).day()).isEqualTo(Days.at(NOON));
  }

  @Test
  void thereIsNoDateWhileOneVoterIsWrongAndAnotherIsDown() {
    assertThatThrownBy(() -> vote(NEXT_YEAR, NOON))
        .hasMessageContaining("n0=2028-01-10, n1=2027-01-10");
  }

  @Test
  void theDateHoldsUntilTheFirstOfItsVotersReachesMidnight() {
    assertThat(vote(NOON, Instant.parse("2027-01-10T23:59:59.750Z")).millisLeft()).isEqualTo(250);
  }

  @Test
  void aJoiningVoterThatIsDownIsNoSecondFailure() {
    Host first = start(NOON, NOON);
    var joining = new Member("n3", List.of(Role.values()), "n3", "127.0.0.1", 30);
    first.voters().set(new VoterSet(1, first.voters().all(), joining, "n2"));

    assertThat(DateVote.count(first).day()).isEqualTo(Days.at(NOON));
  }

  private static DateVote.Reading vote(Instant... clocks) {
    return DateVote.count(start(clocks));
  }

  /// The first of three voters. Those without a clock are down.
  private static Host start(Instant... clocks) {
    List<Member> voters =
        IntStream.range(0, 3)
            .mapToObj(
                i -> new Member("n" + i, List.of(Role.values()), "n" + i, "127.0.0.1", 10 * i))
            .toList();
    var network = new LocalNetwork();
    List<Host> hosts = new ArrayList<>();
    for (Instant clock : clocks) {
      Member self = voters.get(hosts.size());
      Path none = Path.of("unused");
      var config =
          new NodeConfig(
              "test", self, voters, new Sharding(1, 1), self.host(), false, none, none, 60, 60);
      hosts.add(Host.of(config, network.join(self.rpc()), new SimpleMeterRegistry()));
      DateVote.serve(hosts.getLast(), () -> clock);
    }
    return hosts.getFirst();
  }
}
