package reach.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import reach.cluster.Incarnation;

/// The header of one frame on a link. Little-endian; TLS guards against damage.
///
///     bytes  field
///         4  length of the rest of the frame
///         1  kind
///         8  call number
///         4  length of the whole message
///         4  milliseconds that the caller will still wait
///         1  length m of the label
///         m  label: a REQUEST's method, or the cluster's id in a HELLO
///         1  only in a REQUEST: length h of the caller's history, or 0 if it names no incarnation
///       h+8  only if h is not 0: that history, and the caller's era
///      rest  the next piece of the message, at most CHUNK_BYTES; in the serving end's HELLO,
///            its node's name
///
/// Each side sends a HELLO first, whose layout never changes. Its three numbers are a [Greeting].
/// A long message continues in MORE frames, between which the frames of other calls pass.
record Frame(
    Kind kind,
    long call,
    int messageBytes,
    int timeoutMs,
    String label,
    @Nullable Incarnation caller) {
  static final int CHUNK_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 22;
  private static final int MAX_LABEL_BYTES = 255;
  private static final int MAX_CALLER_BYTES = 1 + MAX_LABEL_BYTES + Long.BYTES;

  /// Sent by position, so new kinds go last.
  enum Kind {
    HELLO,
    REQUEST,
    REPLY,
    REFUSAL,
    MORE,
    /// The call is over: drop what has arrived of it, and do not answer.
    CANCEL,
    /// Its number comes back in an ALIVE, once all that was sent before it has been read.
    PROBE,
    ALIVE
  }

  private static final Kind[] KINDS = Kind.values();

  Frame {
    require(
        messageBytes >= 0 && messageBytes <= Transport.MAX_MESSAGE_BYTES && timeoutMs >= 0,
        "a frame's length or timeout is out of range");
  }

  Frame(Kind kind, long call, int messageBytes, int timeoutMs, String label) {
    this(kind, call, messageBytes, timeoutMs, label, null);
  }

  /// A frame that carries no message.
  static Frame signal(Kind kind, long call) {
    return new Frame(kind, call, 0, 0, "");
  }

  /// Cuts a stream into frames, without their length.
  static ChannelHandler splitter() {
    int longest = HEADER_BYTES + MAX_LABEL_BYTES + MAX_CALLER_BYTES + CHUNK_BYTES;
    var splitter =
        new LengthFieldBasedFrameDecoder(ByteOrder.LITTLE_ENDIAN, longest, 0, 4, 0, 4, true);
    // A frame spans several TLS records, and joining them would copy most of it twice.
    splitter.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    return splitter;
  }

  /// Reads the header, and leaves `in` at the piece of the message.
  static Frame read(ByteBuf in) {
    require(in.readableBytes() >= HEADER_BYTES - 4, "a frame ends early");
    int kind = in.readUnsignedByte();
    require(kind < KINDS.length, "a frame is of an unknown kind");
    long call = in.readLongLE();
    int messageBytes = in.readIntLE();
    int timeoutMs = in.readIntLE();
    String label = readText(in);
    Incarnation caller = KINDS[kind] == Kind.REQUEST ? readCaller(in) : null;
    return new Frame(KINDS[kind], call, messageBytes, timeoutMs, label, caller);
  }

  private static @Nullable Incarnation readCaller(ByteBuf in) {
    String history = readText(in);
    if (history.isEmpty()) {
      return null;
    }
    require(in.readableBytes() >= Long.BYTES, "a frame's era ends early");
    return new Incarnation(history, in.readLongLE());
  }

  private static String readText(ByteBuf in) {
    int bytes = in.isReadable() ? in.readUnsignedByte() : Integer.MAX_VALUE;
    require(bytes <= in.readableBytes(), "a frame's label ends early");
    return in.readString(bytes, UTF_8);
  }

  @SuppressWarnings("EnumOrdinal")
  ByteBuf write(ByteBufAllocator allocator, Message message, int offset, int length) {
    byte[] text = label.getBytes(UTF_8);
    byte[] history = caller == null ? new byte[0] : caller.history().getBytes(UTF_8);
    require(
        Math.max(text.length, history.length) <= MAX_LABEL_BYTES, "a frame's label is too long");
    int callerBytes =
        kind != Kind.REQUEST ? 0 : caller == null ? 1 : 1 + history.length + Long.BYTES;
    int size = HEADER_BYTES + text.length + callerBytes + length;
    ByteBuf out =
        allocator
            .ioBuffer(size)
            .writeIntLE(size - 4)
            .writeByte(kind.ordinal())
            .writeLongLE(call)
            .writeIntLE(messageBytes)
            .writeIntLE(timeoutMs)
            .writeByte(text.length)
            .writeBytes(text);
    if (kind == Kind.REQUEST) {
      out.writeByte(history.length).writeBytes(history);
      if (caller != null) {
        out.writeLongLE(caller.era());
      }
    }
    message.writeTo(out, offset, length);
    return out;
  }
}
