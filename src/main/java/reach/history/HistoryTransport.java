package reach.history;

import static reach.base.Checks.require;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Position;
import reach.cluster.Address;
import reach.rpc.Refusals;
import reach.rpc.Transport;

/// Puts the node's history and era in the name of every method, so that a call from any other finds
/// no handler. Until the node follows a history, it neither calls nor serves.
///
/// Every reply ends in the term and index that its sender has seen, 8 bytes each. So whoever learns
/// anything of a commit, however indirectly, becomes a [Witness] of it.
final class HistoryTransport implements Transport {
  private static final int STAMP_BYTES = 16;

  private final Transport transport;
  private final CompletableFuture<String> followed;
  private final Witness witness;
  private final Consumer<String> guard;
  private final Map<String, Handler> handlers = new HashMap<>();
  private final Set<String> served = new HashSet<>();

  /// @param guard may refuse to serve in a history; it runs before and after each handler
  HistoryTransport(
      Transport transport,
      CompletableFuture<String> followed,
      Witness witness,
      Consumer<String> guard) {
    this.transport = transport;
    this.followed = followed;
    this.witness = witness;
    this.guard = guard;
  }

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
    CompletableFuture<byte[]> call =
        transport.call(to, qualified(method, era()), request, deadline);
    var reply = new CompletableFuture<byte[]>();
    var _ = reply.whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.thenApply(this::unstamped)
            .handle(
                (bytes, failure) ->
                    failure == null
                        ? reply.complete(bytes)
                        : reply.completeExceptionally(Refusals.of(failure)));
    return reply;
  }

  @Override
  public synchronized void serve(String method, Handler handler) {
    handlers.put(method, handler);
    refresh();
  }

  /// Serves every method under its present name. Call it when the history or the era changes.
  synchronized void refresh() {
    if (!followed.isDone()) {
      return;
    }
    long era = era();
    handlers.forEach(
        (method, handler) -> {
          String name = qualified(method, era);
          if (served.add(name)) {
            transport.serve(name, guarded(handler, era));
          }
        });
  }

  private Handler guarded(Handler handler, long era) {
    return (request, deadline) -> {
      admit(era);
      byte[] reply = handler.handle(request, deadline);
      Position seen = admit(era);
      byte[] stamped = Arrays.copyOf(reply, reply.length + STAMP_BYTES);
      stamp(stamped).putLong(seen.term()).putLong(seen.index());
      return stamped;
    };
  }

  private Position admit(long era) {
    guard.accept(followed.resultNow());
    Position seen = witness.memory().seen();
    if (seen.era() != era) {
      throw new Refusal(Reason.UNAVAILABLE, "the catalog has reopened since the caller last heard");
    }
    return seen;
  }

  private byte[] unstamped(byte[] reply) {
    require(reply.length >= STAMP_BYTES, "a reply ends early");
    ByteBuffer stamp = stamp(reply);
    witness.see(new Position(stamp.getLong(), stamp.getLong()));
    return Arrays.copyOf(reply, reply.length - STAMP_BYTES);
  }

  private static ByteBuffer stamp(byte[] reply) {
    return ByteBuffer.wrap(reply, reply.length - STAMP_BYTES, STAMP_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private long era() {
    return witness.memory().seen().era();
  }

  private String qualified(String method, long era) {
    return method + "@" + followed.resultNow() + "." + era;
  }
}
