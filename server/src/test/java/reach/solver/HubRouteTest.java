package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reach.base.Clock;
import reach.base.Deadline;
import reach.cluster.GroupSet;
import reach.cluster.Section;
import reach.question.Request;
import reach.sketch.Sharding;

class HubRouteTest {
  private static final Duration HOURS = Duration.ofHours(6);

  @Test
  @Timeout(60)
  void hubStopsCallingTheRollOnceItsOwnCallerGivesUp() {
    List<CompletableFuture<byte[]>> calls = new ArrayList<>();
    var looksSinceRollCall = new AtomicInteger();
    // A handler's clock jumps past its deadline when the caller gives up.
    Clock clock =
        () -> calls.size() > 1 && looksSinceRollCall.incrementAndGet() > 1 ? HOURS.toNanos() : 0;
    var route =
        new HubRoute(
            List.of(new Section(0, 2)),
            (_, _, _) -> {
              calls.add(new CompletableFuture<>());
              return calls.getLast();
            },
            Section::first,
            /* merges= */ false);
    var errand =
        new Errand(
            GroupSet.founding(new Sharding(2, 2)),
            _ -> false,
            new Request(1, List.of()).toBytes(),
            Errand.Kind.SUMS,
            Merging.NONE,
            Deadline.after(clock, HOURS));

    assertThatThrownBy(() -> route.deliver(errand, (_, _) -> {}))
        .hasMessage("no answer from shard 0: it is no longer waited for");
    assertThat(calls).hasSize(3).allMatch(CompletableFuture::isCancelled);
  }
}
