package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.rpc.LocalNetwork;
import reach.rpc.Transport;
import reach.runtime.SystemScheduler;

class QueryLanesTest {
  private static final Address NODE = new Address("shard", 1);
  private static final byte[] LIGHT = {0};
  private static final byte[] HEAVY = {1};
  private static final Duration GENEROUS = Duration.ofMinutes(1);
  private static final Duration BRIEF = Duration.ofMillis(100);

  private final QueryLanes lanes = new QueryLanes(new SystemScheduler(), 1);
  private final Transport transport = new LocalNetwork().join(NODE);
  private final AtomicInteger lightRuns = new AtomicInteger();
  private final AtomicInteger heavyRuns = new AtomicInteger();
  private final CompletableFuture<Void> heavyStarted = new CompletableFuture<>();
  private final CompletableFuture<byte[]> heavyAnswer = new CompletableFuture<>();

  @BeforeEach
  void serve() {
    serve("query", lanes::run);
    serve("background", lanes::runInBackground);
  }

  private void serve(String method, BiConsumer<Runnable, Deadline> lane) {
    transport.serve(
        method,
        (_, deadline, query) ->
            CompletableFuture.runAsync(() -> lane.accept(query, deadline), Runnable::run),
        QueryLanes.skippingLate(
            (request, _) -> {
              if (Arrays.equals(request, LIGHT)) {
                return new byte[] {(byte) lightRuns.incrementAndGet()};
              }
              heavyRuns.incrementAndGet();
              heavyStarted.complete(null);
              return heavyAnswer.join();
            }));
  }

  @AfterEach
  void endHeavyQueries() {
    heavyAnswer.complete(new byte[0]);
  }

  private CompletableFuture<byte[]> call(String method, byte[] request, Duration timeout) {
    return transport.call(NODE, method, request, Deadline.after(timeout));
  }

  @Test
  void aLightQueryOvertakesAHeavyOneAndRunsOnce() {
    var heavy = call("query", HEAVY, GENEROUS);
    heavyStarted.join();
    assertThat(call("query", LIGHT, GENEROUS).join()).containsExactly(1);
    endHeavyQueries();
    assertThat(heavy.join()).isEmpty();
    assertThat(call("query", LIGHT, GENEROUS).join()).containsExactly(2);
  }

  @Test
  void nothingOvertakesWhileAReplicaIsApplying() {
    var _ = call("query", HEAVY, GENEROUS);
    heavyStarted.join();
    lanes.apply(
        () ->
            assertThatThrownBy(call("query", LIGHT, BRIEF)::join)
                .hasCauseInstanceOf(Refusal.class));
    assertThat(call("query", LIGHT, GENEROUS).join()).containsExactly(1);
  }

  @Test
  void backgroundQueriesTakeTurnsAndLeaveEveryOtherThreadFree() {
    var answers = IntStream.range(0, 8).mapToObj(_ -> call("background", HEAVY, GENEROUS)).toList();
    heavyStarted.join();
    assertThatThrownBy(call("background", LIGHT, BRIEF)::join).hasCauseInstanceOf(Refusal.class);

    assertThat(call("query", LIGHT, GENEROUS).join()).containsExactly(1);
    assertThat(heavyRuns).hasValue(1);

    endHeavyQueries();
    answers.forEach(CompletableFuture::join);
    // The query whose caller gave up was skipped.
    assertThat(call("background", LIGHT, GENEROUS).join()).containsExactly(2);
  }

  @Test
  void aQueryPastItsDeadlineIsSkipped() {
    Transport.Handler query = QueryLanes.skippingLate((_, _) -> LIGHT);
    assertThatThrownBy(() -> query.handle(LIGHT, Deadline.after(Duration.ZERO)))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(call("query", LIGHT, Duration.ZERO)::join).hasCauseInstanceOf(Refusal.class);
    assertThat(call("query", LIGHT, GENEROUS).join()).containsExactly(1);
  }
}
