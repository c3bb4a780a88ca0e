package reach.rpc;

import static reach.base.Checks.invariant;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Incarnation;
import reach.rpc.IncarnationTransport.IncarnationHandler;

/// The methods that one node serves, and the calls to them that are under way.
final class Handlers {
  static final int MAX_RUNNING = 16_384;
  private static final Logger LOG = LoggerFactory.getLogger(Handlers.class);

  private record Service<H>(Transport.Dispatcher dispatcher, H handler) {}

  private final Map<String, Service<Transport.Handler>> methods = new ConcurrentHashMap<>();
  private final Map<String, Service<IncarnationHandler>> incarnationMethods =
      new ConcurrentHashMap<>();
  private final Semaphore running = new Semaphore(MAX_RUNNING);

  void serve(String method, Transport.Dispatcher dispatcher, Transport.Handler handler) {
    register(methods, method, new Service<>(dispatcher, handler));
  }

  void serve(String method, Transport.Dispatcher dispatcher, IncarnationHandler handler) {
    register(incarnationMethods, method, new Service<>(dispatcher, handler));
  }

  private static <S> void register(Map<String, S> services, String method, S service) {
    invariant(services.putIfAbsent(method, service) == null, method + " already has a handler");
  }

  private @Nullable Service<Transport.Handler> find(String method, @Nullable Incarnation caller) {
    if (caller == null) {
      return methods.get(method);
    }
    var service = incarnationMethods.get(method);
    return service == null
        ? null
        : new Service<>(
            service.dispatcher,
            (request, deadline) -> service.handler.handle(caller, request, deadline));
  }

  /// Starts a handler. Ending the returned future early makes the handler's deadline pass.
  ///
  /// @param finished runs once the request is no longer in use
  CompletableFuture<byte[]> run(
      String method,
      @Nullable Incarnation caller,
      byte[] request,
      Duration timeout,
      Runnable finished) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    Service<Transport.Handler> service = find(method, caller);
    if (method.equals(Transport.PING)) {
      reply.complete(new byte[0]);
    } else if (service == null) {
      reply.completeExceptionally(
          new Refusal(Reason.UNAVAILABLE, "the node does not serve " + method + " yet"));
    } else if (!running.tryAcquire()) {
      reply.completeExceptionally(
          new Refusal(Reason.OVERLOADED, "the node is running " + MAX_RUNNING + " calls"));
    } else {
      Deadline deadline = Deadline.after(new CallClock(reply, timeout), timeout);
      dispatch(
          method,
          service,
          request,
          deadline,
          reply,
          () -> {
            running.release();
            finished.run();
          });
      return reply;
    }
    finished.run();
    return reply;
  }

  /// A call that ends before its turn is released at once, and its handler is skipped.
  private static void dispatch(
      String method,
      Service<Transport.Handler> service,
      byte[] request,
      Deadline deadline,
      CompletableFuture<byte[]> reply,
      Runnable release) {
    var taken = new AtomicBoolean();
    Timers.whenDone(
        reply,
        (_, _) -> {
          if (!taken.getAndSet(true)) {
            release.run();
          }
        });
    Runnable handling =
        () -> {
          if (!taken.getAndSet(true)) {
            try {
              answer(method, service.handler, request, deadline, reply);
            } finally {
              release.run();
            }
          }
        };
    try {
      var _ =
          service
              .dispatcher
              .dispatch(request, deadline, handling)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      refuse(method, failure, reply);
                    }
                  });
    } catch (RuntimeException e) {
      refuse(method, e, reply);
    }
  }

  private static void answer(
      String method,
      Transport.Handler handler,
      byte[] request,
      Deadline deadline,
      CompletableFuture<byte[]> reply) {
    try {
      byte[] bytes = handler.handle(request, deadline);
      if (bytes.length > Transport.MAX_MESSAGE_BYTES) {
        throw Refusals.tooLarge("the reply to " + method, bytes.length);
      }
      reply.complete(bytes);
    } catch (Exception e) {
      refuse(method, e, reply);
    } catch (Error e) {
      reply.completeExceptionally(Refusals.of(e));
      throw e;
    }
  }

  private static void refuse(String method, Throwable failure, CompletableFuture<byte[]> reply) {
    Refusal refusal = Refusals.of(failure);
    if (refusal != failure && refusal != failure.getCause()) {
      LOG.warn("{} failed", method, failure);
    }
    reply.completeExceptionally(refusal);
  }

  /// Jumps past the deadline once the caller has given up, so that a handler which checks its
  /// deadline drops work that nobody waits for.
  private record CallClock(CompletableFuture<byte[]> reply, Duration timeout) implements Clock {
    @Override
    public long nanos() {
      return SYSTEM.nanos() + (reply.isCompletedExceptionally() ? timeout.toNanos() : 0);
    }
  }
}
