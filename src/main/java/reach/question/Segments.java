package reach.question;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.WireReader;
import reach.base.WireWriter;

/// The segments that a question is about, and the labels under which a reply names them.
public sealed interface Segments {
  /// Distinct segments, each labelled with its place in the list.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Ranked(int[] numbers) implements Segments {}

  /// Segments labelled with their own numbers. Numbers differ between clusters that hold the same
  /// pairs, so they must not order a cap.
  record Pool(RoaringBitmap numbers) implements Segments {}

  /// Every segment, labelled with its own number.
  record All() implements Segments {}

  default void write(WireWriter out) {
    switch (this) {
      case Ranked(int[] numbers) -> {
        out.writeVarint(0);
        out.writeInts(numbers);
      }
      case Pool(RoaringBitmap numbers) -> {
        out.writeVarint(1);
        ByteBuffer bytes = ByteBuffer.allocate(numbers.serializedSizeInBytes());
        numbers.serialize(bytes);
        out.writeBytes(bytes.array());
      }
      case All() -> out.writeVarint(2);
    }
  }

  static Segments read(WireReader in) {
    return switch ((int) in.readVarint()) {
      case 0 -> new Ranked(in.readInts());
      case 1 -> new Pool(bitmap(in.readBytes()));
      case 2 -> new All();
      default -> throw new Refusal(Reason.MALFORMED, "unknown kind of segment set");
    };
  }

  private static RoaringBitmap bitmap(byte[] bytes) {
    RoaringBitmap numbers = new RoaringBitmap();
    try {
      numbers.deserialize(ByteBuffer.wrap(bytes));
    } catch (IOException | RuntimeException e) {
      throw new Refusal(Reason.MALFORMED, "bad segment set: " + e.getMessage());
    }
    return numbers;
  }
}
