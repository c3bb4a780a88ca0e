package reach.log;

import java.util.List;
import java.util.stream.Stream;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A log node's reply to a read.
public record Slices(List<byte[]> slices) {
  private static final int VERSION = 2;

  byte[] toBytes() {
    var out = new WireWriter(40 + slices.stream().mapToInt(slice -> slice.length + 5).sum());
    out.writeVarint(VERSION);
    out.writeVarint(slices.size());
    slices.forEach(out::writeBytes);
    return out.toBytes();
  }

  static Slices fromBytes(byte[] message) {
    var in = new WireReader(message);
    in.expectVersion("a list of slices", VERSION);
    return new Slices(Stream.generate(in::readBytes).limit(in.readCount(1)).toList());
  }
}
