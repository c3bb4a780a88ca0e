package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.rpc.Transport;
import reach.runtime.Hedger;

/// One caller and three replicas, of which the last is always near, in simulated time.
class NearReplicaTest {
  private static final String METHOD = "ask";
  private static final int NEAR = 2;

  private final World world = new World(1);
  private final SimNetwork network = new SimNetwork(world);
  private final SimProcess caller = new SimProcess(world);
  private final Hedger hedger =
      new Hedger(network.attach("caller", "", caller), caller, new SimpleMeterRegistry());
  private final int[] served = new int[3];
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<Member> replicas = IntStream.range(0, 3).mapToObj(this::replica).toList();
  private Duration work = Duration.ofMillis(5);

  @Test
  void roundsStayOnTheirSiteAndSpreadAgainOnceNoneIsFar() {
    setDistance(80);
    rounds(200);
    rounds(200);
    assertThat(served).containsExactly(0, 0, 800);
    assertThat(hedger.nearFirst(replicas)).startsWith(replicas.get(NEAR)).hasSize(3);

    setDistance(0);
    rounds(1_000);
    rounds(200);
    assertThat(Arrays.stream(served)).allMatch(calls -> calls > 200);
    assertThat(hedger.nearFirst(replicas)).isEqualTo(replicas);
  }

  @Test
  void aFewMillisecondsUnbalanceNothing() {
    setDistance(4);
    rounds(1_000);
    rounds(200);

    assertThat(Arrays.stream(served)).allMatch(calls -> calls > 200);
  }

  @Test
  void callsThatTakeLongerThanTheDistanceAreSharedByAll() {
    setDistance(80);
    work = Duration.ofMillis(400);
    rounds(50);
    rounds(50);

    assertThat(Arrays.stream(served)).allMatch(calls -> calls > 30);
  }

  @Test
  void farReplicasStandInPromptlyForANearOneThatIsPaused() {
    setDistance(80);
    rounds(200);
    processes.get(NEAR).freeze(Duration.ofHours(1));
    long start = world.nanos();

    rounds(1);

    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofMillis(600));
  }

  private void setDistance(int millis) {
    for (Member far : replicas.subList(0, NEAR)) {
      for (String method : List.of(METHOD, Transport.PING)) {
        network.lateCalls.put(List.of("caller", far.host(), method), Duration.ofMillis(millis));
      }
    }
  }

  private Member replica(int number) {
    var process = new SimProcess(world);
    processes.add(process);
    String name = "replica" + number;
    network
        .attach(name, "", process)
        .serve(
            METHOD,
            (request, _) -> {
              served[number]++;
              process.pause(work);
              return request;
            });
    return new Member(name, List.of(), "", name, 0);
  }

  /// Each has four calls at once.
  private void rounds(int count) {
    Arrays.fill(served, 0);
    var addresses = replicas.stream().map(Member::rpc).toList();
    for (int round = 0; round < count; round++) {
      var deadline = caller.after(Duration.ofSeconds(10));
      var calls =
          Stream.generate(
                  () -> hedger.callReplica(() -> addresses, METHOD, new byte[0], 1, deadline))
              .limit(4)
              .toList();
      while (!calls.stream().allMatch(CompletableFuture::isDone)) {
        assertThat(world.step()).isTrue();
      }
      calls.forEach(CompletableFuture::join);
    }
  }
}
