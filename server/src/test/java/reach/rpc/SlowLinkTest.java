package reach.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.rpc.Transport.Dispatcher;

/// Both ends of a link, whose sockets take any number of bytes, and which carries a frame when
/// told.
class SlowLinkTest {
  private static final byte[] LONG = new byte[4 << 20];
  private static final byte[] NOTHING = {};

  private final Link.Shared shared =
      new Link.Shared("c", new Budget(32 << 20), new Budget(32 << 20), 600_000);
  private final EmbeddedChannel calling = new EmbeddedChannel();
  private final EmbeddedChannel serving = new EmbeddedChannel();
  private final CallingLink link =
      new CallingLink(calling.eventLoop(), shared, new Address("peer", 1));
  private long crossedBytes;

  @BeforeEach
  void connect() {
    new Random(1).nextBytes(LONG);
    var handlers = new Handlers();
    handlers.serve("put", Dispatcher.IO_THREAD, (_, _) -> NOTHING);
    handlers.serve("get", Dispatcher.IO_THREAD, (_, _) -> LONG);
    var server = new ServingLink(serving.eventLoop(), shared, handlers, "n0");
    calling.pipeline().addLast(Frame.splitter(), link).fireChannelActive();
    serving.pipeline().addLast(Frame.splitter(), server).fireChannelActive();
  }

  @AfterEach
  void leaveNothingHeld() {
    calling.finishAndReleaseAll();
    serving.finishAndReleaseAll();
    assertThat(shared.incoming().heldBytes() + shared.outgoing().heldBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "get"})
  void aPingPassesALongMessageThatIsCrossingAndWhoseCallerSeesItMove(String method) {
    Deadline watched = Transfer.watched(NettyTransportTest.patiently());
    var reply = call(method, method.equals("put") ? LONG : NOTHING, watched);
    while (crossedBytes < 100_000) {
      carry();
    }
    finish(call(Transport.PING, NOTHING, NettyTransportTest.patiently()));

    assertThat(crossedBytes).isLessThan(LONG.length / 4);
    assertThat(Transfer.of(watched).movingNanos()).isPositive();
    assertThat(Transfer.of(watched).nanosLeft()).isPositive();
    assertThat(finish(reply)).isEqualTo(method.equals("put") ? NOTHING : LONG);
    assertThat(Transfer.of(watched).nanosLeft()).isZero();
  }

  @Test
  void aCallWhoseClockHasSteppedBackGetsItsTime() {
    var looks = new AtomicInteger();
    // The clock stands still until its fourth reading.
    var deadline = new Deadline(() -> looks.incrementAndGet() < 4 ? 0 : 1, 1);
    var call = new CompletableFuture<byte[]>();

    Timers.expire(call, deadline, () -> "timed out");

    await().atMost(Duration.ofSeconds(30)).until(call::isDone);
    assertThat(looks).hasValue(4);
  }

  private CompletableFuture<byte[]> call(String method, byte[] request, Deadline deadline) {
    var reply = new CompletableFuture<Message>();
    link.call(method, null, request, deadline, reply);
    return reply.thenApply(Message::body);
  }

  private byte[] finish(CompletableFuture<byte[]> reply) {
    for (int frames = 0; !reply.isDone(); frames++) {
      assertThat(frames).isLessThan(10_000);
      carry();
    }
    return reply.join();
  }

  /// One frame each way.
  private void carry() {
    carry(calling, serving);
    carry(serving, calling);
  }

  private void carry(EmbeddedChannel from, EmbeddedChannel to) {
    from.runPendingTasks();
    ByteBuf frame = from.readOutbound();
    if (frame != null) {
      crossedBytes += frame.readableBytes();
      to.writeInbound(frame);
    }
  }
}
