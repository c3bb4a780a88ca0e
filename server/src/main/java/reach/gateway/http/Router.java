package reach.gateway.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.http.MethodNotAllowedResponse;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.admission.AdmissionQueue;
import reach.admission.RetrySpacing;
import reach.base.Checks;
import reach.base.Reason;
import reach.base.Refusal;

/// The steps that every route shares: take a place in a queue, check the token, answer, and turn a
/// failure into a problem document.
public final class Router {
  /// The route that makes a catalog, and so cannot wait for one.
  public static final String INIT = "/v1/init";

  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final Duration[] WAIT_BUCKETS =
      LongStream.of(5, 10, 25, 50, 100, 250, 500, 1000, 2000, 3000, 10_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  /// Slows clients that come straight back, whose refusals would take the cores from the answers.
  private static final Duration FLOOD_PAUSE = Duration.ofMillis(400);

  private final RoutesConfig routes;
  private final Access access;
  private final Queues queues;
  private final Backend backend;
  private final MeterRegistry meters;
  private final RetrySpacing retries = new RetrySpacing();

  @FunctionalInterface
  public interface Action {
    Reply answer(Exchange exchange) throws IOException;
  }

  public Router(
      RoutesConfig routes, Access access, Queues queues, Backend backend, MeterRegistry meters) {
    this.backend = backend;
    this.routes = routes;
    this.access = access;
    this.queues = queues;
    this.meters = meters;
    routes.exception(HttpResponseException.class, this::refuse);
    routes.exception(Exception.class, this::refuse);
  }

  /// Adds a route that needs no token. Its reply must be quick and short.
  public void open(String path, Supplier<Reply> reply) {
    register(HandlerType.GET, path, context -> reply.get().sendShort(context));
  }

  public void add(
      HandlerType method, String path, Access.Right right, AdmissionQueue queue, Action action) {
    add(method, path, right, _ -> queue, action);
  }

  public void add(
      HandlerType method,
      String path,
      Access.Right right,
      Function<Context, AdmissionQueue> queueOf,
      Action action) {
    String route = method + " " + path;
    Timer wait =
        Timer.builder("reach.http.wait")
            .tag("route", route)
            .serviceLevelObjectives(WAIT_BUCKETS)
            .register(meters);
    Action guarded = new RestoreGate(backend.manifest()).guard(path, action);
    Handler handler =
        context -> {
          Timer.Sample sample = Timer.start(meters);
          Supplier<Optional<String>> lostQuorum =
              right.outlastsQuorum() || path.equals(INIT) ? Optional::empty : this::lostQuorum;
          try (var exchange =
              new Exchange(
                  context,
                  queueOf.apply(context),
                  queues.queries()::overloadedSince,
                  () -> lostQuorum.get().isPresent())) {
            lostQuorum.get().ifPresent(Router::unavailable);
            exchange.authorize(access, route, right);
            if (path.startsWith("/v1/") && !path.equals(INIT)) {
              backend.obstacle().get().ifPresent(Router::unavailable);
            }
            exchange.send(answer(exchange, guarded));
          } catch (Refusal refusal) {
            if (refusal.reason().retryable()) {
              lostQuorum.get().ifPresent(Router::unavailable);
            }
            if (path.equals("/v1/plans")) System.out.println("REFUSED " + System.currentTimeMillis() / 1000 % 1000 + " " + refusal.reason() + " " + refusal.detail());
            throw namingAwaitedNodes(refusal);
          }
          sample.stop(wait);
        };
    register(method, path, handler);
  }

  private void register(HandlerType method, String path, Handler handler) {
    Handler guarded =
        context -> {
          try {
            handler.handle(context);
          } catch (InternalError unreadable) {
            // The JVM reports a disk's failure under a mapped file, such as the names', this way.
            throw Checks.fatal(unreadable);
          } catch (Error error) {
            // Left alone, Javalin answers with an empty body.
            throw new IllegalStateException(error);
          }
        };
    routes.addHttpHandler(method, path, guarded);
    if (method.equals(HandlerType.GET)) {
      // Left alone, Javalin answers HEAD with 200 whatever GET would say.
      routes.head(path, guarded);
    }
  }

  /// A node that an operator must repair may be shut out by the voters, which is then the cause.
  private Optional<String> lostQuorum() {
    return backend.manifest().lostQuorum().map(cause -> backend.obstacle().get().orElse(cause));
  }

  private Refusal namingAwaitedNodes(Refusal refusal) {
    return backend
        .catalogWaits()
        .get()
        .filter(_ -> refusal.reason() == Reason.UNAVAILABLE)
        .map(cause -> new Refusal(Reason.UNAVAILABLE, "%s (%s)".formatted(refusal.detail(), cause)))
        .orElse(refusal);
  }

  private static void unavailable(String cause) {
    throw new Refusal(Reason.UNAVAILABLE, cause);
  }

  private Reply answer(Exchange exchange, Action action) throws IOException {
    try {
      return action.answer(exchange);
    } catch (Refusal refusal) {
      if (refusal.segments().isEmpty() && refusal.badRows().isEmpty()) {
        throw exchange.causeOf(refusal);
      }
      // A list of segments or of bad rows can be long, so it is sent within the reservation.
      return counted(refusal);
    }
  }

  private void refuse(Exception failure, Context context) {
    if (context.res().isCommitted()) {
      LOG.debug("a client left during its answer", failure);
      return;
    }
    Reply reply = counted(failure);
    if (failure instanceof MethodNotAllowedResponse wrongMethod) {
      context.header("Allow", String.join(", ", wrongMethod.getDetails().values()));
    }
    reply.sendShort(context);
  }

  private Reply counted(Exception failure) {
    Problem problem = Problem.of(failure);
    meters.counter("reach.http.refusals", "status", String.valueOf(problem.status())).increment();
    long seconds = problem.status() == 429 ? retries.secondsToWait(System.nanoTime()) : 1;
    if (seconds == RetrySpacing.MOST_SECONDS) {
      LockSupport.parkNanos(FLOOD_PAUSE.toNanos());
    }
    return problem.toReply(seconds);
  }
}
