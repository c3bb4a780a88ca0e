package reach.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.rpc.Frame.Kind;
import reach.wire.FormatLevel;

/// What both ends of a connection do: greet, cut messages into frames and join them again, and
/// notice a dead peer. All of it runs on one event loop.
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
abstract class Link extends SimpleChannelInboundHandler<ByteBuf> {
  /// Silence is counted in ticks and not in time, so a pause of our own blames no peer.
  static final int SILENT_TICKS = 6;

  /// What all the links of one node share.
  record Shared(
      String clusterId,
      Budget incoming,
      Budget outgoing,
      long tickMillis,
      Supplier<Greeting> greeting) {
    Shared(String clusterId, Budget incoming, Budget outgoing, long tickMillis) {
      this(clusterId, incoming, outgoing, tickMillis, Greeting::own);
    }
  }

  private static final class Partial {
    final Frame first;
    final Message message;
    int received;

    Partial(Frame first, Message message) {
      this.first = first;
      this.message = message;
    }

    int left() {
      return message.length() - received;
    }
  }

  final EventLoop loop;
  final Shared shared;
  private final Outbox outbox;
  private final Map<Long, Partial> arriving = new HashMap<>();
  private @Nullable Channel channel;
  private @Nullable Future<?> ticker;
  private @Nullable String rejection;
  private boolean greeted;
  private boolean closed;
  private boolean flushDue;
  private boolean unanswered;
  private int silentTicks;
  private Instant peerExpiry = Instant.MAX;
  private int peerNewest;

  Link(EventLoop loop, Shared shared) {
    this.loop = loop;
    this.shared = shared;
    outbox = new Outbox(shared.outgoing(), this::onMoved);
  }

  /// Takes a whole message, and later gives its bytes back to the incoming budget.
  abstract void onMessage(Frame first, Message message);

  /// Whether the message that begins with this frame should end in a trailer.
  boolean hasTrailer(Frame first) {
    return false;
  }

  /// A message was dropped because the node has no room for it.
  abstract void onNoRoom(long call, Refusal refusal);

  /// The link has carried a piece, while this much of a call's long message has yet to cross it.
  void onMoved(long call, int leftBytes) {}

  abstract void onCancel(long call);

  abstract void onClosed(String cause);

  abstract boolean hasCalls();

  /// What this end calls itself in its greeting.
  abstract String ownName();

  /// Whether this end will talk to a node that greets it under this name.
  abstract boolean accepts(String node);

  /// Runs a task on the link's event loop, and says whether the loop was still there to take it.
  final boolean execute(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  final boolean send(Frame first, Message message) {
    if (closed || !outbox.offer(first, message)) {
      return false;
    }
    unanswered |= first.kind() == Kind.REQUEST;
    flushSoon();
    return true;
  }

  /// Forgets a call's messages in both directions, and says whether the peer never saw any.
  final boolean forget(long call) {
    Partial partial = arriving.remove(call);
    if (partial != null) {
      shared.incoming().giveBack(partial.message.length());
    }
    return outbox.withdraw(call);
  }

  /// Sends a frame with no message. It is dropped if the peer has long stopped reading.
  final void signal(Frame frame) {
    if (channel != null && channel.bytesBeforeWritable() < 16 * Frame.CHUNK_BYTES) {
      channel.write(frame.write(channel.alloc(), Message.EMPTY, 0, 0), channel.voidPromise());
      flushSoon();
    }
  }

  final void close(String cause) {
    if (closed) {
      return;
    }
    closed = true;
    outbox.clear();
    arriving.values().forEach(partial -> shared.incoming().giveBack(partial.message.length()));
    arriving.clear();
    if (ticker != null) {
      ticker.cancel(false);
    }
    if (channel != null) {
      channel.close();
      channel = null;
    }
    onClosed(rejection == null ? cause : rejection);
  }

  static Refusal noRoom(int bytes) {
    return new Refusal(Reason.OVERLOADED, "no room for a message of " + bytes + " bytes");
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    long tick = shared.tickMillis();
    ticker = loop.scheduleWithFixedDelay(this::tick, tick, tick, TimeUnit.MILLISECONDS);
    byte[] name = ownName().getBytes(UTF_8);
    var hello = shared.greeting().get().toFrame(shared.clusterId());
    context.write(
        hello.write(context.alloc(), Message.of(name), 0, name.length), context.voidPromise());
    flushSoon();
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    if (closed || rejection != null) {
      return;
    }
    silentTicks = 0;
    unanswered = false;
    Frame frame = Frame.read(in);
    require(greeted != (frame.kind() == Kind.HELLO), "a link must start with one greeting");
    switch (frame.kind()) {
      case HELLO -> greet(frame, in.toString(UTF_8));
      case REQUEST, REPLY, REFUSAL -> begin(frame, in);
      case MORE -> extend(frame.call(), in);
      case CANCEL -> onCancel(frame.call());
      case PROBE -> signal(Frame.signal(Kind.ALIVE, frame.call()));
      case ALIVE -> {
        if (outbox.answered(frame.call())) {
          flushSoon();
        }
      }
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      flushSoon();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    close("the connection closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(String.valueOf(cause.getMessage()));
    context.close();
    if (cause instanceof Error) {
      // Netty would only log it, and the node would limp on.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), cause);
    }
  }

  private void greet(Frame hello, String node) {
    Greeting peer = Greeting.of(hello);
    Optional<String> conflict = shared.greeting().get().conflictWith(peer);
    if (!hello.label().equals(shared.clusterId())) {
      reject("it belongs to cluster " + hello.label() + ", not " + shared.clusterId());
    } else if (conflict.isPresent()) {
      reject(conflict.get());
    } else if (!accepts(node)) {
      reject("another node, " + node + ", listens there");
    } else {
      // A node on an empty or old disk must not write a level that its peers have dropped.
      FormatLevel.learn(peer.committed());
      greeted = true;
      peerNewest = peer.newest();
      peerExpiry = certifiedUntil();
      flushSoon();
    }
  }

  /// TLS checks a certificate only in the handshake, and a link can last for years.
  private Instant certifiedUntil() {
    SslHandler encryption = channel == null ? null : channel.pipeline().get(SslHandler.class);
    if (encryption == null) {
      return Instant.MAX;
    }
    var peer =
        (X509Certificate) Uncheck.get(encryption.engine().getSession()::getPeerCertificates)[0];
    return peer.getNotAfter().toInstant();
  }

  /// Closes a moment later, so that our own greeting gets out and the peer learns the cause too.
  private void reject(String cause) {
    rejection = cause;
    loop.schedule(() -> close(cause), 100, TimeUnit.MILLISECONDS);
  }

  private void begin(Frame first, ByteBuf in) {
    require(!arriving.containsKey(first.call()), "a call's message began twice");
    if (!shared.incoming().take(first.messageBytes())) {
      onNoRoom(first.call(), noRoom(first.messageBytes()));
      return;
    }
    int trailer = hasTrailer(first) ? Math.min(Message.TRAILER_BYTES, first.messageBytes()) : 0;
    var message = new Message(new byte[first.messageBytes() - trailer], new byte[trailer]);
    arriving.put(first.call(), new Partial(first, message));
    extend(first.call(), in);
  }

  private void extend(long call, ByteBuf in) {
    Partial partial = arriving.get(call);
    if (partial == null) {
      return; // The rest of a message that was refused or cancelled.
    }
    int length = in.readableBytes();
    require(length <= partial.left(), "a message is longer than it declared");
    partial.message.readFrom(in, partial.received);
    partial.received += length;
    if (length < partial.message.length()) {
      // Long messages take turns, so a piece of one brings the others nearer too.
      arriving.forEach((each, its) -> onMoved(each, its.left()));
    }
    if (partial.left() == 0) {
      arriving.remove(call);
      onMessage(partial.first, partial.message);
    }
  }

  /// Defers the flush to the end of the loop's turn, so that many small messages share one write.
  private void flushSoon() {
    if (!flushDue) {
      flushDue = execute(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    Channel open = channel;
    if (open != null) {
      if (greeted) {
        outbox.writeTo(open);
      }
      open.flush();
    }
  }

  /// Or the kernel would go on sending what the closed socket holds, beside the next connection.
  private void discardUnsent() {
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
  }

  /// A link that expects something and has heard nothing for a whole tick is probed, and closed if
  /// nothing comes back. Any other is left alone, because a probe costs as much as a call.
  private void tick() {
    if (greeted && Instant.now().isAfter(peerExpiry)) {
      close("its certificate has expired");
    } else if (greeted && shared.greeting().get().committed() > peerNewest) {
      // It may misread every message from now on. Its next greeting tells it why.
      close("its release lacks the cluster's new format level");
    } else if (greeted && !unanswered && !hasCalls() && outbox.isEmpty() && arriving.isEmpty()) {
      silentTicks = 0;
    } else if (++silentTicks > SILENT_TICKS) {
      discardUnsent();
      close("it was silent for " + SILENT_TICKS * shared.tickMillis() + " ms");
    } else if (silentTicks > 1 || outbox.waitsForWindow()) {
      signal(outbox.probe(System.nanoTime()));
    }
  }
}
