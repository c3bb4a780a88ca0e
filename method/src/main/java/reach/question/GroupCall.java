package reach.question;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import reach.wire.WireReader;

/// A [Request] on its way to a shard node: a little-endian group number, a byte for `background`,
/// and then the request's bytes.
///
/// @param background whether it is part of a long job, which other queries must not wait for
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record GroupCall(int group, boolean background, byte[] request) {
  public static final String METHOD = "shard.query";

  private static final int HEADER_BYTES = Integer.BYTES + 1;

  public GroupCall(int group, byte[] request) {
    this(group, /* background= */ false, request);
  }

  public byte[] toBytes() {
    var message = ByteBuffer.allocate(HEADER_BYTES + request.length).order(ByteOrder.LITTLE_ENDIAN);
    return message.putInt(group).put((byte) (background ? 1 : 0)).put(request).array();
  }

  public static GroupCall read(byte[] message) {
    WireReader in = new WireReader(message);
    return new GroupCall(
        in.readInt(), in.readBoolean(), Arrays.copyOfRange(message, HEADER_BYTES, message.length));
  }
}
