package reach.log;

import java.util.List;
import java.util.stream.Stream;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A log node's reply to a read.
public record Slices(List<byte[]> slices) {
  private static final int VERSION = 2;

  byte[] toBytes() {
    var out = new WireWriter(mostBytes());
    write(out);
    return out.toBytes();
  }

  /// With room for a few fields after them.
  int mostBytes() {
    return 40 + slices.stream().mapToInt(slice -> slice.length + 5).sum();
  }

  void write(WireWriter out) {
    out.writeVarint(VERSION);
    out.writeVarint(slices.size());
    slices.forEach(out::writeBytes);
  }

  static Slices fromBytes(byte[] message) {
    return read(new WireReader(message));
  }

  static Slices read(WireReader in) {
    in.expectVersion("a list of slices", VERSION);
    return new Slices(Stream.generate(in::readBytes).limit(in.readCount(1)).toList());
  }
}
