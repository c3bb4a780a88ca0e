package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.cluster.Address;
import reach.runtime.Cohort;
import reach.runtime.Hedger;

/// Rounds to the groups of one section, in simulated time.
class StragglerTest {
  private static final String METHOD = "ask";
  private static final int GROUPS = 14;
  private static final Duration PAUSE = Duration.ofMillis(80);

  private final World world = new World(1);
  private final SimNetwork network = new SimNetwork(world);
  private final SimProcess caller = new SimProcess(world);
  private final Hedger hedger =
      new Hedger(network.attach("caller", "", caller), caller, new SimpleMeterRegistry());
  private final List<List<Address>> groups =
      IntStream.range(0, GROUPS)
          .mapToObj(
              group -> IntStream.range(3 * group, 3 * group + 3).mapToObj(this::replica).toList())
          .toList();
  private boolean nextCallMeetsAPause;

  @Test
  void aLightRoundOutrunsAPauseThoughOtherRoundsAreHeavier() {
    for (int turn = 0; turn < 20; turn++) {
      round(/* workMillis= */ 60);
      nextCallMeetsAPause = true;

      assertThat(round(/* workMillis= */ 2)).isLessThan(PAUSE.dividedBy(3));
    }
  }

  @Test
  void aRoundWithNoStragglerAsksEachGroupOnce() {
    for (int workMillis = 0; workMillis < 20; workMillis++) {
      round(workMillis);
    }

    assertThat(network.calls(METHOD)).isEqualTo(20 * GROUPS);
  }

  private Address replica(int number) {
    var process = new SimProcess(world);
    var address = new Address("replica" + number, number);
    network
        .attach(address.host(), "", process)
        .serve(
            METHOD,
            (request, _) -> {
              if (nextCallMeetsAPause) {
                nextCallMeetsAPause = false;
                process.freeze(PAUSE);
              }
              process.pause(Duration.ofMillis(request[0]));
              return request;
            });
    return address;
  }

  private Duration round(int workMillis) {
    long start = world.nanos();
    var cohort = new Cohort(caller, GROUPS, 1);
    var deadline = caller.after(Duration.ofSeconds(10));
    byte[] request = {(byte) workMillis};
    var calls =
        groups.stream()
            .map(group -> hedger.callReplica(() -> group, METHOD, request, cohort, 0, deadline))
            .toList();
    while (!calls.stream().allMatch(CompletableFuture::isDone)) {
      assertThat(world.step()).isTrue();
    }
    return Duration.ofNanos(world.nanos() - start);
  }
}
