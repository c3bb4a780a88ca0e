package reach.rpc;

import io.netty.buffer.ByteBuf;

/// What crosses a link as one run of bytes. It is in two arrays, so that a large body is not copied
/// to add a trailer, or to take it off.
///
/// @param trailer empty, except in the reply to a request that names an incarnation
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Message(byte[] body, byte[] trailer) {
  public static final int TRAILER_BYTES = 16;

  static final Message EMPTY = new Message(new byte[0], new byte[0]);

  static Message of(byte[] body) {
    return new Message(body, EMPTY.trailer);
  }

  int length() {
    return body.length + trailer.length;
  }

  /// Appends a piece of it to a buffer.
  void writeTo(ByteBuf out, int offset, int length) {
    int inBody = Math.clamp(body.length - offset, 0, length);
    if (inBody > 0) {
      out.writeBytes(body, offset, inBody);
    }
    if (inBody < length) {
      out.writeBytes(trailer, offset + inBody - body.length, length - inBody);
    }
  }

  /// Fills a piece of it with all that is left in a buffer.
  void readFrom(ByteBuf in, int offset) {
    int inBody = Math.clamp(body.length - offset, 0, in.readableBytes());
    if (inBody > 0) {
      in.readBytes(body, offset, inBody);
    }
    if (in.isReadable()) {
      in.readBytes(trailer, offset + inBody - body.length, in.readableBytes());
    }
  }
}
