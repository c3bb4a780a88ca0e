package reach.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.SystemScheduler;
import reach.runtime.Timing;
import reach.sketch.Sharding;

class VotersClockTest {
  @Test
  void aLeadersWrongClockIsOutvoted() {
    assertTellsTheTime(1, 0, 0);
    assertTellsTheTime(-1, 0, 0);
  }

  @Test
  void aFollowersWrongClockMovesNothing() {
    assertTellsTheTime(0, 1, 0);
    assertTellsTheTime(0, -1, 0);
  }

  @Test
  void aFastClockEndsNothingWhileAnotherVoterIsDown() {
    assertTellsTheTime(1, 0);
    assertTellsTheTime(0, 1);
  }

  @Test
  void aVoterThatHasHeardNoOtherGoesByItsOwnClock() {
    assertTellsTheTime(0);
  }

  /// Of the first of three voters. Those without a clock are down.
  private static void assertTellsTheTime(int... hoursAhead) {
    VotersClock clock = start(hoursAhead);
    var scheduler = new SystemScheduler();
    Deadline deadline = scheduler.after(Timing.LONG_TIMEOUT);
    long off;
    do {
      var _ = clock.poll();
      scheduler.pause(Timing.URGENT_PERIOD);
      off = minutesOff(clock);
    } while (off != 0 && !deadline.passed());
    assertThat(off).isZero();
  }

  private static long minutesOff(InstantSource clock) {
    return Duration.between(Instant.now(), clock.instant()).toMinutes();
  }

  private static VotersClock start(int... hoursAhead) {
    List<Member> voters =
        IntStream.range(0, 3)
            .mapToObj(
                i -> new Member("n" + i, List.of(Role.values()), "n" + i, "127.0.0.1", 10 * i))
            .toList();
    var network = new LocalNetwork();
    List<VotersClock> clocks = new ArrayList<>();
    for (int hours : hoursAhead) {
      Member self = voters.get(clocks.size());
      Path none = Path.of("unused");
      var config =
          new NodeConfig(
              "test", self, voters, new Sharding(1, 1), self.host(), false, none, none, 60, 60);
      Host host = Host.of(config, network.join(self.rpc()), new SimpleMeterRegistry());
      clocks.add(VotersClock.serve(host, () -> Instant.now().plus(Duration.ofHours(hours))));
    }
    return clocks.getFirst();
  }
}
