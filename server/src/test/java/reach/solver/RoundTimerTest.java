package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundTimerTest {
  @Test
  void chargesTheTailToTheGroupThatAnsweredLast() {
    var meters = new SimpleMeterRegistry();
    var nanos = new AtomicLong();
    var timer = new RoundTimer(meters, nanos::get, "groups", Errand.Kind.ANSWERS, 20);
    List<CompletableFuture<byte[]>> calls =
        IntStream.range(0, 20).mapToObj(g -> timer.timing(g, new CompletableFuture<>())).toList();
    for (CompletableFuture<byte[]> call : calls.reversed()) {
      assertThat(meters.getMeters()).isEmpty();
      nanos.addAndGet(1_000_000_000);
      call.complete(new byte[0]);
    }
    assertThat(List.of("half", "most", "all"))
        .map(part -> meters.get("reach.round." + part).timer().totalTime(TimeUnit.SECONDS))
        .containsExactly(10.0, 18.0, 20.0);
    assertThat(meters.get("reach.round.tail.seconds").tag("group", "0").counter().count())
        .isEqualTo(2.0);
  }
}
