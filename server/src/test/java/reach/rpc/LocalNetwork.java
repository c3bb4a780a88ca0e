package reach.rpc;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Incarnation;

/// Transports that reach each other in memory, with faults that a test turns on and off.
public final class LocalNetwork {
  private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();

  private final Map<Address, Endpoint> nodes = new ConcurrentHashMap<>();
  private final Set<Address> paused = ConcurrentHashMap.newKeySet();
  private final Set<List<Address>> cuts = ConcurrentHashMap.newKeySet();
  private final Map<Address, Duration> delays = new ConcurrentHashMap<>();

  /// A new node with no handlers. It replaces any node at that address, as a restart does.
  public IncarnationTransport join(Address address) {
    Endpoint endpoint = new Endpoint(address);
    nodes.put(address, endpoint);
    return endpoint;
  }

  /// Calls to and from the node are refused from now on, as after a crash.
  public void kill(Address address) {
    nodes.remove(address);
  }

  /// Holds every message to or from the node until [#resume].
  public void pause(Address address) {
    paused.add(address);
  }

  public void resume(Address address) {
    paused.remove(address);
  }

  /// Loses the requests and replies that one node sends to another.
  public void cut(Address from, Address to) {
    cuts.add(List.of(from, to));
  }

  /// Delays every message that the node sends.
  public void delay(Address address, Duration delay) {
    delays.put(address, delay);
  }

  /// Ends all pauses, cuts and delays.
  public void heal() {
    paused.clear();
    cuts.clear();
    delays.clear();
  }

  private void send(Address from, Address to, CompletableFuture<Message> call, Runnable arrive) {
    Duration delay = delays.get(from);
    if (delay == null) {
      deliver(from, to, call, arrive);
    } else {
      var _ = Timers.after(delay.toNanos(), () -> deliver(from, to, call, arrive));
    }
  }

  private void deliver(Address from, Address to, CompletableFuture<Message> call, Runnable arrive) {
    if (call.isDone() || cuts.contains(List.of(from, to))) {
      return;
    }
    if (paused.contains(from) || paused.contains(to)) {
      var _ = Timers.after(POLL_NANOS, () -> deliver(from, to, call, arrive));
    } else {
      arrive.run();
    }
  }

  private final class Endpoint implements IncarnationTransport {
    private final Address self;
    private final Handlers handlers = new Handlers();

    Endpoint(Address self) {
      this.self = self;
    }

    @Override
    public CompletableFuture<Message> call(
        Address to,
        String method,
        @Nullable Incarnation caller,
        byte[] request,
        Deadline deadline) {
      CompletableFuture<Message> call = new CompletableFuture<>();
      Timers.expire(call, deadline, () -> "timed out waiting for " + method + " from " + to);
      send(self, to, call, () -> arrive(to, method, caller, request, deadline, call));
      return call;
    }

    @Override
    public void serve(String method, Dispatcher dispatcher, Handler handler) {
      handlers.serve(method, dispatcher, handler);
    }

    @Override
    public void serve(String method, Dispatcher dispatcher, IncarnationHandler handler) {
      handlers.serve(method, dispatcher, handler);
    }

    private void arrive(
        Address to,
        String method,
        @Nullable Incarnation caller,
        byte[] request,
        Deadline deadline,
        CompletableFuture<Message> call) {
      Endpoint peer = nodes.get(to);
      Refusal unreachable = new Refusal(Reason.UNAVAILABLE, "cannot reach " + to);
      if (peer == null || !alive()) {
        var stopped =
            new Refusal(Reason.UNAVAILABLE, unreachable.detail() + ": " + Refusals.NOT_LISTENING);
        call.completeExceptionally(peer == null ? stopped : unreachable);
        return;
      }
      CompletableFuture<Message> handled =
          peer.handlers.run(method, caller, request, deadline.remaining(), () -> {});
      Timers.whenDone(call, (_, _) -> handled.cancel(false));
      Timers.whenDone(
          handled,
          (reply, failure) ->
              send(
                  to,
                  self,
                  call,
                  () -> {
                    if (!peer.alive() || failure != null) {
                      call.completeExceptionally(peer.alive() ? failure : unreachable);
                    } else {
                      call.complete(reply);
                    }
                  }));
    }

    private boolean alive() {
      return equals(nodes.get(self));
    }
  }
}
