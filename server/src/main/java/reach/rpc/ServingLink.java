package reach.rpc;

import static reach.base.Checks.require;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.rpc.Frame.Kind;

/// The end of a connection that answers requests.
final class ServingLink extends Link {
  private final Handlers handlers;
  private final String ownName;
  private final Map<Long, CompletableFuture<Message>> calls = new HashMap<>();

  ServingLink(EventLoop loop, Shared shared, Handlers handlers, String ownName) {
    super(loop, shared);
    this.handlers = handlers;
    this.ownName = ownName;
  }

  @Override
  String ownName() {
    return ownName;
  }

  @Override
  boolean accepts(String node) {
    return true;
  }

  @Override
  void onMessage(Frame first, Message message) {
    byte[] request = message.body();
    int bytes = request.length;
    Runnable release = () -> shared.incoming().giveBack(bytes);
    if (first.kind() != Kind.REQUEST) {
      release.run();
    }
    require(first.kind() == Kind.REQUEST, "a reply came from the calling end");
    CompletableFuture<Message> reply =
        handlers.run(
            first.label(), first.caller(), request, Duration.ofMillis(first.timeoutMs()), release);
    calls.put(first.call(), reply);
    Timers.whenDone(reply, (result, failure) -> execute(() -> answer(first, result, failure)));
  }

  private void answer(Frame request, Message reply, @Nullable Throwable failure) {
    long call = request.call();
    if (calls.remove(call) == null) {
      return;
    }
    if (failure != null) {
      refuse(call, Refusals.of(failure));
    } else if (!send(new Frame(Kind.REPLY, call, reply.length(), 0, ""), reply)) {
      refuse(call, noRoom(reply.length()));
    }
  }

  private void refuse(long call, Refusal refusal) {
    Message message = Message.of(Refusals.encode(refusal));
    if (!send(new Frame(Kind.REFUSAL, call, message.length(), 0, ""), message)) {
      close("there is no room even for a refusal");
    }
  }

  @Override
  void onNoRoom(long call, Refusal refusal) {
    refuse(call, refusal);
  }

  @Override
  void onCancel(long call) {
    CompletableFuture<Message> reply = calls.remove(call);
    if (reply != null) {
      reply.cancel(false);
    } else if (!forget(call)) {
      // The start of the reply may have crossed the cancellation, and its end will never come.
      signal(Frame.signal(Kind.CANCEL, call));
    }
  }

  @Override
  void onClosed(String cause) {
    List<CompletableFuture<Message>> open = List.copyOf(calls.values());
    calls.clear();
    open.forEach(reply -> reply.cancel(false));
  }

  @Override
  boolean hasCalls() {
    return !calls.isEmpty();
  }
}
