package reach.rpc;

import static reach.base.Checks.require;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Incarnation;
import reach.rpc.Frame.Kind;

/// The end of a connection that sends requests. Calls made while it connects wait in its outbox.
final class CallingLink extends Link {
  private record Call(CompletableFuture<Message> reply, Transfer transfer, boolean hasTrailer) {}

  private final Address peer;
  private final Map<Long, Call> calls = new HashMap<>();
  private long lastCall;
  private volatile @Nullable String closedBecause;

  CallingLink(EventLoop loop, Shared shared, Address peer) {
    super(loop, shared);
    this.peer = peer;
  }

  /// Safe on any thread.
  boolean isClosed() {
    return closedBecause != null;
  }

  /// Safe on any thread.
  void call(
      String method,
      @Nullable Incarnation caller,
      byte[] request,
      Deadline deadline,
      CompletableFuture<Message> reply) {
    if (!execute(() -> start(method, caller, request, deadline, reply))) {
      reply.completeExceptionally(unreachable("this node is stopping"));
    }
  }

  private void start(
      String method,
      @Nullable Incarnation caller,
      byte[] request,
      Deadline deadline,
      CompletableFuture<Message> reply) {
    String cause = closedBecause;
    long call = ++lastCall;
    int timeoutMs = Math.clamp(deadline.remaining().toMillis() + 1, 0, Integer.MAX_VALUE);
    if (cause != null) {
      reply.completeExceptionally(unreachable(cause));
    } else if (calls.size() >= Handlers.MAX_RUNNING) {
      reply.completeExceptionally(
          new Refusal(Reason.OVERLOADED, calls.size() + " calls are waiting for " + peer));
    } else if (!send(
        new Frame(Kind.REQUEST, call, request.length, timeoutMs, method, caller),
        Message.of(request))) {
      reply.completeExceptionally(noRoom(request.length));
    } else {
      calls.put(call, new Call(reply, Transfer.of(deadline), caller != null));
      Timers.whenDone(
          reply,
          (_, failure) -> {
            if (failure != null) {
              execute(() -> abandon(call));
            }
          });
    }
  }

  /// Also stops sending a request that was refused before all of it had left.
  private void abandon(long call) {
    boolean unanswered = calls.remove(call) != null;
    boolean unseen = forget(call);
    if (unanswered && !unseen) {
      signal(Frame.signal(Kind.CANCEL, call));
    }
  }

  @Override
  boolean hasTrailer(Frame first) {
    Call call = calls.get(first.call());
    return first.kind() == Kind.REPLY && call != null && call.hasTrailer;
  }

  @Override
  void onMessage(Frame first, Message message) {
    shared.incoming().giveBack(message.length());
    require(first.kind() != Kind.REQUEST, "a request came from the serving end");
    Refusal refusal = first.kind() == Kind.REFUSAL ? Refusals.decode(message.body()) : null;
    Call call = calls.remove(first.call());
    if (call != null && refusal != null) {
      call.reply.completeExceptionally(refusal);
    } else if (call != null) {
      call.reply.complete(message);
    }
  }

  @Override
  void onMoved(long call, int leftBytes) {
    Call open = calls.get(call);
    if (open != null) {
      open.transfer.moved(System.nanoTime(), leftBytes);
    }
  }

  @Override
  void onNoRoom(long call, Refusal refusal) {
    Call open = calls.get(call);
    if (open != null) {
      open.reply.completeExceptionally(refusal);
    }
  }

  /// The serving end dropped a reply that it had begun to send, since we had given up on it.
  @Override
  void onCancel(long call) {
    forget(call);
  }

  @Override
  void onClosed(String cause) {
    closedBecause = cause;
    List<Call> open = List.copyOf(calls.values());
    calls.clear();
    open.forEach(call -> call.reply.completeExceptionally(unreachable(cause)));
  }

  @Override
  boolean hasCalls() {
    return !calls.isEmpty();
  }

  @Override
  String ownName() {
    return "";
  }

  @Override
  boolean accepts(String node) {
    return peer.node().isEmpty() || peer.node().equals(node);
  }

  private Refusal unreachable(String cause) {
    return new Refusal(Reason.UNAVAILABLE, "cannot reach " + peer + ": " + cause);
  }
}
