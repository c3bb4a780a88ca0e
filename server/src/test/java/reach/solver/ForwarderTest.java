package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import reach.admission.HeapShares;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.SketchSpec;

class ForwarderTest {
  @Test
  void aPinIsGoneOnlyOnceEveryGatewayIsReadyAndLacksItsSolver() {
    try (var cluster = new GrowingCluster(2, 0)) {
      Forwarder.Local<ReachRequest, String> lacking =
          (request, _, _) -> {
            throw Objects.equals(request.when().snapshot(), 1L)
                ? new Forwarder.OtherSolver(1, SketchSpec.SOLVER_VERSION + 1)
                : new Refusal(Reason.FUTURE_SNAPSHOT, "not yet");
          };
      var both =
          cluster.gateways().stream()
              .map(cluster::routesOf)
              .map(at -> new Forwarder<>(at, Forwarder.COUNT, String.class, lacking, () -> true))
              .toList();
      var ready = new AtomicBoolean();
      both.getLast().serve(ReachRequest.class, ready::get);
      var count =
          new ReachRequest(List.of("a"), Target.EVERYONE, false, new When(1L, null, 30_000));
      Supplier<String> pinned =
          () ->
              both.getFirst()
                  .answer(count, count.when(), "", Deadline.after(Duration.ofSeconds(30)));

      assertThat(catchThrowableOfType(Refusal.class, pinned::get).reason())
          .isEqualTo(Reason.UNAVAILABLE);
      ready.set(true);
      assertThat(catchThrowableOfType(Refusal.class, pinned::get).reason())
          .isEqualTo(Reason.SNAPSHOT_EXPIRED);
    }
  }

  @Test
  void aQueryThatFindsTheQueueTooLongGoesToAGatewayWithRoomOrIsRefused() {
    try (var cluster = new GrowingCluster(2, 0)) {
      var full = new Refusal(Reason.OVERLOADED, QueryScheduler.QUEUE_TOO_LONG);
      var hasRoom = new AtomicBoolean(true);
      var forwarder =
          new Forwarder<String, String>(
              cluster.routesOf(cluster.gateways().getFirst()),
              "query",
              String.class,
              (_, _, _) -> {
                throw full;
              },
              () -> true);
      new Forwarder<String, String>(
              cluster.routesOf(cluster.gateways().getLast()),
              "query",
              String.class,
              (_, _, _) ->
                  Optional.of("elsewhere").filter(_ -> hasRoom.get()).orElseThrow(() -> full),
              () -> true)
          .serve(String.class, () -> true);
      Callable<String> ask =
          () -> forwarder.answer("question", When.NOW, "", Deadline.after(Duration.ofSeconds(30)));

      await().until(ask, "elsewhere"::equals);
      hasRoom.set(false);
      assertThat(catchThrowableOfType(Refusal.class, ask::call)).isSameAs(full);
      hasRoom.set(true);
      await().ignoreExceptions().until(ask, "elsewhere"::equals);
    }
  }

  @Test
  void aQueryOfAnotherGatewayHoldsItsMemoryUntilItIsAnswered() {
    try (var cluster = new GrowingCluster(2, 0)) {
      String question = "x".repeat(1 << 20);
      var both =
          cluster.gateways().stream()
              .map(cluster::routesOf)
              .map(
                  at ->
                      new Forwarder<String, Long>(
                          at,
                          "query",
                          Long.class,
                          (_, _, _) -> HeapShares.REQUESTS.heldBytes(),
                          () -> false))
              .toList();
      both.getLast().serve(String.class, () -> true);
      Callable<Long> held =
          () ->
              both.getFirst()
                  .answer(question, When.NOW, "", Deadline.after(Duration.ofSeconds(30)));

      await().until(held, bytes -> bytes >= 3L * question.length());
    }
  }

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
