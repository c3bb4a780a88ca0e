package reach.solver;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import reach.admission.HeapShares;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// Has another gateway answer one kind of query: while this one is starting or its queue is too
/// long, and when the snapshot needs a solver that this build lacks, which happens only while the
/// gateways run two releases.
final class Forwarder<Q, A> {
  /// Ends a query whose snapshot needs another build's solver.
  static final class OtherSolver extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int solver;

    OtherSolver(long snapshot, int solver) {
      super(
          "snapshot %d needs solver version %d, which no running gateway has"
              .formatted(snapshot, solver));
      this.solver = solver;
    }

    private Refusal asGone() {
      return new Refusal(Reason.SNAPSHOT_EXPIRED, String.valueOf(getMessage()));
    }

    /// No earlier build runs once the format level is this one's.
    private boolean mayRunSomewhere() {
      return solver > SketchSpec.SOLVER_VERSION || FormatLevel.current() < FormatLevel.NEWEST;
    }
  }

  /// Answers with this build's solver, or throws [OtherSolver].
  @FunctionalInterface
  interface Local<Q, A> {
    A answer(Q request, Arrival arrival, Deadline deadline);
  }

  /// The reply is a [Result], or empty from a gateway that cannot give one.
  private record Forwarded(String request, String token) {}

  /// The query's own refusal is a result, so that it is not taken for that of a node that is
  /// starting or stopping.
  private record Result(boolean refused, String json) {}

  /// When all gateways start together none is ready, and asking each for every query would cost
  /// seconds of cold handshakes and calls.
  static final int ASKED_WHILE_STARTING = 3;

  /// A query is held as bytes, as text and as lists of IDs, and its answer may repeat those.
  private static final int COPIES_OF_A_QUERY = 5;

  static final String COUNT = "solver.count";

  /// A ready gateway of any release refuses this count, where one that is starting replies with
  /// nothing, just as if it lacked a solver.
  private static final ReachRequest PROBE =
      new ReachRequest(
          List.of("any"),
          Target.EVERYONE,
          /* exact= */ true,
          new When(Long.MAX_VALUE, null, 1_000));

  private final Routes routes;
  private final String method;
  private final Class<A> answerType;
  private final Local<Q, A> local;
  private final BooleanSupplier warm;
  private final Consumer<Deadline> beforeChoosing;

  /// Until then the others are taken to be full too, since asking would double what a flood costs.
  private volatile Deadline othersFullUntil = Deadline.after(Duration.ZERO);

  /// @param warm false while this gateway is starting
  Forwarder(
      Routes routes, String method, Class<A> answerType, Local<Q, A> local, BooleanSupplier warm) {
    this(routes, method, answerType, local, warm, _ -> {});
  }

  /// @param beforeChoosing may wait until it is clear which gateway can answer first. The query
  ///   keeps the place of its arrival, ahead of the copies that its client sends meanwhile.
  Forwarder(
      Routes routes,
      String method,
      Class<A> answerType,
      Local<Q, A> local,
      BooleanSupplier warm,
      Consumer<Deadline> beforeChoosing) {
    this.beforeChoosing = beforeChoosing;
    this.warm = warm;
    this.routes = routes;
    this.method = method;
    this.answerType = answerType;
    this.local = local;
  }

  /// Takes other gateways' queries, and never passes them on.
  void serve(Class<Q> requestType, BooleanSupplier ready) {
    routes.transport.serve(
        method,
        (message, deadline) -> {
          long bytes = (long) COPIES_OF_A_QUERY * message.length;
          try (var _ = PeerRoom.reserve(method, Math.min(bytes, HeapShares.MOST_LIST_BYTES))) {
            Forwarded query = Versioned.read(message, Forwarded.class);
            Q request = Json.MAPPER.readValue(query.request(), requestType);
            return ready.getAsBoolean()
                ? Versioned.write(resultOf(request, query.token(), deadline))
                : new byte[0];
          } catch (OtherSolver _) {
            return new byte[0];
          }
        });
  }

  private Result resultOf(Q request, String token, Deadline deadline) {
    try {
      return new Result(
          false,
          Json.MAPPER.writeValueAsString(local.answer(request, Arrival.now(token), deadline)));
    } catch (Refusal refusal) {
      return new Result(true, new String(Refusals.encode(refusal), UTF_8));
    }
  }

  /// For a gateway that could answer too, but only after seconds. It is empty if no other is ready,
  /// or one refuses, since this gateway may yet have room for the query.
  private Optional<A> answerElsewhere(Q request, String token, Deadline deadline) {
    // The answer will carry the cluster's name, which must be as current as for a local one.
    routes.manifest.head(deadline);
    try {
      return askOthers(ASKED_WHILE_STARTING, request, token, deadline, _ -> {});
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  /// If no gateway has the solver, a pinned query is refused. Any other waits, since the leader
  /// soon gives new snapshots a solver that runs.
  A answer(Q request, When when, String token, Deadline deadline) {
    Arrival arrival = Arrival.now(token);
    beforeChoosing.accept(deadline);
    Optional<A> sooner =
        warm.getAsBoolean() ? Optional.empty() : answerElsewhere(request, token, deadline);
    if (sooner.isPresent()) {
      return sooner.get();
    }
    for (boolean allWereReady = false; ; ) {
      try {
        return local.answer(request, arrival, deadline);
      } catch (Refusal refusal) {
        return overflow(refusal, request, token, deadline);
      } catch (OtherSolver lacking) {
        List<Member> silent = new ArrayList<>();
        Optional<A> answer = askOthers(Integer.MAX_VALUE, request, token, deadline, silent::add);
        if (answer.isPresent()) {
          return answer.get();
        }
        deadline.check("another gateway: " + lacking.getMessage());
        if (when.snapshot() == null) {
          routes.scheduler().pause(Timing.URGENT_PERIOD);
          continue;
        }
        if (!lacking.mayRunSomewhere()) {
          throw lacking.asGone();
        }
        refuseWhileAnyIsAwaited(lacking, silent::contains);
        if (allWereReady) {
          throw lacking.asGone();
        }
        refuseWhileAnyIsAwaited(lacking, gateway -> !isReady(gateway, token, deadline));
        // One may have become ready since it was asked.
        allWereReady = true;
      }
    }
  }

  /// Planners who ask back to back collect at the slowest gateway, while the others have room.
  private A overflow(Refusal refusal, Q request, String token, Deadline deadline) {
    if (!refusal.detail().equals(QueryScheduler.QUEUE_TOO_LONG) || !othersFullUntil.passed()) {
      throw refusal;
    }
    Optional<A> answer;
    try {
      answer = askOthers(1, request, token, deadline, _ -> {});
    } catch (Refusal theirs) {
      if (!theirs.reason().retryable()) {
        throw theirs;
      }
      answer = Optional.empty();
    }
    if (answer.isEmpty()) {
      othersFullUntil = Deadline.after(Timing.CHECK_PERIOD);
    }
    return answer.orElseThrow(() -> refusal);
  }

  /// A pin is gone only if no gateway that may come back, or become ready, can have its solver.
  private void refuseWhileAnyIsAwaited(OtherSolver lacking, Predicate<Member> isAwaited) {
    List<String> awaited =
        routes.manifest.gateways().stream()
            .filter(gateway -> !gateway.name().equals(routes.self) && isAwaited.test(gateway))
            .map(Member::name)
            .sorted()
            .toList();
    if (!awaited.isEmpty()) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "%s, but %s did not answer".formatted(lacking.getMessage(), String.join(", ", awaited)));
    }
  }

  private boolean isReady(Member gateway, String token, Deadline deadline) {
    var call = routes.transport.call(gateway.rpc(), COUNT, messageOf(PROBE, token), deadline);
    try {
      return endsWhileAlive(call, gateway) && Refusals.await(call).length > 0;
    } finally {
      call.cancel(false);
    }
  }

  /// Asks them in a random order, which spreads the work.
  ///
  /// @param silent is told of each that does not answer
  private Optional<A> askOthers(
      int most, Q request, String token, Deadline deadline, Consumer<Member> silent) {
    byte[] message = messageOf(request, token);
    var others = new ArrayList<>(routes.manifest.allGateways());
    others.removeIf(gateway -> gateway.name().equals(routes.self));
    Collections.shuffle(others);
    for (Member gateway : others.subList(0, Math.min(most, others.size()))) {
      if (deadline.passed()) {
        break;
      }
      Optional<A> answer = ask(gateway, message, deadline, silent);
      if (answer.isPresent()) {
        return answer;
      }
    }
    return Optional.empty();
  }

  private byte[] messageOf(Object request, String token) {
    return Versioned.write(new Forwarded(Json.MAPPER.writeValueAsString(request), token));
  }

  private Optional<A> ask(
      Member gateway, byte[] message, Deadline deadline, Consumer<Member> silent) {
    var call = routes.transport.call(gateway.rpc(), method, message, deadline);
    try {
      if (!endsWhileAlive(call, gateway)) {
        silent.accept(gateway);
        return Optional.empty();
      }
      byte[] reply = Refusals.await(call);
      if (reply.length == 0) {
        return Optional.empty();
      }
      Result result = Versioned.read(reply, Result.class);
      if (result.refused()) {
        throw Refusals.decode(result.json().getBytes(UTF_8));
      }
      return Optional.of(Json.MAPPER.readValue(result.json(), answerType));
    } finally {
      call.cancel(false);
    }
  }

  /// A query may rightly take long, so only a ping tells that its gateway has stopped. A node that
  /// does not serve yet counts as stopped. The pings grow rarer, since hundreds of queries may
  /// wait.
  private boolean endsWhileAlive(CompletableFuture<byte[]> call, Member gateway) {
    for (Duration pause = Timing.URGENT_PERIOD;
        !Refusals.endsWithin(call, pause);
        pause = Collections.min(List.of(pause.multipliedBy(2), Timing.CHECK_PERIOD))) {
      if (!answersPing(gateway)) {
        return false;
      }
    }
    return !call.isCompletedExceptionally()
        || Refusals.of(call.exceptionNow()).reason() != Reason.UNAVAILABLE;
  }

  private boolean answersPing(Member gateway) {
    return Refusals.await(
        routes
            .transport
            .ping(gateway.rpc(), routes.scheduler().after(Timing.BRIEF_TIMEOUT))
            .handle((_, failure) -> failure == null));
  }
}
