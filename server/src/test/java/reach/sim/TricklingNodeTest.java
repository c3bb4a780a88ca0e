package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.cluster.Address;
import reach.runtime.Hedger;
import reach.runtime.LongPoll;
import reach.runtime.Watermark;

/// Polls whose reply needs a second from any server, in simulated time.
class TricklingNodeTest {
  private static final String METHOD = "poll";
  private static final int REPLY_BYTES = 1_000_000;
  private static final int TRICKLE_BYTES_PER_SECOND = 5_000;

  private final World world = new World(1);
  private final SimNetwork network = new SimNetwork(world);
  private final SimProcess caller = new SimProcess(world);
  private final Hedger hedger =
      new Hedger(network.attach("caller", "", caller), caller, new SimpleMeterRegistry());
  private final List<Address> servers = IntStream.range(0, 3).mapToObj(this::server).toList();

  @ParameterizedTest
  @CsvSource({"0, 10", "0, 500", "0, 900", "5, 10", "5, 500", "5, 900"})
  void aServerThatBeginsToTrickleIsPassedOver(int earlierPolls, int trickleAfterMillis) {
    finishPolls(earlierPolls);
    String first = servers.getFirst().host();
    caller.later(
        Duration.ofMillis(trickleAfterMillis),
        () -> network.thinUplinks.put(first, TRICKLE_BYTES_PER_SECOND));

    long start = world.nanos();
    finishPolls(1);

    assertThat(Duration.ofNanos(world.nanos() - start))
        .isLessThan(Duration.ofMillis(trickleAfterMillis).plusSeconds(1 + 3));
  }

  @Test
  void serversThatAreKnownToBeAsSlowGetNoCopy() {
    finishPolls(5);
    long before = network.squeezedBytes;

    finishPolls(10);

    assertThat(network.squeezedBytes - before).isLessThan(10L * REPLY_BYTES + REPLY_BYTES / 10);
  }

  private Address server(int number) {
    var address = new Address("server" + number, number);
    network
        .attach(address.host(), "", new SimProcess(world))
        .serve(METHOD, (_, _) -> new byte[REPLY_BYTES]);
    network.thinUplinks.put(address.host(), REPLY_BYTES);
    return address;
  }

  private void finishPolls(int count) {
    for (int i = 0; i < count; i++) {
      var due = new LongPoll(METHOD, 0, new Watermark(1), _ -> new byte[0], Duration.ofMillis(100));
      CompletableFuture<byte[]> reply = hedger.poll(() -> servers, due);
      while (!reply.isDone()) {
        assertThat(world.step()).isTrue();
      }
      assertThat(reply.join()).hasSize(REPLY_BYTES);
    }
  }
}
