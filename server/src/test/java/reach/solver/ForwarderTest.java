package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

class ForwarderTest {
  @Test
  void aPinIsNotCalledGoneWhileTheGatewayWithItsSolverIsPaused() {
    try (var cluster = new GrowingCluster(2, 0)) {
      var forwarder =
          new Forwarder<String, String>(
              cluster.routesOf(cluster.gateways().getFirst()),
              "query",
              String.class,
              (_, _, _) -> {
                throw new Forwarder.OtherSolver(1, 0);
              },
              () -> true);
      new Forwarder<String, String>(
              cluster.routesOf(cluster.gateways().getLast()),
              "query",
              String.class,
              (_, _, _) -> "answer",
              () -> true)
          .serve(String.class, () -> true);
      Supplier<String> pinned =
          () ->
              forwarder.answer(
                  "question",
                  new When(1L, null, 30_000),
                  "",
                  Deadline.after(Duration.ofSeconds(30)));
      cluster.network.pause(cluster.gateways().getLast().rpc());

      assertThat(catchThrowableOfType(Refusal.class, pinned::get).reason())
          .isEqualTo(Reason.UNAVAILABLE);
    }
  }
}
