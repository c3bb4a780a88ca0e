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

  private interface Answerer {
    Message answer(byte[] request, Deadline deadline) throws Exception;
  }

  private record Service<H>(Transport.Dispatcher dispatcher, H handler) {}

  private final Map<String, Service<Answerer>> methods = new ConcurrentHashMap<>();
  private final Map<String, Service<IncarnationHandler>> incarnationMethods =
      new ConcurrentHashMap<>();
  private final Semaphore running = new Semaphore(MAX_RUNNING);

  void serve(String method, Transport.Dispatcher dispatcher, Transport.Handler handler) {
    Answerer answerer = (request, deadline) -> Message.of(handler.handle(request, deadline));
    register(methods, method, new Service<>(dispatcher, answerer));
  }

  void serve(String method, Transport.Dispatcher dispatcher, IncarnationHandler handler) {
    register(incarnationMethods, method, new Service<>(dispatcher, handler));
  }

  private static <S> void register(Map<String, S> services, String method, S service) {
    invariant(services.putIfAbsent(method, service) == null, method + " already has a handler");
  }

  private @Nullable Service<Answerer> find(String method, @Nullable Incarnation caller) {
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
  CompletableFuture<Message> run(
      String method,
      @Nullable Incarnation caller,
      byte[] request,
      Duration timeout,
      Runnable finished) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    Service<Answerer> service = find(method, caller);
    if (method.equals(Transport.PING)) {
      reply.complete(Message.EMPTY);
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
      Service<Answerer> service,
      byte[] request,
      Deadline deadline,
      CompletableFuture<Message> reply,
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
      Answerer handler,
      byte[] request,
      Deadline deadline,
      CompletableFuture<Message> reply) {
    try {
      Message message = handler.answer(request, deadline);
      if (message.length() > Transport.MAX_MESSAGE_BYTES) {
        throw Refusals.tooLarge("the reply to " + method, message.length());
      }
      reply.complete(message);
    } catch (Exception e) {
      refuse(method, e, reply);
    } catch (Error e) {
      reply.completeExceptionally(Refusals.of(e));
      throw e;
    }
  }

  private static void refuse(String method, Throwable failure, CompletableFuture<Message> reply) {
    Refusal refusal = Refusals.of(failure);
    if (refusal != failure && refusal != failure.getCause()) {
      LOG.warn("{} failed", method, failure);
    }
    reply.completeExceptionally(refusal);
  }

  /// Jumps past the deadline once the caller has given up, so that a handler which checks its
  /// deadline drops work that nobody waits for.
  private record CallClock(CompletableFuture<Message> reply, Duration timeout) implements Clock {
    @Override
    public long nanos() {
      return SYSTEM.nanos() + (reply.isCompletedExceptionally() ? timeout.toNanos() : 0);
    }
  }
}
