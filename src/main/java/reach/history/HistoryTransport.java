package reach.history;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.rpc.Transport;

/// Puts the node's history in the name of every method, so that calls between histories find no
/// handler. Until the node follows one, it neither calls nor serves.
///
/// @param guard may refuse to serve in a history; it runs before and after each handler
record HistoryTransport(
    Transport transport, CompletableFuture<String> followed, Consumer<String> guard)
    implements Transport {
  @Override
  public CompletableFuture<byte[]> call(
      Address to, String method, byte[] request, Deadline deadline) {
    if (method.equals(PING)) {
      return transport.call(to, method, request, deadline);
    }
    if (!followed.isDone()) {
      return CompletableFuture.failedFuture(
          new Refusal(Reason.UNAVAILABLE, "this node has not heard from the catalog yet"));
    }
    return transport.call(to, qualified(method, followed.resultNow()), request, deadline);
  }

  @Override
  public void serve(String method, Handler handler) {
    var _ = followed.thenAccept(id -> transport.serve(qualified(method, id), guarded(handler, id)));
  }

  private Handler guarded(Handler handler, String id) {
    return (request, deadline) -> {
      guard.accept(id);
      byte[] reply = handler.handle(request, deadline);
      guard.accept(id);
      return reply;
    };
  }

  private static String qualified(String method, String id) {
    return method + "@" + id;
  }
}
