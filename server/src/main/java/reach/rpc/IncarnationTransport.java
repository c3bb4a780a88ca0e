package reach.rpc;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Incarnation;

/// A transport whose requests can name the caller's [Incarnation]. Such requests have their own
/// handlers: they never reach one of [#serve(String, Handler)], nor plain requests one of these.
public interface IncarnationTransport extends Transport {
  /// As [#call(Address, String, byte[], Deadline)], which names no incarnation.
  CompletableFuture<byte[]> call(
      Address to, String method, @Nullable Incarnation caller, byte[] request, Deadline deadline);

  @Override
  default CompletableFuture<byte[]> call(
      Address to, String method, byte[] request, Deadline deadline) {
    return call(to, method, null, request, deadline);
  }

  void serve(String method, Dispatcher dispatcher, IncarnationHandler handler);

  /// A [Handler] that is told the caller's incarnation.
  @FunctionalInterface
  interface IncarnationHandler {
    byte[] handle(Incarnation caller, byte[] request, Deadline deadline) throws Exception;
  }
}
