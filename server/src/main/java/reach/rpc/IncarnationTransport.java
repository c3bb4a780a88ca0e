package reach.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Incarnation;

/// A transport whose requests can name the caller's [Incarnation]. Such requests have their own
/// handlers: they never reach one of [#serve(String, Handler)], nor plain requests one of these.
public interface IncarnationTransport extends Transport {
  /// As [#call(Address, String, byte[], Deadline)], which names no incarnation. The reply to one
  /// that does has a trailer, unless it is too short for one.
  CompletableFuture<Message> call(
      Address to, String method, @Nullable Incarnation caller, byte[] request, Deadline deadline);

  @Override
  default CompletableFuture<byte[]> call(
      Address to, String method, byte[] request, Deadline deadline) {
    return reading(call(to, method, null, request, deadline), Message::body);
  }

  /// What a reader makes of a call's reply. Cancelling that cancels the call.
  static CompletableFuture<byte[]> reading(
      CompletableFuture<Message> call, Function<Message, byte[]> reader) {
    var reply = new CompletableFuture<byte[]>();
    var _ = reply.whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.thenApply(reader)
            .handle(
                (bytes, failure) ->
                    failure == null
                        ? reply.complete(bytes)
                        : reply.completeExceptionally(Refusals.of(failure)));
    return reply;
  }

  void serve(String method, Dispatcher dispatcher, IncarnationHandler handler);

  /// A [Handler] that is told the caller's incarnation, and gives its reply a trailer.
  @FunctionalInterface
  interface IncarnationHandler {
    Message handle(Incarnation caller, byte[] request, Deadline deadline) throws Exception;
  }
}
