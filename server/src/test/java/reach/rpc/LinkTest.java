package reach.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import reach.cluster.Incarnation;
import reach.rpc.Frame.Kind;
import reach.wire.FormatLevel;

/// The bytes on a link, below TLS.
class LinkTest {
  private static final byte[] HELLO = bytes(new Frame(Kind.HELLO, FormatLevel.OLDEST, 0, 0, "c"));

  /// A request of 3 bytes for a method that nobody serves, in two frames.
  private static final byte[] REQUEST =
      HexFormat.of()
          .parseHex(
              "16000000 01 0700000000000000 03000000 e8030000 01 6d 00 0102".replace(" ", "")
                  + "13000000 04 0700000000000000 00000000 00000000 00 03".replace(" ", ""));

  @Test
  void aRequestCarriesItsCallersIncarnation() {
    var frame = new Frame(Kind.REQUEST, 7, 0, 1_000, "m", new Incarnation("h", 5));
    byte[] written = bytes(frame);

    assertThat(HexFormat.of().formatHex(written))
        .endsWith("01 6d 01 68 0500000000000000".replace(" ", ""));
    assertThat(Frame.read(Unpooled.wrappedBuffer(written).skipBytes(4))).isEqualTo(frame);
  }

  @Test
  void framesKeepTheirLayout() {
    ByteBuf written =
        Unpooled.wrappedBuffer(
            bytes(new Frame(Kind.REQUEST, 7, 3, 1_000, "m"), (byte) 1, (byte) 2),
            bytes(Frame.signal(Kind.MORE, 7), (byte) 3));

    assertThat(ByteBufUtil.getBytes(written)).isEqualTo(REQUEST);
    assertThat(HexFormat.of().formatHex(HELLO))
        .isEqualTo("13000000 00 0900000000000000 00000000 00000000 01 63".replace(" ", ""));
    assertThat(answersTo(HELLO, REQUEST)).containsExactly(Kind.HELLO, Kind.REFUSAL);
  }

  @Test
  void peerOfAnotherVersionOrWithNoGreetingIsNotAnswered() {
    byte[] newer = bytes(new Frame(Kind.HELLO, FormatLevel.NEWEST + 1, 0, 0, "c"));
    byte[] ofRelease040 = bytes(new Frame(Kind.HELLO, 4, 0, 0, "c"));

    assertThat(answersTo(ofRelease040, REQUEST)).containsExactly(Kind.HELLO);
    assertThat(answersTo(newer, REQUEST)).containsExactly(Kind.HELLO);
    assertThat(answersTo(REQUEST)).containsExactly(Kind.HELLO);
  }

  @Test
  void aLinkEndsOnceTheClusterHasALevelThatThePeerLacks() {
    assertThat(outlastsARise(FormatLevel.NEWEST)).isTrue();
    assertThat(outlastsARise(FormatLevel.OLDEST)).isFalse();
  }

  private static boolean outlastsARise(int peersNewest) {
    var own = new AtomicReference<>(new Greeting(FormatLevel.OLDEST, FormatLevel.NEWEST, 0));
    var shared = new Link.Shared("c", new Budget(1 << 20), new Budget(1 << 20), 1_000, own::get);
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(
            Frame.splitter(), new ServingLink(channel.eventLoop(), shared, new Handlers(), "n0"))
        .fireChannelActive();
    channel.writeInbound(
        Unpooled.wrappedBuffer(
            bytes(new Greeting(FormatLevel.OLDEST, peersNewest, 0).toFrame("c"))));
    assertThat(channel.isOpen()).isTrue();

    own.set(new Greeting(FormatLevel.NEWEST, FormatLevel.NEWEST, FormatLevel.NEWEST));
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    boolean open = channel.isOpen();
    channel.finishAndReleaseAll();
    return open;
  }

  @Test
  void damageToAnyByteEscapesNowhereAndLeaksNothing() {
    for (int at = 0; at < REQUEST.length; at++) {
      for (int bit = 0; bit < 8; bit++) {
        byte[] damaged = REQUEST.clone();
        damaged[at] ^= (byte) (1 << bit);
        assertThat(answersTo(HELLO, damaged)).doesNotContain(Kind.REPLY);
      }
    }
  }

  @Property(seed = "1", tries = 300)
  void randomFramesEscapeNowhereAndLeakNothing(@ForAll @Size(max = 64) byte[] frame) {
    ByteBuf framed = Unpooled.buffer().writeIntLE(frame.length).writeBytes(frame);

    assertThat(answersTo(HELLO, ByteBufUtil.getBytes(framed))).doesNotContain(Kind.REPLY);
  }

  /// Feeds a serving link, closes it, and checks that it gave back all that it held.
  private static List<Kind> answersTo(byte[]... input) {
    Link.Shared shared = new Link.Shared("c", new Budget(1 << 20), new Budget(1 << 20), 60_000);
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(
            Frame.splitter(), new ServingLink(channel.eventLoop(), shared, new Handlers(), "n0"))
        .fireChannelActive();
    channel.runPendingTasks();
    channel.writeInbound(Unpooled.wrappedBuffer(input));
    channel.runPendingTasks();
    List<Kind> answers = new ArrayList<>();
    for (ByteBuf out = channel.readOutbound(); out != null; out = channel.readOutbound()) {
      answers.add(Frame.read(out.skipBytes(4)).kind());
      out.release();
    }
    channel.finishAndReleaseAll();
    assertThat(shared.incoming().heldBytes()).isZero();
    assertThat(shared.outgoing().heldBytes()).isZero();
    return answers;
  }

  private static byte[] bytes(Frame frame, byte... piece) {
    ByteBuf out = frame.write(UnpooledByteBufAllocator.DEFAULT, Message.of(piece), 0, piece.length);
    byte[] bytes = ByteBufUtil.getBytes(out);
    out.release();
    return bytes;
  }
}
