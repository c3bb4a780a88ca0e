package reach.rpc;

import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.cluster.Address;

/// Request and reply between nodes. A request may be lost, but is never changed.
public interface Transport {
  /// The largest request or reply.
  int MAX_MESSAGE_BYTES = 256 << 20;

  /// A method that every transport answers itself, at once and with nothing. Calling it opens the
  /// connection ahead of use, and tells a silent peer from a busy one.
  String PING = "rpc.ping";

  /// Sends a request without blocking. The future completes by the deadline. It fails only with a
  /// [reach.base.Refusal]: the handler's own, or `UNAVAILABLE` for a timeout or a lost connection.
  /// Cancelling it drops the reply. Its callbacks may run on an I/O thread, so they must not block.
  /// The progress of long messages is reported to the deadline's [Transfer].
  CompletableFuture<byte[]> call(Address to, String method, byte[] request, Deadline deadline);

  default CompletableFuture<byte[]> ping(Address to, Deadline deadline) {
    return call(to, PING, new byte[0], deadline);
  }

  /// Registers the one handler of a method. Until then, calls to it are refused as `UNAVAILABLE`.
  /// Each request gets a virtual thread of its own.
  default void serve(String method, Handler handler) {
    serve(method, Dispatcher.VIRTUAL_THREADS, handler);
  }

  /// The same for a handler that computes, and so belongs on a bounded pool of platform threads.
  /// Going there through a virtual thread would double the threads that a call wakes.
  void serve(String method, Dispatcher dispatcher, Handler handler);

  /// Chooses when and on which thread a request is handled. It runs on an I/O thread, so it must
  /// not block.
  @FunctionalInterface
  interface Dispatcher {
    Dispatcher VIRTUAL_THREADS =
        (_, _, handling) -> CompletableFuture.completedFuture(Thread.startVirtualThread(handling));

    /// Only for a handler that never blocks.
    Dispatcher IO_THREAD = (_, _, handling) -> CompletableFuture.runAsync(handling, Runnable::run);

    /// Has `handling` run once, or else refuses the request by throwing or by failing the future.
    CompletableFuture<?> dispatch(byte[] request, Deadline deadline, Runnable handling);
  }

  /// Answers one request, and may block. The deadline passes early if the caller cancels.
  @FunctionalInterface
  interface Handler {
    byte[] handle(byte[] request, Deadline deadline) throws Exception;
  }
}
