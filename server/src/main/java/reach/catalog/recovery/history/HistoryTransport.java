package reach.catalog.recovery.history;

import static reach.base.Checks.require;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.LogPosition;
import reach.cluster.Address;
import reach.cluster.Incarnation;
import reach.rpc.IncarnationTransport;
import reach.rpc.Message;
import reach.rpc.Transport;

/// The transport of a node's roles. Every request names the caller's [Incarnation], and a node of
/// another refuses it. Until the node follows a history, it neither calls nor serves.
///
/// Every reply ends in the term and index that its sender has seen, 8 bytes each. So whoever learns
/// anything of a commit, however indirectly, raises its [CommitMark] to cover it.
///
/// @param history the one that the node follows; it never changes once it is present
/// @param guard may refuse to serve in a history; it runs before and after each handler
record HistoryTransport(
    IncarnationTransport network,
    Supplier<Optional<String>> history,
    CommitMarkStore marks,
    Consumer<String> guard)
    implements Transport {

  @Override
  public CompletableFuture<byte[]> call(
      Address to, String method, byte[] request, Deadline deadline) {
    if (method.equals(PING)) {
      return network.call(to, method, request, deadline);
    }
    Optional<String> followed = history.get();
    if (followed.isEmpty()) {
      return CompletableFuture.failedFuture(noHistory());
    }
    var own = new Incarnation(followed.get(), marks.mark().seen().era());
    return IncarnationTransport.reading(
        network.call(to, method, own, request, deadline), this::readTrailer);
  }

  @Override
  public void serve(String method, Dispatcher dispatcher, Handler handler) {
    network.serve(
        method,
        dispatcher,
        (caller, request, deadline) -> {
          requireSameIncarnation(caller);
          byte[] reply = handler.handle(request, deadline);
          // Again, because this node may have moved to a new era while the handler ran.
          LogPosition seen = requireSameIncarnation(caller);
          var whole = new Message(reply, new byte[Message.TRAILER_BYTES]);
          trailer(whole).putLong(seen.term()).putLong(seen.index());
          return whole;
        });
  }

  /// Returns the newest commit that this node has seen.
  private LogPosition requireSameIncarnation(Incarnation caller) {
    String followed = history.get().orElseThrow(HistoryTransport::noHistory);
    guard.accept(followed);
    LogPosition seen = marks.mark().seen();
    var own = new Incarnation(followed, seen.era());
    if (!own.equals(caller)) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "the nodes follow different incarnations of the catalog: the caller %s, and the other %s"
              .formatted(caller, own));
    }
    return seen;
  }

  private static Refusal noHistory() {
    return new Refusal(Reason.UNAVAILABLE, "the node has not heard from the catalog yet");
  }

  private byte[] readTrailer(Message reply) {
    require(reply.trailer().length == Message.TRAILER_BYTES, "a reply ends early");
    ByteBuffer trailer = trailer(reply);
    marks.see(new LogPosition(trailer.getLong(), trailer.getLong()));
    return reply.body();
  }

  private static ByteBuffer trailer(Message reply) {
    return ByteBuffer.wrap(reply.trailer()).order(ByteOrder.LITTLE_ENDIAN);
  }
}
